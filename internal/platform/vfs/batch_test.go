package vfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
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

// More batches than cores poll for their completions.
func TestManyConcurrentDirectBatchesReadTheirOwnPages(t *testing.T) {
	const pageCount = 64
	file, err := OS.Open(filepath.Join(t.TempDir(), "pages"), CreateOrTruncate)
	require.NoError(t, err)
	defer file.Close()
	EnableDirectIO(file)
	contents := NewAlignedBuffer(2 * pageCount * DirectAlignment)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	require.NoError(t, WriteDurably(file, contents, 0))
	var readers sync.WaitGroup
	for range 4 * runtime.NumCPU() {
		readers.Go(func() {
			var requests []Request
			for page := range int64(pageCount) {
				requests = append(requests, Request{Buffer: NewAlignedBuffer(DirectAlignment), Offset: 2 * page * DirectAlignment})
			}
			ReadBatch(file, requests)
			for _, request := range requests {
				assert.NoError(t, request.Err)
				assert.True(t, bytes.Equal(contents[request.Offset:][:DirectAlignment], request.Buffer), "offset %d", request.Offset)
			}
		})
	}
	readers.Wait()
}
