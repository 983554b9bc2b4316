package checker

import (
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

// indexPageSize trades the size of the page map against the space that an
// isolated nonce, such as that of a readiness signal, wastes.
const indexPageSize = 256

// execution is where and how a transaction was committed.
type execution struct {
	fingerprint loadgen.Fingerprint
	// height is 0 in an empty slot.
	height uint32
	index  uint32
	code   protocol.ResultCode
	// isSent means that a line of the history accounts for the transaction.
	isSent bool
}

func (e *execution) precedes(other *execution) bool {
	return e.height < other.height || e.height == other.height && e.index < other.index
}

// sparseExecution is a transaction with a random nonce, as the SDK signs them.
type sparseExecution struct {
	execution
	// contentsHash is the result of hashPaymentContents.
	contentsHash uint64
}

// executionIndex finds committed transactions. The load generator's nonces are
// line numbers, so a table addressed by nonce is dense, takes 24 bytes for each
// transaction, and is accessed almost sequentially.
type executionIndex struct {
	pages map[uint64]*[indexPageSize]execution
	// collisions holds transactions whose nonce another one already has.
	collisions map[protocol.TransactionID]*execution
	// sparse holds the transactions whose nonce exceeds lastLine. Of 10 million random
	// nonces, one is among 10 million line numbers in about one of 200,000 runs.
	lastLine uint64
	sparse   map[loadgen.Fingerprint]*sparseExecution
}

func newExecutionIndex(lastLine uint64) executionIndex {
	return executionIndex{
		pages: map[uint64]*[indexPageSize]execution{}, collisions: map[protocol.TransactionID]*execution{},
		lastLine: lastLine, sparse: map[loadgen.Fingerprint]*sparseExecution{},
	}
}

func computeFingerprint(id protocol.TransactionID) loadgen.Fingerprint {
	return loadgen.NewFingerprint(id.Digest())
}

// findExecution returns nil if the transaction is not committed.
func (x executionIndex) findExecution(nonce uint64, id protocol.TransactionID) *execution {
	if nonce > x.lastLine {
		if found := x.sparse[computeFingerprint(id)]; found != nil {
			return &found.execution
		}
		return nil
	}
	page := x.pages[nonce/indexPageSize]
	if page == nil || page[nonce%indexPageSize].height == 0 {
		return nil
	}
	if slot := &page[nonce%indexPageSize]; slot.fingerprint == computeFingerprint(id) {
		return slot
	}
	return x.collisions[id]
}

// addExecution reports whether the transaction is an auxiliary one: a client's with a random nonce that is no payment, or that the SDK repeats after a migration.
func (x executionIndex) addExecution(transaction *protocol.Transaction, entry execution) (isAuxiliary bool) {
	nonce, id := transaction.Nonce(), transaction.ID()
	entry.fingerprint = computeFingerprint(id)
	if nonce > x.lastLine {
		added := &sparseExecution{entry, hashPaymentContents(transaction)}
		x.sparse[entry.fingerprint] = added
		kind := transaction.Format().Kind
		isPayment := added.contentsHash != 0 || kind == hold.KindReserve || kind == hold.KindReject
		return (!isPayment || entry.code == protocol.ResultNotMigrated) && !isValidatorOperation(transaction)
	}
	page := x.pages[nonce/indexPageSize]
	if page == nil {
		page = new([indexPageSize]execution)
		x.pages[nonce/indexPageSize] = page
	}
	if slot := &page[nonce%indexPageSize]; slot.height == 0 {
		*slot = entry
	} else {
		x.collisions[id] = new(entry)
	}
	return false
}
