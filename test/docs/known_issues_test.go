package docs

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesNameExactlyTheTestsThatAreExpectedToFail(t *testing.T) {
	repository := os.DirFS("../..")
	var markedNames []string
	for _, directory := range []string{"client", "cmd", "internal", "protocol", "test/e2e", "test/releases"} {
		require.NoError(t, fs.WalkDir(repository, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			for function := range strings.SplitSeq(string(source), "\nfunc ") {
				if name, _, _ := strings.Cut(function, "("); strings.Contains(function, "knownissue.ExpectFailure(") {
					markedNames = append(markedNames, name)
				}
			}
			return err
		}))
	}
	// The simulator lists its expected failures in a table, with their shares of failing seeds.
	table, err := fs.ReadFile(repository, "internal/testnet/sim/known_failures_test.go")
	require.NoError(t, err)
	testName := regexp.MustCompile(`\bTest[A-Z]\w+`)
	markedNames = append(markedNames, slices.Compact(testName.FindAllString(string(table), -1))...)
	var listedNames []string
	for _, page := range []string{"README.md", "docs/known-issues.md"} {
		content, err := fs.ReadFile(repository, page)
		require.NoError(t, err)
		listedNames = append(listedNames, testName.FindAllString(string(content), -1)...)
	}
	slices.Sort(listedNames)
	require.ElementsMatch(t, markedNames, slices.Compact(listedNames))
}
