package batch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

func TestNumberedFilesKeepSeparateResults(t *testing.T) {
	require.NotEqual(t, NewPaths("payments.001", "").Results, NewPaths("payments.002", "").Results)
}

func TestResultsOfAFileWithAnotherExtensionAreKept(t *testing.T) {
	f := newFixture(t)
	_, err := f.payFile("a;1")
	require.NoError(t, err)
	expected, err := vfs.ReadFile(f.disk, f.options.Paths.Results)
	require.NoError(t, err)

	var keptPaths []string
	f.options.Paths, f.options.ReportProgress = NewPaths("/files/payments.txt", ""), func(line string) {
		if path, isKept := strings.CutPrefix(line, "Kept the previous file as "); isKept && strings.Contains(path, resultsSuffix) {
			keptPaths = append(keptPaths, path)
		}
	}
	for range 2 {
		_, err = f.payFile("b;1")
		require.NoError(t, err)
	}
	require.Len(t, keptPaths, 1)
	kept, err := vfs.ReadFile(f.disk, keptPaths[0])
	require.NoError(t, err)
	require.Equal(t, expected, kept)
}
