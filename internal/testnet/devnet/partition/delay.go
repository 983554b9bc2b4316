package partition

import (
	"context"
	"io"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
)

// maxDelayedChunkCount bounds the reads in transit in one direction, to 32 MiB.
const maxDelayedChunkCount = 1024

type delayedChunk struct {
	data  []byte
	err   error
	dueAt time.Time
}

// delayedReader returns each result of its source a constant time after that was read, so it limits no rate.
type delayedReader struct {
	ctx     context.Context
	chunks  chan delayedChunk
	current delayedChunk
}

// newDelayedReader returns source itself if delay is zero. The caller must close source when ctx ends.
func newDelayedReader(ctx context.Context, source io.Reader, delay time.Duration) io.Reader {
	if delay == 0 {
		return source
	}
	r := &delayedReader{ctx: ctx, chunks: make(chan delayedChunk, maxDelayedChunkCount)}
	go func() {
		buffer := make([]byte, copyBufferSize)
		for err := error(nil); err == nil; {
			var size int
			size, err = source.Read(buffer)
			select {
			case r.chunks <- delayedChunk{slices.Clone(buffer[:size]), err, time.Now().Add(delay)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return r
}

// Read implements io.Reader.
func (r *delayedReader) Read(buffer []byte) (int, error) {
	for len(r.current.data) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		select {
		case r.current = <-r.chunks:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
		if err := periodic.Sleep(r.ctx, time.Until(r.current.dueAt)); err != nil {
			return 0, err
		}
	}
	size := copy(buffer, r.current.data)
	r.current.data = r.current.data[size:]
	return size, nil
}
