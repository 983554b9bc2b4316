// Package releases_test builds the release binaries and compares them.
package releases_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/release"
)

const (
	modulePath  = "nerova.example/ledger/"
	commandPath = modulePath + "cmd/nerova"
)

var versionPackages = map[int][]string{
	1: {"internal/rules/v1"},
	2: {"internal/rules/v2", "protocol/reference"},
	3: {"internal/rules/v3", "protocol/settlement"},
}

func runCommand(command *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return string(stdout), err
}

func runGo(t *testing.T, subcommand string, releaseNumber int, arguments ...string) string {
	t.Helper()
	arguments = slices.Concat([]string{subcommand, fmt.Sprintf("-tags=release%d", releaseNumber)}, arguments, []string{commandPath})
	stdout, err := runCommand(exec.CommandContext(t.Context(), "go", arguments...))
	require.NoError(t, err)
	return stdout
}

func TestReleaseLinksOnlyItsOwnAndEarlierVersions(t *testing.T) {
	require.Len(t, versionPackages, release.Number)
	for releaseNumber := 1; releaseNumber <= release.Number; releaseNumber++ {
		linked := strings.Fields(runGo(t, "list", releaseNumber, "-deps"))
		for version, packages := range versionPackages {
			for _, name := range packages {
				require.Equal(t, version <= releaseNumber, slices.Contains(linked, modulePath+name), "%s in release %d", name, releaseNumber)
			}
		}
		require.NotContains(t, linked, modulePath+"internal/rules/rulestest")
		require.NotContains(t, linked, modulePath+"internal/sim")
	}
}

func TestReleasesPrintIdenticalHashesRootsAndSignatures(t *testing.T) {
	if testing.Short() {
		t.Skip("builds every release binary")
	}
	directory := t.TempDir()
	for releaseNumber := 1; releaseNumber <= release.Number; releaseNumber++ {
		runGo(t, "build", releaseNumber, "-o", filepath.Join(directory, strconv.Itoa(releaseNumber)))
	}
	for version := 1; version <= release.Number; version++ {
		t.Run(fmt.Sprintf("chain up to version %d", version), func(t *testing.T) {
			t.Parallel()
			compareGeneratedChain(t, directory, version)
			for releaseNumber := version; releaseNumber <= release.Number; releaseNumber++ {
				_, err := runVectors(t, directory, releaseNumber, fmt.Sprintf("--input=../../internal/rules/v%d/vectors.json", version))
				require.NoError(t, err)
			}
		})
	}
}

// runVectors gives each release another thread count, so the comparison also
// shows that results do not depend on parallelism.
func runVectors(t *testing.T, directory string, releaseNumber int, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), filepath.Join(directory, strconv.Itoa(releaseNumber)), append([]string{"vectors"}, arguments...)...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(releaseNumber))
	return runCommand(command)
}

func compareGeneratedChain(t *testing.T, directory string, version int) {
	// Blocks of 1,100 transactions are large enough to execute in parallel.
	const blocksPerVersion = 3
	options := strings.Fields(fmt.Sprintf("--json --seed=%d --protocol-version=%[1]d --blocks=%d --transactions=1100", version, blocksPerVersion))
	chain, err := runVectors(t, directory, release.Number, options...)
	require.NoError(t, err)
	chainPath := filepath.Join(t.TempDir(), "chain.json")
	require.NoError(t, os.WriteFile(chainPath, []byte(chain), 0o600))
	expected, err := runVectors(t, directory, release.Number, "--input", chainPath)
	require.NoError(t, err)
	require.Equal(t, version*blocksPerVersion, strings.Count(expected, "precommit_signature="))

	for releaseNumber := 1; releaseNumber < release.Number; releaseNumber++ {
		actual, err := runVectors(t, directory, releaseNumber, "--input", chainPath)
		if releaseNumber < version {
			// The release agrees up to and including the confirming block.
			require.ErrorContains(t, err, fmt.Sprintf("requires protocol version %d", releaseNumber+1))
			require.Equal(t, releaseNumber*blocksPerVersion, strings.Count(actual, "precommit_signature="))
			require.Equal(t, expected[:len(actual)], actual)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		generated, err := runVectors(t, directory, releaseNumber, options...)
		require.NoError(t, err)
		require.True(t, generated == chain, "release %d generates another chain", releaseNumber)
	}

	altered := strings.Replace(chain, `"proposer_index": 1`, `"proposer_index": 2`, 2)
	require.NoError(t, os.WriteFile(chainPath, []byte(altered), 0o600))
	_, err = runVectors(t, directory, version, "--input", chainPath)
	require.ErrorContains(t, err, "at height 2 differs")
}
