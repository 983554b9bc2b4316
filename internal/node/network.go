package node

import (
	"fmt"
	"log/slog"
	"net"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/genesis"
	"nerova.example/ledger/internal/replica"
	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/internal/transport"
	"nerova.example/ledger/internal/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// network connects the replica to the transport.
type network struct {
	settings  config.Peer
	addresses map[protocol.PublicKey]string
	logger    *slog.Logger
	loop      *eventLoop
	transport *transport.Transport
	replica   *replica.Replica
	// admitted holds the previous, current and next validator set. The previous
	// one stays connected so that a removed validator learns of its removal.
	admitted [3]*protocol.ValidatorSet
}

func newNetwork(options Options, document *genesis.Document, loop *eventLoop) *network {
	n := &network{settings: options.Config.Peer, addresses: map[protocol.PublicKey]string{}, logger: options.Logger, loop: loop}
	for _, validator := range document.Validators {
		n.addresses[validator.PublicKey] = validator.PeerAddress
	}
	return n
}

func (n *network) start(key *protocol.PrivateKey, target *replica.Replica, system *rules.System) error {
	listener, err := net.Listen("tcp", n.settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	n.replica = target
	n.transport, err = transport.New(transport.Config{Key: key, Genesis: system.Genesis, Listener: listener, Logger: n.logger, Handler: n})
	if err != nil {
		return err
	}
	n.admitted[0], n.admitted[1] = system.Validators, system.Validators
	n.updatePeers(system)
	return nil
}

// updatePeers admits the committed validators and the configured nodes.
func (n *network) updatePeers(system *rules.System) {
	if n.admitted[1] == system.Validators && n.admitted[2] == system.NextValidators {
		return
	}
	if n.admitted[1].Hash() != system.Validators.Hash() {
		n.admitted[0] = n.admitted[1]
	}
	n.admitted[1], n.admitted[2] = system.Validators, system.NextValidators
	var peers []transport.Peer
	for _, set := range n.admitted {
		for _, validator := range set.Validators() {
			peers = append(peers, transport.Peer{PublicKey: validator.PublicKey, Address: n.addresses[validator.PublicKey]})
		}
	}
	for _, configured := range n.settings.Nodes {
		peers = append(peers, transport.Peer{PublicKey: configured.PublicKey, Address: configured.Address})
	}
	n.transport.SetPeers(peers)
}

func (n *network) Send(message wire.Message, recipients ...protocol.PublicKey) {
	kind, payload := message.Kind(), codec.Encode(message)
	for _, recipient := range recipients {
		n.transport.Send(recipient, kind.Lane(), uint8(kind), payload)
	}
}

func (n *network) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	return n.transport.GetPeerInfo(peer)
}

// HandleMessage decodes and hashes on the connection's goroutine, off the event loop.
func (n *network) HandleMessage(from protocol.PublicKey, lane transport.Lane, kind uint8, payload []byte) {
	if lane != wire.Kind(kind).Lane() {
		return
	}
	message, err := wire.Decode(wire.Kind(kind), payload)
	if err != nil {
		n.logger.Debug("ignored a peer message", "peer", from, "kind", kind, "error", err)
		return
	}
	queue := n.loop.bulk
	if lane == transport.LaneConsensus {
		queue = n.loop.urgent
	}
	n.loop.post(queue, func() { n.replica.HandleMessage(from, message) })
}

func (n *network) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	n.loop.post(n.loop.urgent, func() { n.replica.HandlePeerChange(peer, isConnected) })
}

func (n *network) HandleDuplicateKey(reportedBy protocol.PublicKey) {
	n.loop.post(n.loop.urgent, func() { n.replica.HandleDuplicateKey(reportedBy) })
}
