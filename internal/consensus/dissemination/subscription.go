package dissemination

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// maxShardLag is how many heights behind a relay a validator can be and still get its
// shards. Any other downloads the block, and the shards would only take its CPU time.
// A restarted validator replays about this many blocks while the shards of one arrive.
const maxShardLag = 8

// listShardRecipients returns the validators to which this node relays a shard of the proposer.
func listShardRecipients(view *peers.View, proposerIndex uint16) []protocol.PublicKey {
	recipients, headHeight := make([]protocol.PublicKey, 0, view.Len()), view.Self().Status().Height
	for _, key := range view.OtherKeys() {
		index, _ := view.Validators().FindIndex(key)
		validator := view.At(index)
		// The height is unknown from the start of a session or a tunnel until its first status.
		status := validator.Status()
		isBehind := validator.Supports(wire.CapabilityArrival) && status.Versions != nil && status.Height+maxShardLag < headHeight
		if index != int(proposerIndex) && !isBehind {
			recipients = append(recipients, key)
		}
	}
	return recipients
}

// AnnounceArrival follows BeginHeight. A validator that is near networkHeight but does
// not vote sends its status, from which alone the relays learn that it needs shards.
func (a *Assembler) AnnounceArrival(networkHeight uint64) effect.List {
	view := a.store.current.view
	headHeight := view.Height() - 1
	switch {
	case !view.IsValidator():
	case view.HasVotedAtParent(view.SelfIndex()):
		a.announcedHeight = max(headHeight, 1) - 1
	case a.announcedHeight+maxShardLag-1 <= headHeight && networkHeight < headHeight+maxShardLag:
		a.announcedHeight = headHeight
		return effect.SendTo(view.Self().Status(), view.OtherKeys()...)
	}
	return nil
}
