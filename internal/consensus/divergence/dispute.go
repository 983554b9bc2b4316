package divergence

import (
	"slices"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxDisputesPerValidator bounds the disputes kept per height. The oldest is dropped.
const maxDisputesPerValidator = 4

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
