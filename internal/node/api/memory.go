package api

import "nerova.example/ledger/protocol"

// These estimate the memory of what a client can hold.
const (
	// callSize covers the goroutine, the headers and the buffers of a call.
	callSize = 24 << 10
	// entrySize covers the waiter of a transaction or an ID, and later its unsent outcome.
	entrySize = 1 << 10
	// A byte of a request is in two growing buffers and in the decoded message.
	requestSizeFactor = 4
	// A byte of a reply is in the message and in its encoding, which can be JSON.
	replySizeFactor = 3
	// transactionSizeFactor also keeps one client's pending bytes below the size of the mempool.
	transactionSizeFactor = 5
	// pageReservationSize is held while a page is built, until its size is known.
	pageReservationSize = 2 << 20
	// maxSmallSize is the largest allocation that may use fullShare.
	maxSmallSize = 512 << 10
)

func selectShare(size int) share {
	if size <= maxSmallSize {
		return fullShare
	}
	return bulkShare
}

// allocation is the memory of one request or reply. It is not safe for concurrent use.
type allocation struct {
	account *account
	size    int
	// hasPriority allows fullShare at any size, because a refusal would leave admitted entries unanswered.
	hasPriority bool
}

// resize returns the error of a refused call, and keeps the old size, if the client's budget is too small.
func (a *allocation) resize(size int) error {
	allowed := selectShare(size)
	if a.hasPriority {
		allowed = fullShare
	}
	if size < a.size {
		a.account.release(a.size - size)
	} else if size > a.size && !a.account.acquire(size-a.size, allowed) {
		return newRefusalError(newMemoryRefusal(a.account))
	}
	a.size = size
	return nil
}

func (a *allocation) release() { _ = a.resize(0) } // Only growth can fail.

func newMemoryRefusal(memory *account) *protocol.Refusal {
	return newOverloadRefusal(memory.getUsed()>>20, "MiB of requests, pending entries and unread replies")
}
