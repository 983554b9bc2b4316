package node

import (
	"fmt"
	"log/slog"
	"net"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/discovery"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/history"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// peerHandler is called on the event loop.
type peerHandler interface {
	HandleMessage(from protocol.PublicKey, message wire.Message)
	HandlePeerChange(peer protocol.PublicKey, isConnected bool)
	HandleDuplicateKey(reportedBy protocol.PublicKey)
}

// network connects the replica and the peer directory to the transport.
type network struct {
	home       string
	release    int
	needsHints bool
	hasBBR     bool
	settings   config.Peer
	addresses  map[protocol.PublicKey]string
	logger     *slog.Logger
	loop       *eventLoop
	transport  *transport.Transport
	// role is the one with which the transport starts.
	role    transport.Role
	replica peerHandler
	// snapshots and the next two are called on a connection's goroutine.
	snapshots *snapshot.Server
	fetcher   *snapshot.Fetcher
	retainer  *history.Retainer
	directory *discovery.Directory
}

func newNetwork(options Options, document *genesis.Document, loop *eventLoop) *network {
	n := &network{home: options.Home, release: options.Release, needsHints: sigverify.NeedsHints(), settings: options.Config.Peer, addresses: map[protocol.PublicKey]string{}, logger: options.Logger, loop: loop}
	for _, validator := range document.Validators {
		n.addresses[validator.PublicKey] = validator.PeerAddress
	}
	return n
}

func (n *network) start(key votingkey.Key, target peerHandler, system *rules.System, origin protocol.Checkpoint, log *blocklog.Log) error {
	n.replica = target
	n.directory = discovery.New(discovery.Config{
		Key: key, Genesis: system.Genesis, Settings: n.settings, GenesisAddresses: n.addresses, GenesisCheckpoint: origin, Log: log,
		FS: vfs.OS, Path: config.PeerAddressesPath(n.home), Network: n, Logger: n.logger, IsStandby: n.role == transport.RoleStandby,
	})
	if err := n.requireCongestionControl(transport.CheckCongestionControl(), log.Height(), n.directory.IsNetworkLocal()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	settings := transport.Config{
		Key: key, Genesis: system.Genesis, Capabilities: wire.GetOfferedCapabilities(n.release, n.needsHints), Listener: listener, Logger: n.logger, Handler: n,
		Transitions: n.directory, Role: n.role, PartnerAddress: n.settings.PartnerAddress,
	}
	if client, isRemote := key.(*remotesigner.Client); isRemote {
		delegate := remotesigner.NewDelegate(client, config.DelegationPath(n.home))
		settings.FindDelegatedCertificate = delegate.FindCertificate
		n.loop.workers.Go(func() { delegate.Run(n.loop.lifetime) })
	}
	if n.transport, err = transport.New(settings); err != nil {
		return err
	}
	n.updatePeers(system)
	n.loop.workers.Go(func() { n.directory.Run(n.loop.lifetime) })
	n.loop.workers.Go(func() { n.retainer.Run(n.loop.lifetime) })
	n.loop.workers.Go(n.watchConfiguredNodes)
	return nil
}

// updatePeers admits the committed validators.
func (n *network) updatePeers(system *rules.System) {
	n.directory.SetValidators(system.Validators, system.NextValidators)
}

// watchConfiguredNodes applies changes of peer.nodes, so that admitting a follower needs no restart.
func (n *network) watchConfiguredNodes() {
	applied := n.settings.Nodes
	config.Watch(n.loop.lifetime, n.home, func(settings *config.Config, err error) {
		if err != nil {
			n.logger.Error("keeping the previous peer.nodes; the node would not start with this configuration", "error", err)
		} else if !slices.Equal(settings.Peer.Nodes, applied) {
			applied = settings.Peer.Nodes
			n.directory.SetConfiguredNodes(applied)
			n.logger.Info("reloaded peer.nodes", "node_count", len(applied))
		}
	})
}

func (n *network) SetPeers(peers []transport.Peer) { n.transport.SetPeers(peers) }

func (n *network) Send(message wire.Message, recipients ...protocol.PublicKey) {
	kind := message.Kind()
	// Other validators cause packets, which must not displace this node's own votes and shards.
	_, isPacket := message.(wire.TunnelPacket)
	queued := transport.Message{Lane: kind.Lane(), Kind: uint8(kind), Payload: codec.Encode(message), Priority: wire.GetPriority(message), IsExpendable: isPacket}
	if subject, found := wire.FindSubject(message); found {
		queued.Label = subject
	}
	for _, recipient := range wire.SelectRecipients(kind, recipients, n) {
		n.transport.SendMessage(recipient, queued)
	}
}

func (n *network) CancelSends(isObsolete func(recipient protocol.PublicKey, subject wire.Subject) bool) {
	if n.transport != nil {
		n.transport.CancelMessages(func(to protocol.PublicKey, label any) bool { return isObsolete(to, label.(wire.Subject)) })
	}
}

func (n *network) GetUplinkRate() int {
	if n.transport == nil {
		return sendqueue.Unlimited
	}
	return n.transport.GetUplinkRate()
}

func (n *network) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	// The replica creates its first height before the transport starts.
	if n.transport == nil {
		return transport.PeerInfo{}, false
	}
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
	if n.directory.HandleMessage(from, message) {
		return
	}
	switch message := message.(type) {
	case wire.SnapshotMessage:
		n.fetcher.HandleMessage(from, message)
		n.snapshots.HandleMessage(from, message)
		return
	case wire.ArchiveMessage:
		n.retainer.HandleMessage(from, message)
		return
	}
	queues := [transport.LaneCount]chan func(){transport.LaneConsensus: n.loop.urgent, transport.LaneSync: n.loop.sync, transport.LaneBulk: n.loop.bulk}
	n.loop.post(queues[lane], func() { n.replica.HandleMessage(from, message) })
}

func (n *network) HandlePeerChange(peer protocol.PublicKey, isConnected bool) {
	n.directory.HandlePeerChange(peer, isConnected)
	n.fetcher.HandlePeerChange(peer, isConnected)
	n.retainer.HandlePeerChange(peer, isConnected)
	n.loop.post(n.loop.urgent, func() { n.replica.HandlePeerChange(peer, isConnected) })
}

func (n *network) HandleDuplicateKey(reportedBy protocol.PublicKey) {
	n.loop.post(n.loop.urgent, func() { n.replica.HandleDuplicateKey(reportedBy) })
}

// PaceClients makes the connections of listener share a paced uplink with the peers.
func (n *Node) PaceClients(listener net.Listener) net.Listener {
	return n.network.transport.PaceClients(listener)
}

// PaceClients returns listener, because a node that synchronizes sends its clients no receipts.
func (*Synchronizer) PaceClients(listener net.Listener) net.Listener { return listener }
