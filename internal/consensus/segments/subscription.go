package segments

import (
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// maxShardLag is how many heights behind a relay a validator can be and still get its
// shards. Any other downloads the block, and the shards would only take its CPU time.
// A restarted validator replays about this many blocks while the shards of one arrive.
const maxShardLag = 8

// listShardRecipients returns the validators to which this node relays shard, in order.
func (r *Receiver) listShardRecipients(view *peers.View, shard *broadcast.Shard) []protocol.PublicKey {
	recipients, headHeight := make([]protocol.PublicKey, 0, view.Len()), view.Self().Status().Height
	for _, key := range view.OtherKeys() {
		index, _ := view.Validators().FindIndex(key)
		validator := view.At(index)
		// The height is unknown from the start of a session or a tunnel until its first status.
		status := validator.Status()
		isBehind := validator.Supports(wire.CapabilityArrival) && status.Versions != nil && status.Height+maxShardLag < headHeight
		if index != int(shard.Header.ProposerIndex) && !isBehind {
			recipients = append(recipients, key)
		}
	}
	if !r.store.link.isPaced() {
		return recipients
	}
	// In a common order, all shards would reach one downlink at once, and the last recipient would wait for whole bursts.
	start := len(recipients) * int(shard.Index) / len(shard.Header.Relays)
	recipients = slices.Concat(recipients[start:], recipients[:start])
	// The next proposer's link also carries the forwarded batches. If it votes late, others take it for dead and propose too.
	if nextProposer := r.config.Schedule.ChooseProposer(view.PredictNext(), 0); nextProposer != nil {
		if index := slices.Index(recipients, nextProposer.Key()); index > 0 {
			recipients[0], recipients[index] = recipients[index], recipients[0]
		}
	}
	return recipients
}

// AnnounceArrival follows BeginHeight. A validator that is near networkHeight but does
// not vote sends its status, from which alone the relays learn that it needs shards.
func (r *Receiver) AnnounceArrival(networkHeight uint64) effect.List {
	view := r.store.current.view
	headHeight := view.Height() - 1
	switch {
	case !view.IsValidator():
	case view.HasVotedAtParent(view.SelfIndex()):
		r.announcedHeight = max(headHeight, 1) - 1
	case r.announcedHeight+maxShardLag-1 <= headHeight && networkHeight < headHeight+maxShardLag:
		r.announcedHeight = headHeight
		return effect.SendTo(view.Self().Status(), view.OtherKeys()...)
	}
	return nil
}
