package releases_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

const modulePath = "nerova.example/ledger/"

func TestReleaseLinksNoFaultInjection(t *testing.T) {
	linked := strings.Fields(runInRepository(t, "go", "list", "-deps", "./cmd/nerova"))
	require.Contains(t, linked, modulePath+"internal/ledger/rules")
	require.NotContains(t, linked, modulePath+"internal/ledger/rules/rulestest")
	require.NotContains(t, linked, modulePath+"internal/testnet/sim")
}

func TestReleasesPrintIdenticalHashesRootsAndSignatures(t *testing.T) {
	prepareReleases(t)
	for version := 1; version <= release.Number; version++ {
		t.Run(fmt.Sprintf("chain up to version %d", version), func(t *testing.T) {
			t.Parallel()
			compareGeneratedChain(t, version)
			for releaseNumber := version; releaseNumber <= release.Number; releaseNumber++ {
				_, err := runVectors(t, releaseNumber, fmt.Sprintf("--input=../../internal/ledger/rules/v%d/vectors.json", version))
				require.NoError(t, err)
			}
		})
	}
}

func compareGeneratedChain(t *testing.T, version int) {
	// Blocks of 1,100 transactions are large enough to execute in parallel.
	const blocksPerVersion = 3
	options := strings.Fields(fmt.Sprintf("--json --seed=%d --protocol-version=%[1]d --blocks=%d --transactions=1100", version, blocksPerVersion))
	chain, err := runVectors(t, release.Number, options...)
	require.NoError(t, err)
	chainPath := filepath.Join(t.TempDir(), "chain.json")
	require.NoError(t, os.WriteFile(chainPath, []byte(chain), 0o600))
	expected, err := runVectors(t, release.Number, "--input", chainPath)
	require.NoError(t, err)
	require.Equal(t, version*blocksPerVersion, strings.Count(expected, "precommit_signature="))

	for releaseNumber := 1; releaseNumber < release.Number; releaseNumber++ {
		actual, err := runVectors(t, releaseNumber, "--input", chainPath)
		if releaseNumber < version {
			// The release agrees up to and including the confirming block.
			require.ErrorContains(t, err, fmt.Sprintf("requires protocol version %d", releaseNumber+1))
			require.Equal(t, releaseNumber*blocksPerVersion, strings.Count(actual, "precommit_signature="))
			require.Equal(t, expected[:len(actual)], actual)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		generated, err := runVectors(t, releaseNumber, options...)
		require.NoError(t, err)
		require.True(t, generated == chain, "release %d generates another chain", releaseNumber)
	}

	altered := strings.Replace(chain, `"proposer_index": 1`, `"proposer_index": 2`, 2)
	require.NoError(t, os.WriteFile(chainPath, []byte(altered), 0o600))
	_, err = runVectors(t, version, "--input", chainPath)
	require.ErrorContains(t, err, "at height 2 differs")
}
