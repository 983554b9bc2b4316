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
	reached := progress{height: a.view.Height(), round: a.state.Round(), certificate: a.state.LeadingCertificate()}
	if reached == a.canceledAt {
		return nil
	}
	a.canceledAt = reached
	return effect.List{effect.Cancel{IsObsolete: a.IsObsolete}}
}

// IsObsolete affects only speed: a validator that lacks a canceled message pulls its contents or downloads the block.
// The rules for the subjects of other heights are here, because their DataPlane may have been replaced.
func (a *Assembler) IsObsolete(recipient protocol.PublicKey, subject wire.Subject) bool {
	height := a.view.Height()
	switch {
	case subject.Kind == wire.KindForward:
		return subject.Height != FollowerHeight && subject.Height < height
	case subject.Height == height || (subject.Kind != wire.KindShard && subject.Kind != wire.KindBody):
		return a.plane.IsObsolete(recipient, subject)
	case subject.Height+1 == height:
		// The rest of the head's shards is less than the block that a late validator would download.
		index, isValidator := a.view.Validators().FindIndex(recipient)
		return isValidator && a.view.HasVotedAtParent(index)
	}
	return subject.Height < height
}
