package dissemination

import (
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// progress is the part of the consensus state at whose changes queued messages become obsolete.
type progress struct {
	height      uint64
	round       uint32
	certificate *protocol.VerifiedCertificate
}

// CancelObsolete cancels, once for each height, round and certificate, the unsent messages
// that their recipients no longer need. They would delay the next block and fail its round too.
func (a *Assembler) CancelObsolete() effect.List {
	reached := progress{height: a.store.current.view.Height(), round: a.state.Round(), certificate: a.state.LeadingCertificate()}
	if reached == a.canceledAt {
		return nil
	}
	a.canceledAt = reached
	return effect.List{effect.Cancel{IsObsolete: a.isObsolete}}
}

// isObsolete affects only speed: a validator that lacks a canceled message pulls the segment or downloads the block.
func (a *Assembler) isObsolete(recipient protocol.PublicKey, subject wire.Subject) bool {
	view := a.store.current.view
	index, isValidator := view.Validators().FindIndex(recipient)
	switch {
	case subject.Kind == wire.KindForward:
		return subject.Height != FollowerHeight && subject.Height < view.Height()
	case subject.Height+1 == view.Height():
		// The rest of the head's shards is less than the block that a late validator would download.
		return isValidator && view.HasVotedAtParent(index)
	case subject.Height != view.Height():
		return subject.Height < view.Height()
	case subject.Kind != wire.KindShard || !isValidator:
		return false
	}
	return !a.isShardNeeded(index, subject)
}

// isShardNeeded takes a shard of the current height.
func (a *Assembler) isShardNeeded(recipientIndex int, subject wire.Subject) bool {
	round := a.state.Round()
	if certificate := a.state.LeadingCertificate(); certificate != nil {
		prevoted, found := a.state.FindVote(recipientIndex, certificate.Ballot().Round, protocol.VotePrevote)
		return !found || prevoted != certificate.Ballot().BlockHash
	}
	// A proposer that gets another round proposes its earlier segments again.
	return subject.Round == round || a.proposers.IsAccepted(a.store.current.view, round, subject.ProposerIndex)
}
