package replica

import (
	"fmt"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/restart"
	"nerova.example/ledger/internal/network/effect"
)

// perform carries out the effects of a component in order.
func (r *Replica) perform(effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			r.environment.Send(e.Message, e.Recipients...)
		case effect.Wake:
			r.wakeAt(e.At)
		case effect.Halt:
			r.halt(e.Mode, e.Reason)
		case peers.RangeChanged:
			r.downloader.SetPeerRange(e.Peer.Key(), e.Peer.Status().EarliestHeight, e.Peer.Status().Height, e.Peer.RoundTrip())
		case peers.Arrived:
			if !r.isStopped() {
				r.sendOwnVotes(e.Peer.Key())
			}
		case restart.MarkStale:
			r.markRecordStale()
		case restart.SetFence:
			r.setFence(e.Height)
		case restart.Completed:
			r.finishHandshake(e)
		default:
			panic(fmt.Sprintf("replica: unknown effect %T", e))
		}
	}
}
