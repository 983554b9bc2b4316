package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shellBlockPattern = regexp.MustCompile("(?s)\n```sh\n(.*?\n)```\n")

// extractShellBlocks returns the sh blocks of a page in docs/. A suffix "#prefix"
// selects the section whose heading starts with prefix.
func extractShellBlocks(t *testing.T, page string) (script string) {
	t.Helper()
	path, headingPrefix, hasSection := strings.Cut(page, "#")
	contents, err := os.ReadFile(filepath.Join("../../docs", path))
	require.NoError(t, err)
	text := string(contents)
	if hasSection {
		_, text, _ = strings.Cut(text, "\n## "+headingPrefix)
		text, _, _ = strings.Cut(text, "\n## ")
	}
	for _, match := range shellBlockPattern.FindAllStringSubmatch(text, -1) {
		script += match[1]
	}
	require.NotEmpty(t, script, page)
	return script
}
