package main

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// batchDelay is how long messages accumulate before one write.
	batchDelay = 10 * time.Millisecond
	// Beyond maxBufferedBytes a message is dropped, and its transaction stays unanswered.
	maxBufferedBytes = 64 << 20
)

// batchWriter sends messages in batches and never blocks its caller.
type batchWriter struct {
	mutex   sync.Mutex
	buffer  []byte
	hasData chan struct{}
}

// startBatchWriter closes connection when ctx ends.
func startBatchWriter(ctx context.Context, connection net.Conn) *batchWriter {
	w := &batchWriter{hasData: make(chan struct{}, 1)}
	context.AfterFunc(ctx, func() { connection.Close() })
	go w.writeBatches(ctx, connection)
	return w
}

func (w *batchWriter) enqueueMessage(header, body []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.buffer) == 0 {
		w.hasData <- struct{}{}
	}
	if len(w.buffer) < maxBufferedBytes {
		w.buffer = append(append(w.buffer, header...), body...)
	}
}

func (w *batchWriter) writeBatches(ctx context.Context, connection net.Conn) {
	var batch []byte
	for {
		select {
		case <-w.hasData:
		case <-ctx.Done():
			return
		}
		time.Sleep(batchDelay)
		w.mutex.Lock()
		batch, w.buffer = w.buffer, batch[:0]
		w.mutex.Unlock()
		if _, err := connection.Write(batch); err != nil {
			return
		}
	}
}
