package readiness

import (
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxVoteAge is the number of heights for which a vote shows that its sender is live. It exceeds one
// because a healthy validator casts no vote for a block that commits before it has saved that block.
const maxVoteAge = 3

// IsReady reports whether the validator is connected, and its running process
// supports the exact rules that the child of parent may confirm. Committed
// signals do not show that, because they may predate a rollback.
func IsReady(parent *chain.Head, validator *peers.Peer) bool {
	due, isDue := parent.System.FindDueUpgrade(parent.Header.Height + 1)
	return isDue && validator.IsConnected() && slices.Contains(validator.Status().Versions, due)
}

func meetsThreshold(parent *chain.Head, set *peers.View, isIncluded func(*peers.Peer) bool) bool {
	power := set.SumPower(func(index int) bool { return isIncluded(set.At(index)) })
	return parent.System.Parameters.MeetsReadinessThreshold(power, set.Validators().TotalPower())
}

// AcceptsConfirmation reports whether this node may prevote a child of parent that
// confirms the due upgrade: it is ready itself, and so is the threshold of each of
// sets. Those are the sets of that height and of the following ones.
func AcceptsConfirmation(parent *chain.Head, sets ...*peers.View) bool {
	return IsReady(parent, sets[0].Self()) && !slices.ContainsFunc(sets, func(set *peers.View) bool {
		return !meetsThreshold(parent, set, func(validator *peers.Peer) bool { return IsReady(parent, validator) })
	})
}

func newLivenessTest(parent *chain.Head, current *peers.View) (isLiveAndReady func(*peers.Peer) bool) {
	return func(validator *peers.Peer) bool {
		index, isCurrent := current.FindIndex(validator)
		return IsReady(parent, validator) && (!isCurrent || current.IsVotingWithin(index, maxVoteAge))
	}
}

// ChooseNextVersion confirms a due upgrade only while the threshold of both the
// current and the next set is ready. It also requires current validators to be
// voting, so that a voter's AcceptsConfirmation holds although its view differs slightly.
// After a failed round it does not confirm, and the height commits under unchanged rules.
func ChooseNextVersion(parent *chain.Head, current, next *peers.View, round uint32) protocol.Version {
	isLiveAndReady := newLivenessTest(parent, current)
	if round > 0 || !IsReady(parent, current.Self()) || !meetsThreshold(parent, current, isLiveAndReady) || !meetsThreshold(parent, next, isLiveAndReady) {
		return parent.System.Version
	}
	due, _ := parent.System.FindDueUpgrade(current.Height())
	return due.Version
}

// IsUnsupportedConfirmation reports whether block, which may be nil, confirms rules that self does not run. A release
// that has since been rolled back may have recorded a prevote for it, which must not help to activate them now.
func IsUnsupportedConfirmation(parent *chain.Head, self *peers.Peer, block *protocol.Block) bool {
	return block != nil && block.Header.NextVersion != block.Header.Version && !IsReady(parent, self)
}
