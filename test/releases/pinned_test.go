package releases_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// pin is a line of releases.toml.
type pin struct {
	// name is the number, with that of the correction if it is one.
	name, commit string
	number       int
}

func readPins(t *testing.T) (pins []pin) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(repositoryDirectory, "releases.toml"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?m)^"?((\d+)[.\d]*)"? = "([0-9a-f]{40})"`).FindAllStringSubmatch(string(text), -1) {
		number, err := strconv.Atoi(match[2])
		require.NoError(t, err)
		pins = append(pins, pin{name: match[1], commit: match[3], number: number})
	}
	require.GreaterOrEqual(t, pins[len(pins)-1].number, release.Number-1)
	return pins
}

// listAvailablePins is readPins for a test that needs the commits.
func listAvailablePins(t *testing.T) []pin {
	t.Helper()
	listed, pins := runInRepository(t, "scripts/list_pinned_releases.sh"), readPins(t)
	if listed == "" {
		t.Skip("the git history lacks the commits of releases.toml")
	}
	require.Len(t, pins, strings.Count(listed, "\n"))
	return pins
}

// A mistyped hash looks like a shallow clone to the build, which would then
// compare the working tree with itself.
func TestCompleteHistoryContainsEveryPinnedCommitOrNone(t *testing.T) {
	if _, err := os.Stat(filepath.Join(repositoryDirectory, ".git")); err != nil ||
		runInRepository(t, "git", "rev-parse", "--is-shallow-repository") == "true\n" {
		t.Skip("needs the complete git history")
	}
	pins, history := readPins(t), runInRepository(t, "git", "rev-list", "--all")
	for _, pinned := range pins {
		require.Equal(t, strings.Contains(history, pins[0].commit), strings.Contains(history, pinned.commit), "only one of %s and %s exists", pins[0].commit, pinned.commit)
	}
}

func TestEarlierReleasesAreBuiltFromTheirOwnCommits(t *testing.T) {
	pins := listAvailablePins(t)
	prepareReleases(t)
	for index, pinned := range pins {
		require.Equal(t, index, slices.IndexFunc(pins, func(other pin) bool { return other.commit == pinned.commit }))
		command := newReleaseCommand(t, pinned.number, "version")
		if pinned.number == release.Number || index+1 < len(pins) && pins[index+1].number == pinned.number {
			command.Path += "-pinned"
		}
		output, err := runCommand(command)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`^Release: +%d\nCommit: +%s\n`, pinned.number, pinned.commit), output)
		require.Equal(t, pinned.number, strings.Count(output, "rules digest"))
		for _, supported := range release.NewRegistry().Supported()[:pinned.number] {
			require.Regexp(t, fmt.Sprintf(`Protocol version %d: +rules digest %s\n`, supported.Version, supported.Digest), output)
		}
	}
}

// One change could edit both a file and its hash in frozen.sha256, but not a pinned commit.
func TestReleasedVectorsEqualThoseOfThePinnedCommits(t *testing.T) {
	for _, pinned := range listAvailablePins(t) {
		commit := pinned.commit
		pinnedPaths := runInRepository(t, "git", "ls-tree", "-r", "--name-only", commit)
		for version := 1; version <= pinned.number; version++ {
			// A pinned commit may keep the rules in another directory.
			suffix := fmt.Sprintf("/rules/v%d/vectors.json", version)
			pinnedPath := regexp.MustCompile(`(?m)^.*` + suffix + `$`).FindString(pinnedPaths)
			require.NotEmpty(t, pinnedPath)
			require.Equal(t, runInRepository(t, "git", "rev-parse", commit+":"+pinnedPath),
				runInRepository(t, "git", "hash-object", "internal/ledger"+suffix), "vectors of release %s were edited or deleted", pinned.name)
		}
		const path = "protocol/testdata/vectors"
		runInRepository(t, "git", "cat-file", "-e", commit+":"+path)
		changes := runInRepository(t, "git", "diff", "--numstat", "--no-renames", "--diff-filter=a", commit, "--", path)
		require.Empty(t, changes, "vectors of release %s were edited or deleted", pinned.name)
	}
}
