package divergence

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/protocol"
)

// powerSplit divides the validators of the current height by their response to one block.
type powerSplit struct {
	validators *protocol.ValidatorSet
	// onlinePower includes the validators that have neither disputed nor prevoted the block yet.
	onlinePower, disputePower, supportPower uint64
	offlineValidators                       []*peers.Peer
}

func (t *Tracker) computePowerSplit(blockHash protocol.Hash) powerSplit {
	split := powerSplit{validators: t.current.Validators()}
	for index := range split.validators.Len() {
		power := split.validators.At(index).Power
		switch {
		case t.findDispute(index, blockHash) != nil:
			split.disputePower += power
		case t.hasPrevoted(index, blockHash):
			split.supportPower += power
		case !t.current.CanVote(index):
			split.offlineValidators = append(split.offlineValidators, t.current.At(index))
			continue
		}
		split.onlinePower += power
	}
	return split
}

func (t *Tracker) hasPrevoted(validatorIndex int, blockHash protocol.Hash) bool {
	for proposed := range t.config.Proposals.Proposals {
		if prevoted, found := t.state.FindVote(validatorIndex, proposed.Vote.Round, protocol.VotePrevote); found && prevoted == blockHash {
			return true
		}
	}
	return false
}

// isNeeded reports whether a side with power exceeds one third, or the online validators are a quorum only with it.
func (s powerSplit) isNeeded(power uint64) bool {
	return s.validators.ExceedsOneThird(power) || s.validators.IsQuorum(s.onlinePower) && !s.validators.IsQuorum(s.onlinePower-power)
}
