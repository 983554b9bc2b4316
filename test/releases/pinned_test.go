package releases_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

var commitPattern = regexp.MustCompile(`[0-9a-f]{40}`)

// listPinnedCommits returns the commit of release N at index N-1.
func listPinnedCommits(t *testing.T) []string {
	t.Helper()
	commits := commitPattern.FindAllString(runInRepository(t, "scripts/list_pinned_releases.sh"), -1)
	if len(commits) == 0 {
		t.Skip("the git history lacks the commits of releases.toml")
	}
	return commits
}

// A mistyped hash looks like a shallow clone to the build, which would then
// compare the working tree with itself.
func TestCompleteHistoryContainsEveryPinnedCommitOrNone(t *testing.T) {
	if _, err := os.Stat(filepath.Join(repositoryDirectory, ".git")); err != nil ||
		runInRepository(t, "git", "rev-parse", "--is-shallow-repository") == "true\n" {
		t.Skip("needs the complete git history")
	}
	pins, err := os.ReadFile(filepath.Join(repositoryDirectory, "releases.toml"))
	require.NoError(t, err)
	commits := commitPattern.FindAllString(string(pins), -1)
	history := runInRepository(t, "git", "rev-list", "--all")
	for _, commit := range commits {
		require.Equal(t, strings.Contains(history, commits[0]), strings.Contains(history, commit), "only one of %s and %s exists", commits[0], commit)
	}
}

func TestEarlierReleasesAreBuiltFromTheirOwnCommits(t *testing.T) {
	commits := listPinnedCommits(t)
	prepareReleases(t)
	require.Len(t, commits, release.Number)
	for index, commit := range commits {
		require.NotContains(t, commits[:index], commit)
		command := newReleaseCommand(t, index+1, "version")
		if index+1 == release.Number {
			command.Path += "-pinned"
		}
		output, err := runCommand(command)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`^Release: +%d\nCommit: +%s\n`, index+1, commit), output)
		require.Equal(t, index+1, strings.Count(output, "rules digest"))
		for _, supported := range release.NewRegistry().Supported()[:index+1] {
			require.Regexp(t, fmt.Sprintf(`Protocol version %d: +rules digest %s\n`, supported.Version, supported.Digest), output)
		}
	}
}

// One change could edit both a file and its hash in frozen.sha256, but not a pinned commit.
func TestReleasedVectorsEqualThoseOfThePinnedCommits(t *testing.T) {
	for index, commit := range listPinnedCommits(t) {
		pinnedPaths := runInRepository(t, "git", "ls-tree", "-r", "--name-only", commit)
		for version := 1; version <= index+1; version++ {
			// A pinned commit may keep the rules in another directory.
			suffix := fmt.Sprintf("/rules/v%d/vectors.json", version)
			pinnedPath := regexp.MustCompile(`(?m)^.*` + suffix + `$`).FindString(pinnedPaths)
			require.NotEmpty(t, pinnedPath)
			require.Equal(t, runInRepository(t, "git", "rev-parse", commit+":"+pinnedPath),
				runInRepository(t, "git", "hash-object", "internal/ledger"+suffix), "vectors of release %d were edited or deleted", index+1)
		}
		const path = "protocol/testdata/vectors"
		runInRepository(t, "git", "cat-file", "-e", commit+":"+path)
		changes := runInRepository(t, "git", "diff", "--numstat", "--no-renames", "--diff-filter=a", commit, "--", path)
		require.Empty(t, changes, "vectors of release %d were edited or deleted", index+1)
	}
}
