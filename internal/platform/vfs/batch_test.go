package vfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// batchPageCount exceeds the depth of one asynchronous queue.
const batchPageCount = 600

// buildShuffledRequests starts with runs of consecutive pages.
func buildShuffledRequests(buffer []byte) (requests []Request) {
	pages := rand.Perm(len(buffer) / DirectAlignment)
	slices.Sort(pages[:len(pages)*3/4])
	for _, page := range pages {
		offset := page * DirectAlignment
		requests = append(requests, Request{Buffer: buffer[offset:][:DirectAlignment], Offset: int64(offset)})
	}
	return requests
}

func TestBatchesTransferEveryRequestAndReportErrors(t *testing.T) {
	for name, configureFile := range map[string]func(File){"buffered": func(File) {}, "direct": EnableDirectIO} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "pages")
			file, err := OS.Open(path, OpenOrCreate)
			require.NoError(t, err)
			configureFile(file)
			expected := NewAlignedBuffer(batchPageCount * DirectAlignment)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			require.NoError(t, WriteBatch(file, buildShuffledRequests(expected)))
			require.NoError(t, file.Close())
			require.ErrorIs(t, WriteBatch(file, buildShuffledRequests(expected)), os.ErrClosed)

			file, err = OS.Open(path, ReadOnly)
			require.NoError(t, err)
			defer file.Close()
			configureFile(file)
			require.ErrorIs(t, WriteBatch(file, buildShuffledRequests(expected)), syscall.EBADF)
			for _, missingPageCount := range []int{0, 1} {
				actual := NewAlignedBuffer(len(expected) + missingPageCount*DirectAlignment)
				requests := buildShuffledRequests(actual)
				ReadBatch(file, requests)
				require.True(t, bytes.HasPrefix(actual, expected))
				for _, request := range requests {
					if request.Offset < int64(len(expected)) {
						require.NoError(t, request.Err)
					} else {
						require.ErrorIs(t, request.Err, io.EOF)
					}
				}
			}
		})
	}
}
