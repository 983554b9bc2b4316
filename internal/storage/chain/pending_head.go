package chain

import (
	"fmt"
	"sync/atomic"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// uncommittedBlock replaces the state store and the block log until they hold an executed block.
type uncommittedBlock struct {
	update  *state.Update
	digests *hashset.Set
	// isDiscarded means that another update of the block may be committed, so nothing can be staged on this one.
	isDiscarded atomic.Bool
}

// NewPendingHead returns the head after a commit of e, without a certificate, or nil
// if e is committed or its update is discarded. It is valid only as the parent of an execution.
func (e *Executed) NewPendingHead() *Head {
	uncommitted := e.uncommitted.Load()
	if uncommitted == nil {
		return nil
	}
	return &Head{CertifiedHeader: &protocol.CertifiedHeader{Header: e.Header}, Hash: e.Hash, System: e.System, uncommitted: uncommitted}
}

// canBecome reports whether other is h, or a pending child of it.
func (h *Head) canBecome(other *Head) bool {
	if other.uncommitted != nil && other.uncommitted.isDiscarded.Load() {
		return false
	}
	return other.Hash == h.Hash || other.isPendingChildOf(h)
}

func (h *Head) isPendingChildOf(parent *Head) bool {
	return h.uncommitted != nil && h.Header.ParentHash == parent.Hash
}

// getFirstUnloggedHeight returns the height from which the block log says nothing about the ancestors of a child of h.
// At the height of a pending head, the log may already hold another block, so only h.uncommitted counts there.
func (h *Head) getFirstUnloggedHeight() uint64 {
	if h.uncommitted != nil {
		return h.Header.Height
	}
	return h.Header.Height + 1
}

// containsID reports whether the block holds the transaction. b may be nil.
func (b *uncommittedBlock) containsID(id protocol.TransactionID) bool {
	if b == nil {
		return false
	}
	_, isIncluded := b.digests.FindIndex(new(id.Digest()))
	return isIncluded
}

// checkAbsent is the replay protection against the block, which the block log does not hold yet. b may be nil.
func (b *uncommittedBlock) checkAbsent(transactions protocol.Transactions) error {
	for index := 0; b != nil && index < len(transactions); index++ {
		if id := transactions[index].ID(); b.containsID(id) {
			return fmt.Errorf("%w: transaction %s is in the parent block", rules.ErrInvalidBlock, id)
		}
	}
	return nil
}
