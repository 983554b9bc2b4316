// Package docs checks the links of the repository's Markdown files.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// link is a link within the repository. Its path is relative to the root.
type link struct{ path, anchor string }

func TestEveryLinkResolves(t *testing.T) {
	for _, page := range listPages(t, ".") {
		t.Run(page, func(t *testing.T) {
			for _, target := range listLinks(t, page) {
				_, err := fs.Stat(repository, target.path)
				require.NoError(t, err)
				if target.anchor != "" {
					require.Contains(t, listAnchors(t, target.path), target.anchor, "headings of %s", target.path)
				}
			}
		})
	}
}

func TestEveryPageIsIndexed(t *testing.T) {
	for directory, indexes := range map[string][]string{
		"docs":    {"README.md", "docs/specification.md"},
		"journal": {"README.md", "journal/README.md"},
	} {
		isIndexed := map[string]bool{}
		for _, index := range indexes {
			for _, target := range listLinks(t, index) {
				isIndexed[target.path] = true
			}
		}
		for _, page := range listPages(t, directory) {
			require.True(t, isIndexed[page], "none of %v links to %s", indexes, page)
		}
	}
}

func listPages(t *testing.T, directory string) []string {
	var pages []string
	require.NoError(t, fs.WalkDir(repository, directory, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			pages = append(pages, name)
		}
		return nil
	}))
	require.NotEmpty(t, pages)
	return pages
}

// findInProse returns the first group of each match of pattern outside the code blocks of page.
func findInProse(t *testing.T, page string, pattern *regexp.Regexp) []string {
	content, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	var groups []string
	for _, match := range pattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(content, nil), -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

func listLinks(t *testing.T, page string) []link {
	var links []link
	for _, destination := range findInProse(t, page, linkPattern) {
		relativePath, anchor, _ := strings.Cut(destination, "#")
		if relativePath == "" {
			relativePath = path.Base(page)
		}
		links = append(links, link{path: path.Join(path.Dir(page), relativePath), anchor: anchor})
	}
	return links
}

func listAnchors(t *testing.T, page string) []string {
	var anchors []string
	for _, heading := range findInProse(t, page, headingPattern) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}
