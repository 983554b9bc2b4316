// Package releases holds the files that the pinned releases wrote. Its tests compare the
// working tree with those files, and with the binaries and the source of those releases.
//
// A stored network's blocks, tokens and certificates have dates. Outside the year after they were
// written, its test builds the binary with a shifted clock, which needs a Go installation outside
// the module cache.
package releases

import (
	"archive/zip"
	"bytes"
	"embed"
	"fmt"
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

// networkWriters names the build of each release that has a stored network.
var networkWriters = map[int]string{3: "3", 4: "4", 5: "5.1", 6: "6"}

// ExtractNetwork is ExtractFixture for the files that writefixture/network.sh describes.
func ExtractNetwork(t *testing.T, release int) string {
	t.Helper()
	return ExtractFixture(t, fmt.Sprintf("release-%s-network.zip", networkWriters[release]))
}

// RunForEachNetwork runs test in parallel for each release that has a stored network.
func RunForEachNetwork(t *testing.T, test func(t *testing.T, release int)) {
	t.Parallel()
	for release := range networkWriters {
		t.Run(fmt.Sprint("release ", release), func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}
