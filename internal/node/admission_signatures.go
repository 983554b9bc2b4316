package node

import (
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

const (
	maxSmallSignatureCount = 64
	// maxSignaturesPerSlot bounds the time for which a batch holds a slot, at about 250 ms if all are invalid.
	maxSignaturesPerSlot = 4096
)

// signatureSlots bounds the concurrent signature checks of all clients, so that
// their number does not reduce the CPU time of blocks. Waiters are served in order,
// and small batches never wait for large ones. The API bounds the waiters of each client.
type signatureSlots struct{ small, large chan struct{} }

func newSignatureSlots() signatureSlots {
	count := max(1, parallel.WorkerCount()/2)
	return signatureSlots{small: make(chan struct{}, count), large: make(chan struct{}, count)}
}

func (s signatureSlots) acquireSlot(signatureCount int) (release func()) {
	slots := s.small
	if signatureCount > maxSmallSignatureCount {
		slots = s.large
	}
	slots <- struct{}{}
	return func() { <-slots }
}

// checkSignatures also covers resubmissions, so that a wrongly signed copy is never acknowledged.
func (n *Node) checkSignatures(submissions []submission, isShared bool) {
	entries, _ := selectSubmissions(submissions, func(entry *submission) bool { return entry.Refusal == nil })
	startIndex, signatureCount := 0, 0
	for index, entry := range entries {
		entry.CheckedSignatureCount = entry.transaction.SignerCount()
		if signatureCount += entry.CheckedSignatureCount; signatureCount < maxSignaturesPerSlot && index < len(entries)-1 {
			continue
		}
		if part := entries[startIndex : index+1]; isShared && signatureCount <= nodeinfo.MaxSharedRequestSize {
			n.signatures.checkEntries(part, signatureCount)
		} else {
			n.verifyInSlot(part, signatureCount)
		}
		startIndex, signatureCount = index+1, 0
	}
}

func (n *Node) verifyInSlot(entries []*submission, signatureCount int) {
	defer n.signatures.slots.acquireSlot(signatureCount)()
	n.verifyEntries(entries)
}

func (n *Node) verifyEntries(entries []*submission) {
	transactions := make(protocol.Transactions, len(entries))
	for position, entry := range entries {
		transactions[position] = entry.transaction
	}
	forwarded, forwardedTransactions := make([]*submission, 0, len(entries)), make(protocol.Transactions, 0, len(entries))
	for position, isPending := range n.pool.ContainsEach(transactions) {
		if entry := entries[position]; entry.isUndecided() && !isPending {
			forwarded, forwardedTransactions = append(forwarded, entry), append(forwardedTransactions, entry.transaction)
		}
	}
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
