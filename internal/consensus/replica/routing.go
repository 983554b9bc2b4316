package replica

import (
	"nerova.example/ledger/internal/consensus/routing"
	"nerova.example/ledger/internal/network/effect"
)

// performRouting carries out the effects of the router, whose own messages travel only on sessions.
func (r *Replica) performRouting(effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			r.environment.Send(e.Message, e.Recipients...)
		case routing.ConnectionChanged:
			r.handleConnection(e.Key, e.IsConnected)
		case routing.Delivered:
			r.dispatchMessage(e.From, e.Message)
		case routing.Rerouted:
			r.perform(r.table.SendStatus(e.Key))
			r.perform(r.prober.HandleConnection(e.Key))
			r.resendVotes(e.Key)
			r.perform(r.plane.HandleLoss(r.now(), r.table.RegisterPeer(e.Key)))
		default:
			r.perform(effect.List{e})
		}
	}
}
