package divergence

import (
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// disputeRetryDelay is how long proposers exclude a disputed transaction
// before they try it again, in case the defective release is gone.
const disputeRetryDelay = 30 * time.Second

// Excluded reports transactions on which correct validators disagree. Proposers exclude them for disputeRetryDelay.
type Excluded struct{ IDs []protocol.TransactionID }

// exclusion keeps a transaction out of this node's proposals until retryAt, or until one of offlineValidators returns.
type exclusion struct {
	retryAt time.Duration
	// offlineValidators is empty unless the quorum needs a side of the dispute only in their absence.
	offlineValidators []*peers.Peer
	isReported        bool
}

// UpdateExclusions excludes a transaction beyond the height if no quorum is online without the validators
// that named it, nor without those that prevoted its block. Faulty validators can then censor it only
// while they could stop every block. The prevotes are required because all correct validators dispute
// whatever results a faulty proposer falsifies. No proposer can falsify a violation of conservation.
func (t *Tracker) UpdateExclusions(now time.Duration) (effects effect.List) {
	maps.DeleteFunc(t.exclusions, func(_ protocol.TransactionID, e exclusion) bool {
		return e.retryAt <= now || slices.ContainsFunc(e.offlineValidators, t.hasReturned)
	})
	for block := range t.config.Blocks.Candidates {
		if t.hasDisputes(block.Hash) {
			effects.Add(t.UpdateReport(block)...)
		}
		if ids := t.addExclusions(block, now+disputeRetryDelay); len(ids) > 0 {
			t.config.Logger.Warn("excluding disputed transactions", "height", t.current.Height(), "count", len(ids), "first", ids[0])
			effects.Add(Excluded{IDs: ids})
		}
	}
	return effects
}

// addExclusions returns those of the newly excluded transactions for which each side has
// more than one third of power, and so a correct validator. Only they are reported to clients.
func (t *Tracker) addExclusions(block execution.Candidate, retryAt time.Duration) (ids []protocol.TransactionID) {
	split := t.computePowerSplit(block.Hash)
	supportPower := split.supportPower
	if block.ViolatesConservation() {
		supportPower = split.onlinePower
	}
	if !split.isNeeded(min(split.disputePower, supportPower)) {
		return nil
	}
	for index, power := range t.sumDisputePower(block) {
		id := block.Block.Transactions[index].ID()
		existing, isExcluded := t.exclusions[id]
		if split.validators.ExceedsOneThird(min(power, supportPower)) && !existing.isReported {
			t.exclusions[id], ids = exclusion{retryAt: retryAt, isReported: true}, append(ids, id)
		} else if split.isNeeded(power) && !isExcluded {
			t.exclusions[id] = exclusion{retryAt: retryAt, offlineValidators: split.offlineValidators}
		}
	}
	return ids
}

// hasReturned also holds for a validator that has left the set, because the quorum no longer lacks its power.
func (t *Tracker) hasReturned(validator *peers.Peer) bool {
	index, isValidator := t.current.FindIndex(validator)
	return !isValidator || t.current.CanVote(index)
}

// HasExclusions reports whether proposers currently leave out a disputed transaction.
func (t *Tracker) HasExclusions() bool { return len(t.exclusions) > 0 }

func (t *Tracker) isExcluded(id protocol.TransactionID) bool {
	_, exists := t.exclusions[id]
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
