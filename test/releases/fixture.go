// Package releases holds the files that the pinned releases wrote. Its tests compare the
// working tree with those files, and with the binaries and the source of those releases.
package releases

import (
	"archive/zip"
	"bytes"
	"embed"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed testdata/*.zip
var fixtures embed.FS

// ExtractFixture returns a temporary directory with the contents of testdata/name, in their stored modes.
func ExtractFixture(t *testing.T, name string) string {
	t.Helper()
	contents, err := fixtures.ReadFile("testdata/" + name)
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(contents), int64(len(contents)))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		require.NoError(t, os.Chmod(filepath.Join(directory, file.Name), file.Mode()&fs.ModePerm))
	}
	return directory
}
