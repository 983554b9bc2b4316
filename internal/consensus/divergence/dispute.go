package divergence

import (
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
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

// Excluded reports transactions that proposers exclude for disputeRetryDelay.
type Excluded struct{ IDs []protocol.TransactionID }

// HandleDispute keeps a validator's first dispute of each block of the current height.
func (t *Tracker) HandleDispute(sender *peers.Peer, dispute wire.Dispute) {
	index, isValidator := t.current.FindIndex(sender)
	if dispute.Height != t.current.Height() || !isValidator || t.findDispute(index, dispute.Hash) != nil {
		return
	}
	kept := t.disputes[index]
	t.disputes[index] = append(kept[max(0, len(kept)+1-maxDisputesPerValidator):], dispute)
}

func (t *Tracker) findDispute(validatorIndex int, blockHash protocol.Hash) *wire.Dispute {
	for index, dispute := range t.disputes[validatorIndex] {
		if dispute.Hash == blockHash {
			return &t.disputes[validatorIndex][index]
		}
	}
	return nil
}

// HasDisputed reports whether the validator has disputed a block of the current height.
func (t *Tracker) HasDisputed(validatorIndex int) bool { return len(t.disputes[validatorIndex]) > 0 }

// HasRejection reports whether a block of the current height failed for its contents, not for its speed.
func (t *Tracker) HasRejection() bool {
	for block := range t.config.Blocks.Candidates {
		if block.Err != nil || t.hasDisputes(block.Hash) {
			return true
		}
	}
	return false
}

// hasDisputes reports whether more than one third of power disputes the block.
func (t *Tracker) hasDisputes(blockHash protocol.Hash) bool {
	return t.current.ExceedsOneThird(func(index int) bool { return t.findDispute(index, blockHash) != nil })
}

// hasSupport reports whether more than one third of power prevoted a proposal of the block.
func (t *Tracker) hasSupport(blockHash protocol.Hash) bool {
	for proposed := range t.config.Proposals.Proposals {
		if t.current.Validators().ExceedsOneThird(t.state.SumPrevotePower(proposed.Vote.Round, blockHash)) {
			return true
		}
	}
	return false
}

// FindUndisputedSubset returns the payload of the latest disputed proposal of an
// earlier round, without every transaction that any validator named.
func (t *Tracker) FindUndisputedSubset() (dissemination.Payload, bool) {
	for _, proposed := range slices.Backward(slices.Collect(t.config.Proposals.Proposals)) {
		named := t.collectNamedIndexes(proposed.Vote.BlockHash)
		if len(named) == 0 || proposed.Payload == nil || proposed.Vote.Round >= t.state.Round() {
			continue
		}
		// A subset of a block that the rules forbid may be forbidden too.
		block, _ := t.config.Blocks.FindCandidate(proposed.Vote.BlockHash)
		if block.Executed == nil {
			continue
		}
		t.addAffectedFailures(&named, block.Executed)
		return proposed.Payload.ExcludeTransactions(func(index int, _ *protocol.Transaction) bool { return named.Contains(index) }), true
	}
	return dissemination.Payload{}, false
}

// addAffectedFailures adds to removed each failed transaction that follows a removed one on a chain of
// shared keys. It may succeed in the subset, on a path whose results the two sides have not compared.
func (t *Tracker) addAffectedFailures(removed *wire.Bitmap, executed *chain.Executed) {
	isAffected := map[protocol.Hash]bool{}
	var keys []protocol.Hash
	for index, transaction := range executed.Transactions {
		keys = t.config.Registry.AppendKeys(keys[:0], t.parent.System, transaction)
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

func (t *Tracker) collectNamedIndexes(blockHash protocol.Hash) wire.Bitmap {
	var named wire.Bitmap
	for validatorIndex := range t.disputes {
		if dispute := t.findDispute(validatorIndex, blockHash); dispute != nil {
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

// UpdateExclusions extends an exclusion beyond the height if more than one third
// of power named the transaction and more than one third prevoted its block. Only
// then do correct validators disagree: all of them dispute whatever results a
// faulty proposer falsifies, which must not let it censor those transactions.
// No proposer can falsify a violation of conservation, which needs no prevotes.
func (t *Tracker) UpdateExclusions(now time.Duration) (effects effect.List) {
	maps.DeleteFunc(t.excludedUntil, func(_ protocol.TransactionID, retryAt time.Duration) bool { return retryAt <= now })
	for block := range t.config.Blocks.Candidates {
		if !t.hasDisputes(block.Hash) {
			continue
		}
		effects.Add(t.UpdateReport(block)...)
		if !t.hasSupport(block.Hash) && !block.ViolatesConservation() {
			continue
		}
		var ids []protocol.TransactionID
		for index, power := range t.sumDisputePower(block) {
			if id := block.Block.Transactions[index].ID(); !t.isExcluded(id) && t.current.Validators().ExceedsOneThird(power) {
				t.excludedUntil[id] = now + disputeRetryDelay
				ids = append(ids, id)
			}
		}
		if len(ids) > 0 {
			t.config.Logger.Warn("excluding disputed transactions", "height", t.current.Height(), "count", len(ids), "first", ids[0])
			effects.Add(Excluded{IDs: ids})
		}
	}
	return effects
}

// HasExclusions reports whether proposers currently leave out a disputed transaction.
func (t *Tracker) HasExclusions() bool { return len(t.excludedUntil) > 0 }

func (t *Tracker) isExcluded(id protocol.TransactionID) bool {
	_, exists := t.excludedUntil[id]
	return exists
}

// ApplyExclusions returns payload without the transactions that proposers exclude for now.
func (t *Tracker) ApplyExclusions(payload dissemination.Payload) dissemination.Payload {
	return payload.ExcludeTransactions(func(_ int, transaction *protocol.Transaction) bool { return t.isExcluded(transaction.ID()) })
}

// sumDisputePower returns, for each transaction of block, the power that named it as a cause.
func (t *Tracker) sumDisputePower(block execution.Candidate) []uint64 {
	power := make([]uint64, len(block.Block.Transactions))
	for validatorIndex := range t.disputes {
		if dispute := t.findDispute(validatorIndex, block.Hash); dispute != nil {
			for index := range dispute.Causes.All {
				if index < len(power) {
					power[index] += t.current.Validators().At(validatorIndex).Power
				}
			}
		}
	}
	return power
}
