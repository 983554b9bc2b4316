package replica

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
)

// fileWriter replaces one file off the event loop. It runs one write at a time, and skips those that a later one supersedes.
type fileWriter struct {
	isWriting bool
	next      func() error
}

// startWrite arranges a call of write, whose error stops the node. Of the Replica, write may read only the configuration and the logger.
func (w *fileWriter) startWrite(write func() error) effect.List {
	if w.isWriting {
		w.next = write
		return nil
	}
	w.isWriting, w.next = true, nil
	return effect.List{effect.Run{Name: "write file", Work: write, Done: func(time.Duration) effect.List {
		if w.isWriting = false; w.next == nil {
			return nil
		}
		return w.startWrite(w.next)
	}}}
}
