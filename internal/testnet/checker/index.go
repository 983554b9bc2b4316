package checker

import "nerova.example/ledger/protocol"

// indexPageSize trades the size of the page map against the space that an
// isolated nonce, such as that of a readiness signal, wastes.
const indexPageSize = 256

// execution is where and how a transaction was committed.
type execution struct {
	// fingerprint is a prefix of the digest: with the nonce, ample to identify it.
	fingerprint [12]byte
	// height is 0 in an empty slot.
	height uint32
	index  uint32
	code   protocol.ResultCode
	// isSent means that a line of the history accounts for the transaction.
	isSent bool
}

// executionIndex finds committed transactions. The load generator's nonces are
// line numbers, so a table addressed by nonce is dense, takes 24 bytes for each
// transaction, and is accessed almost sequentially.
type executionIndex struct {
	pages map[uint64]*[indexPageSize]execution
	// collisions holds transactions whose nonce another one already has.
	collisions map[protocol.TransactionID]*execution
}

func newExecutionIndex() executionIndex {
	return executionIndex{pages: map[uint64]*[indexPageSize]execution{}, collisions: map[protocol.TransactionID]*execution{}}
}

func computeFingerprint(id protocol.TransactionID) [12]byte {
	digest := id.Digest()
	return [12]byte(digest[:])
}

// findExecution returns nil if the transaction is not committed.
func (x executionIndex) findExecution(nonce uint64, id protocol.TransactionID) *execution {
	page := x.pages[nonce/indexPageSize]
	if page == nil || page[nonce%indexPageSize].height == 0 {
		return nil
	}
	if slot := &page[nonce%indexPageSize]; slot.fingerprint == computeFingerprint(id) {
		return slot
	}
	return x.collisions[id]
}

func (x executionIndex) addExecution(nonce uint64, id protocol.TransactionID, entry execution) {
	page := x.pages[nonce/indexPageSize]
	if page == nil {
		page = new([indexPageSize]execution)
		x.pages[nonce/indexPageSize] = page
	}
	entry.fingerprint = computeFingerprint(id)
	if slot := &page[nonce%indexPageSize]; slot.height == 0 {
		*slot = entry
	} else {
		x.collisions[id] = new(entry)
	}
}
