// Package logqueue keeps a stalled log reader from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const (
	maxLineCount = 8192
	flushTimeout = 2 * time.Second
)

type queue struct {
	// A nil element of lines ends forwardLines.
	lines        chan []byte
	droppedCount atomic.Int64
}

// NewLogger returns a JSON logger that never blocks. While maxLineCount lines wait for output, it
// drops further ones, and then logs their count. stop waits up to flushTimeout for the queued lines.
func NewLogger(output io.Writer, level slog.Leveler) (logger *slog.Logger, stop func()) {
	q, done := &queue{lines: make(chan []byte, maxLineCount)}, make(chan struct{})
	go func() {
		defer close(done)
		q.forwardLines(output)
	}()
	return slog.New(slog.NewJSONHandler(q, &slog.HandlerOptions{Level: level})), func() {
		go func() { q.lines <- nil }()
		select {
		case <-done:
		case <-time.After(flushTimeout):
		}
	}
}

func (q *queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

func (q *queue) forwardLines(output io.Writer) {
	for line := <-q.lines; line != nil; line = <-q.lines {
		_, _ = output.Write(line) // There is no other channel for this error.
		if droppedCount := q.droppedCount.Swap(0); droppedCount > 0 {
			slog.New(slog.NewJSONHandler(output, nil)).Warn("dropped log lines because the log reader stalled", "line_count", droppedCount)
		}
	}
}

// TimeoutWriter abandons a write to Output after flushTimeout, so that the last error does not keep a process from exiting.
type TimeoutWriter struct{ Output io.Writer }

func (w TimeoutWriter) Write(line []byte) (int, error) {
	line, done := bytes.Clone(line), make(chan error, 1)
	go func() {
		_, err := w.Output.Write(line)
		done <- err
	}()
	select {
	case err := <-done:
		return len(line), err
	case <-time.After(flushTimeout):
		return 0, os.ErrDeadlineExceeded
	}
}
