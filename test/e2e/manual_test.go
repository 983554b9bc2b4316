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
		marker := "\n## "
		if !strings.Contains(text, marker+headingPrefix) {
			marker = "\n### "
		}
		_, text, _ = strings.Cut(text, marker+headingPrefix)
		text, _, _ = strings.Cut(text, marker)
	}
	script = joinShellBlocks(text)
	require.NotEmpty(t, script, page)
	return script
}

func joinShellBlocks(text string) (script string) {
	for _, match := range shellBlockPattern.FindAllStringSubmatch(text, -1) {
		script += match[1]
	}
	return script
}
