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
	var listedNames []string
	for _, page := range []string{"README.md", "docs/known-issues.md"} {
		content, err := fs.ReadFile(repository, page)
		require.NoError(t, err)
		listedNames = append(listedNames, regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(content), -1)...)
	}
	slices.Sort(listedNames)
	require.ElementsMatch(t, markedNames, slices.Compact(listedNames))
}
