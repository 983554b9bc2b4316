package node

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
)

// sharedBatchInterval separates the starts of batches that are not full. A verification has a fixed cost of about
// two single signatures, so the few requests that arrive during the previous one would save nothing.
const sharedBatchInterval = 5 * time.Millisecond

// signatureSharer verifies the signatures of concurrent small requests together. The first request
// of a batch does the work, so it needs no goroutine. journal/shared-signature-batches.md has the measurements.
type signatureSharer struct {
	slots  signatureSlots
	verify func(entries []*submission)

	mutex sync.Mutex
	// open is the batch that further requests join, or nil.
	open          *sharedBatch
	lastStartedAt time.Time
}

type sharedBatch struct {
	entries        []*submission
	signatureCount int
	full, done     chan struct{}
	// isVerified may be read once done is closed. It is false after a panic.
	isVerified bool
}

// checkEntries returns once verify has checked entries. It waits only if a batch has started within sharedBatchInterval.
func (s *signatureSharer) checkEntries(entries []*submission, signatureCount int) {
	batch, isFirst, delay := s.joinBatch(entries, signatureCount)
	if !isFirst {
		if <-batch.done; !batch.isVerified {
			panic("node: the verification of a shared signature batch has panicked")
		}
		return
	}
	defer close(batch.done)
	if delay > 0 {
		select {
		case <-batch.full:
		case <-time.After(delay):
		}
	}
	defer s.slots.acquireSlot(signatureCount)()
	s.closeBatch(batch)
	s.verify(batch.entries)
	batch.isVerified = true
}

func (s *signatureSharer) joinBatch(entries []*submission, signatureCount int) (batch *sharedBatch, isFirst bool, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFirst = s.open == nil; isFirst {
		s.open = &sharedBatch{full: make(chan struct{}), done: make(chan struct{})}
		delay = time.Until(s.lastStartedAt.Add(sharedBatchInterval))
	}
	batch = s.open
	batch.entries, batch.signatureCount = append(batch.entries, entries...), batch.signatureCount+signatureCount
	if batch.signatureCount >= nodeinfo.FullSharedBatchSize {
		close(batch.full)
		s.open = nil
	}
	return batch, isFirst, delay
}

func (s *signatureSharer) closeBatch(batch *sharedBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastStartedAt = time.Now(); s.open == batch {
		s.open = nil
	}
}
