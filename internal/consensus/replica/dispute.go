package replica

import (
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// maxDisputesPerValidator bounds the disputes kept per height. The oldest is dropped.
	maxDisputesPerValidator = 4
	// disputeRetryDelay is how long proposers exclude a disputed transaction
	// before they try it again, in case the defective release is gone.
	disputeRetryDelay = 30 * time.Second
)

func (r *Replica) handleDispute(sender *peer, dispute wire.Dispute) {
	h := r.current
	if dispute.Height > h.Height() {
		r.deferMessage(sender, dispute)
		return
	}
	index, isValidator := h.Validators().FindIndex(sender.Key())
	if dispute.Height != h.Height() || !isValidator || h.findDispute(index, dispute.Hash) != nil {
		return
	}
	kept := h.disputes[index]
	h.disputes[index] = append(kept[max(0, len(kept)+1-maxDisputesPerValidator):], dispute)
}

func (h *height) findDispute(validatorIndex int, blockHash protocol.Hash) *wire.Dispute {
	for index, dispute := range h.disputes[validatorIndex] {
		if dispute.Hash == blockHash {
			return &h.disputes[validatorIndex][index]
		}
	}
	return nil
}

// hasDisputes reports whether more than one third of power disputes the block.
func (h *height) hasDisputes(blockHash protocol.Hash) bool {
	return h.Validators().ExceedsOneThird(h.SumPower(func(index int) bool { return h.findDispute(index, blockHash) != nil }))
}

// hasSupport reports whether more than one third of power prevoted a proposal of the block.
func (h *height) hasSupport(blockHash protocol.Hash) bool {
	return slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
		return h.Validators().ExceedsOneThird(h.sumPrevotePower(proposed.Vote.Round, blockHash))
	})
}

// findUndisputedSubset returns the payload of the latest disputed proposal of an
// earlier round, without every transaction that any validator named.
func (r *Replica) findUndisputedSubset() (segments []*segment, excluded wire.Bitmap, found bool) {
	h := r.current
	for _, proposed := range slices.Backward(h.proposals) {
		named := h.collectNamedIndexes(proposed.Vote.BlockHash)
		if len(named) == 0 || proposed.segments == nil || proposed.Vote.Round >= h.machine.Round() {
			continue
		}
		// A subset of a block that the rules forbid may be forbidden too.
		executed := h.findCandidate(proposed.Vote.BlockHash).getLocalExecution()
		if executed == nil {
			continue
		}
		r.addAffectedFailures(&named, executed)
		excluded = slices.Clone(proposed.Excluded)
		blockIndex := 0
		for position := range selectTransactions(proposed.segments, nil) {
			if proposed.Excluded.Contains(position) {
				continue
			}
			if named.Contains(blockIndex) {
				excluded.Add(position)
			}
			blockIndex++
		}
		return proposed.segments, excluded, true
	}
	return nil, nil, false
}

// getLocalExecution returns the local result, whether or not it reproduced the header, or nil.
func (block *candidate) getLocalExecution() *chain.Executed {
	if block.mismatch != nil {
		return block.mismatch.local
	}
	return block.executed
}

// addAffectedFailures adds to removed each failed transaction that follows a removed one on a chain of
// shared keys. It may succeed in the subset, on a path whose results the two sides have not compared.
func (r *Replica) addAffectedFailures(removed *wire.Bitmap, executed *chain.Executed) {
	isAffected := map[protocol.Hash]bool{}
	var keys []protocol.Hash
	for index, transaction := range executed.Transactions {
		keys = r.config.Chain.Registry().AppendKeys(keys[:0], r.head.System, transaction)
		if !removed.Contains(index) && !slices.ContainsFunc(keys, func(key protocol.Hash) bool { return isAffected[key] }) {
			continue
		}
		if executed.Results[index].Code != protocol.ResultSucceeded {
			removed.Add(index)
		}
		for _, key := range keys {
			isAffected[key] = true
		}
	}
}

func (h *height) collectNamedIndexes(blockHash protocol.Hash) wire.Bitmap {
	var named wire.Bitmap
	for validatorIndex := range h.peers {
		if dispute := h.findDispute(validatorIndex, blockHash); dispute != nil {
			for index := range dispute.Causes.All {
				named.Add(index)
			}
			for index := range dispute.Dependents.All {
				named.Add(index)
			}
		}
	}
	return named
}

// excludeDisputed extends an exclusion beyond the height if more than one third
// of power named the transaction and more than one third prevoted its block. Only
// then do correct validators disagree: all of them dispute whatever results a
// faulty proposer falsifies, which must not let it censor those transactions.
func (r *Replica) excludeDisputed() {
	h, now := r.current, r.environment.Now()
	maps.DeleteFunc(r.disputedUntil, func(_ protocol.TransactionID, retryAt time.Duration) bool { return retryAt <= now })
	for _, block := range h.candidates {
		if !h.hasDisputes(block.hash) {
			continue
		}
		r.reportDivergence(block)
		if !h.hasSupport(block.hash) {
			continue
		}
		var ids []protocol.TransactionID
		for index, power := range h.sumDisputePower(block) {
			id := block.block.Transactions[index].ID()
			if _, isKnown := r.disputedUntil[id]; !isKnown && h.Validators().ExceedsOneThird(power) {
				r.disputedUntil[id] = now + disputeRetryDelay
				ids = append(ids, id)
			}
		}
		if len(ids) > 0 {
			r.logger.Warn("excluding disputed transactions", "height", h.Height(), "count", len(ids), "first", ids[0])
			r.observer.HandleDisputed(ids)
		}
	}
}

// sumDisputePower returns, for each transaction of block, the power that named it as a cause.
func (h *height) sumDisputePower(block *candidate) []uint64 {
	power := make([]uint64, len(block.block.Transactions))
	for validatorIndex := range h.peers {
		if dispute := h.findDispute(validatorIndex, block.hash); dispute != nil {
			for index := range dispute.Causes.All {
				if index < len(power) {
					power[index] += h.Validators().At(validatorIndex).Power
				}
			}
		}
	}
	return power
}
