package node

import (
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

// signatureSlots bounds the concurrent signature checks of all clients, so that
// their number does not reduce the CPU time of blocks. Waiters are served in order,
// and small batches never wait for large ones.
type signatureSlots struct{ small, large chan struct{} }

func newSignatureSlots() signatureSlots {
	count := max(1, parallel.WorkerCount()/2)
	return signatureSlots{small: make(chan struct{}, count), large: make(chan struct{}, count)}
}

func (s signatureSlots) acquireSlot(transactionCount int) (release func()) {
	const maxSmallCount = 64
	slots := s.small
	if transactionCount > maxSmallCount {
		slots = s.large
	}
	slots <- struct{}{}
	return func() { <-slots }
}

// checkSignatures also covers resubmissions, so that a wrongly signed copy is never acknowledged.
func (n *Node) checkSignatures(submissions []submission) {
	entries, transactions := selectSubmissions(submissions, func(entry *submission) bool { return entry.Refusal == nil })
	if len(entries) == 0 {
		return
	}
	defer n.signatureSlots.acquireSlot(len(entries))()
	forwarded, forwardedTransactions := selectSubmissions(submissions, func(entry *submission) bool { return entry.isUndecided() && !n.pool.Contains(entry.id) })
	for position, hints := range sigverify.ComputeAllHints(forwardedTransactions) {
		forwarded[position].hints = hints
	}
	hints := make([]sigverify.Hints, len(entries))
	for position, entry := range entries {
		hints[position] = entry.hints
	}
	for _, position := range n.verifier.FindInvalid(transactions, hints) {
		entries[position].Receipt = nil
		entries[position].Refusal = protocol.NewRefusal(protocol.RefusalInvalidSignature, "a signature does not match its signer and the body")
	}
}
