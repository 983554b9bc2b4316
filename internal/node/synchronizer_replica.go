package node

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// absentReplica replaces the replica. It only serves committed blocks, which the archives
// need before a full node can prune. It belongs to the event loop.
type absentReplica struct {
	network        *network
	log            *blocklog.Log
	server         *catchup.Server
	connected      map[protocol.PublicKey]bool
	isLogAnnounced bool
}

func newAbsentReplica(network *network, log *blocklog.Log) *absentReplica {
	return &absentReplica{network: network, log: log, server: catchup.NewServer(log, network.logger), connected: map[protocol.PublicKey]bool{}}
}

// announceLog makes peers request blocks from now on.
func (r *absentReplica) announceLog() {
	r.isLogAnnounced = true
	r.sendStatus(slices.Collect(maps.Keys(r.connected))...)
}

// sendStatus lists no version and no height to propose, so no peer counts this node as ready or current.
func (r *absentReplica) sendStatus(recipients ...protocol.PublicKey) {
	if r.isLogAnnounced {
		r.network.Send(wire.Status{Height: r.log.Height(), EarliestHeight: r.log.EarliestHeight(), Release: uint16(r.network.release)}, recipients...)
	}
}

func (r *absentReplica) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	if delete(r.connected, peer); isConnected {
		r.connected[peer] = true
		r.sendStatus(peer)
	}
}

func (r *absentReplica) HandleMessage(from protocol.PublicKey, message wire.Message) {
	if request, isRequest := message.(wire.BlockRequest); isRequest {
		r.perform(r.server.ServeBlock(r.network.loop.Now(), from, request))
	}
}

func (*absentReplica) HandleDuplicateKey(protocol.PublicKey) {}

func (r *absentReplica) advance() { r.perform(r.server.Advance(r.network.loop.Now(), false)) }

func (r *absentReplica) perform(effects effect.List) {
	loop := r.network.loop
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			r.network.Send(e.Message, e.Recipients...)
		case effect.Wake:
			loop.SetTimer(e.At)
		case effect.Run:
			loop.RunAsync(e, func(error) { // A catchup.Server logs the errors of its reads.
				r.perform(e.Done(loop.Now()))
				r.advance()
			})
		case catchup.RangeMissed:
			r.sendStatus(e.Requester)
		}
	}
}
