package node

import (
	"context"
	"errors"
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/consensus/standby"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// partnerCheckInterval is how long a node without a replica waits for a request of the active node.
const partnerCheckInterval = 2 * time.Second

// core receives the events of the loop. It is a replica or, with a remote signer, a supervisor of replicas.
type core interface {
	peerHandler
	Advance()
	Drain()
	ReportStatus(done func(nodeinfo.Status))
}

func (n *Node) openCore(settings replica.Config) (core, error) {
	host, hasPartner := environment{n.loop, n.network, n.storage.signer}, n.network.settings.PartnerAddress != ""
	if n.storage.remoteSigner != nil {
		n.network.role = transport.RoleStandby
		return standby.NewSupervisor(standby.Config{Replica: settings, HasPartner: hasPartner, IsFirst: n.network.settings.AdvertisedAddress < n.network.settings.PartnerAddress}, pairHost{host}, observer{n})
	}
	if hasPartner {
		return nil, errors.New("peer.partner_address is set, but this node has no remote signer; see docs/runbooks/upgrade.md")
	}
	return replica.New(settings, host, observer{n})
}

// pairHost implements standby.Host.
type pairHost struct{ environment }

func (h pairHost) SetRole(role transport.Role) { h.setRole(role) }

func (h pairHost) ListParkedPeers() []protocol.PublicKey { return h.transport.ListParkedPeers() }

func (pairHost) NewReplica(settings replica.Config, environment replica.Environment, observer replica.Observer) (*replica.Replica, error) {
	return replica.New(settings, environment, observer)
}

func (n *network) setRole(role transport.Role) {
	n.transport.SetRole(role)
	n.directory.SetStandby(role == transport.RoleStandby)
}

// Promote returns once this node is the active node of its signer, and votes.
func (n *Node) Promote(ctx context.Context) error {
	supervisor, isSupervised := n.replica.(*standby.Supervisor)
	if !isSupervised {
		return errors.New("the node has an embedded signer, so it is no standby; see docs/runbooks/upgrade.md")
	}
	result := make(chan error, 1)
	n.loop.post(n.loop.urgent, func() { supervisor.Promote(func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-n.loop.lifetime.Done():
		return errors.New("the node has stopped")
	}
}

// watchPartner lets a node without a replica load from its partner while that is active, and otherwise from the validators.
func (n *network) watchPartner(service signer.Service) {
	var previous signer.Sharing
	role := transport.RoleStandby
	checkHolder := func() {
		reply, err := service.Execute(signer.Request{})
		if err != nil {
			return
		}
		current, next := reply.State.Sharing, transport.RoleStandby
		if current.Holder == previous.Holder && current.GetHolderRequestCount() == previous.GetHolderRequestCount() && previous.Nonce != 0 {
			next = transport.RoleSole
		}
		if previous = current; next != role {
			role = next
			n.setRole(role)
		}
	}
	checkHolder()
	periodic.RunTask(n.loop.lifetime, partnerCheckInterval, checkHolder)
}

// describePair counts a node without a replica as a standby, because its partner takes over.
func (s *Synchronizer) describePair() *nodeinfo.Pair {
	if s.options.Config.Peer.PartnerAddress == "" {
		return nil
	}
	return &nodeinfo.Pair{Partner: nodeinfo.Partner{State: nodeinfo.PartnerUnknown}}
}
