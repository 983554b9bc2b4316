package replica

import (
	"nerova.example/ledger/internal/consensus/restart"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// canSign reports whether signing at the current height is safe.
func (r *Replica) canSign() bool { return r.canSignAt(r.heightState) }

func (r *Replica) canSignAt(height *heightState) bool {
	return r.guard.CanSign(height.current) && !r.isStopped()
}

// canPropose also requires an available signer. Without one, votes wait in the queue, but another validator must propose.
// So must another after the fence, where an earlier process may have proposed early.
func (r *Replica) canPropose() bool {
	return r.canSign() && r.signing.GetUnavailableError() == nil && !r.guard.IsFirstRoundFenced(r.current.Height())
}

func (r *Replica) getVersion() protocol.Version { return r.head.System.Version }

func (r *Replica) advanceHandshake() {
	r.perform(r.guard.Advance(r.now(), r.next, r.table.ListConnectedKeys))
	r.prober.SetOwnHeight(r.guard.GetMaxCommittedHeight())
}

func (r *Replica) handleHello(sender protocol.PublicKey, hello wire.Hello) {
	// The log is ahead of the head if this release cannot replay its last blocks.
	r.confirmSigner(func() {
		r.perform(r.guard.HandleHello(sender, hello, max(r.head.Header.Height, r.config.Chain.Log().Height())))
	})
	r.perform(r.table.SendStatus(sender))
	r.perform(r.prober.HandleHello(r.table.RegisterPeer(sender), hello, r.getRemainingTime()))
}

func (r *Replica) setFence(height uint64) {
	r.signing.SetFence(height)
	r.advanceSigning()
	if height > 0 {
		r.logger.Warn("the signing record is missing or older than this key's votes; signing nothing up to the fence", "fence_height", height)
	}
}

func (r *Replica) finishHandshake(completed restart.Completed) {
	r.table.RecordProgress(r.now())
	r.pacemaker.RecordHandshake(r.now())
	r.logger.Info("completed the restart handshake", "height", r.head.Header.Height, "fence_height", completed.FenceHeight)
}
