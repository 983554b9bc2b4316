package replica

import (
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

func (r *Replica) announceBuild(recipient protocol.PublicKey) {
	if build := release.GetBuild(); build != "" && r.table.RegisterPeer(recipient).Supports(wire.CapabilityBuild) {
		r.perform(effect.SendTo(wire.Build{Commit: build}, recipient))
	}
}

// recordSlip logs why head, the block of the current height, has postponed an upgrade, if it has.
func (r *Replica) recordSlip(head *chain.Head) {
	if slip := r.signaler.RecordCommit(r.head, head, r.current, r.next); slip != nil {
		r.logger.Warn("an activation has slipped", "version", slip.Version, "height", slip.Height, "cause", slip.Cause, "reason", slip.Reason)
	}
}
