package sigverify

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/zip215"
)

// HintSize is the length in bytes of the hint for one signature.
const HintSize = len(zip215.Hint{})

// Hints has a zip215.Hint for each signer of one transaction. Hints are
// untrusted: they affect the cost of a verification and never its result.
type Hints []byte

// NeedsHints reports whether hints save this process more time than their transmission
// costs. They about halve the time without AVX-512 IFMA, and the library ignores them.
func NeedsHints() bool {
	implementation, _ := zip215.GetImplementation()
	return implementation == zip215.Portable || implementation == zip215.AVX2
}

// ComputeHints returns the hints of transaction, at the cost of two square roots
// for each signer. It does not verify signatures.
func ComputeHints(transaction *protocol.Transaction) Hints {
	return ComputeAllHints(protocol.Transactions{transaction})[0]
}

// ComputeAllHints is a faster ComputeHints for many transactions.
func ComputeAllHints(transactions protocol.Transactions) []Hints {
	hints := make([]Hints, len(transactions))
	list := newCheckList()
	defer checkListPool.Put(list)
	for index, transaction := range transactions {
		hints[index] = make(Hints, transaction.SignerCount()*HintSize)
		list.addTransaction(transaction, hints[index])
	}
	zip215.ComputeHints(list.checks)
	return hints
}

// getSignerHint returns nil if h is too short for signerIndex.
func (h Hints) getSignerHint(signerIndex int) *zip215.Hint {
	if len(h) < (signerIndex+1)*HintSize {
		return nil
	}
	return (*zip215.Hint)(h[signerIndex*HintSize:])
}
