package replica

import (
	"fmt"

	"nerova.example/ledger/internal/consensus/restart"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// canSign reports whether signing at the current height is safe.
func (r *Replica) canSign() bool { return r.guard.CanSign(r.current) && !r.isStopped() }

func (r *Replica) advanceHandshake() {
	r.perform(r.guard.Advance(r.now(), r.next, r.table.ListConnectedKeys))
	r.prober.SetOwnHeight(r.guard.GetMaxCommittedHeight())
}

func (r *Replica) handleHello(sender protocol.PublicKey, hello wire.Hello) {
	// The log is ahead of the head if this release cannot replay its last blocks.
	r.perform(r.guard.HandleHello(sender, hello, max(r.head.Header.Height, r.config.Chain.Log().Height())))
	r.perform(r.table.SendStatus(sender))
	r.perform(r.prober.HandleHello(r.table.RegisterPeer(sender), hello, r.getRemainingTime()))
}

func (r *Replica) markRecordStale() {
	if err := r.config.Signer.MarkStale(); err != nil {
		r.fail(fmt.Errorf("mark the signing record as stale: %w", err))
	}
}

func (r *Replica) setFence(height uint64) {
	if err := r.config.Signer.SetFence(height); err != nil {
		r.fail(fmt.Errorf("record the fence at height %d: %w", height, err))
		return
	}
	if height > 0 {
		r.logger.Warn("the signing record is missing or older than this key's votes; signing nothing up to the fence", "fence_height", height)
	}
}

func (r *Replica) finishHandshake(completed restart.Completed) {
	r.table.RecordProgress(r.now())
	r.pacemaker.RecordHandshake(r.now())
	r.logger.Info("completed the restart handshake", "height", r.head.Header.Height, "fence_height", completed.FenceHeight)
}
