package transport

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/protocol"
)

// failureLogInterval limits repeated warnings about one peer, or about refused connections.
const failureLogInterval = time.Minute

var errPeerRemoved = errors.New("peer is no longer admitted")

// Peer is a node that is admitted.
type Peer struct {
	PublicKey protocol.PublicKey
	// Address is host:port, or empty for a peer that only connects inbound.
	Address string
	// IsRemote means that Address must not resolve to a host that netaddress.IsLocal reports.
	IsRemote bool
	// MayRefuse means that the peer need not admit this node, so its refusal is no fault.
	MayRefuse bool
	// IsValidator means that a standby parks its session with the peer.
	IsValidator bool
}

// peerState exists for each admitted key. Transport.mutex guards its mutable fields.
type peerState struct {
	ctx    context.Context // canceled when the peer is removed
	cancel context.CancelCauseFunc
	key    protocol.PublicKey
	// Separate limits keep failed dials from hiding a refusal.
	unreachableLog, refusalLog rate.Sometimes
	isOfferRunning             atomic.Bool

	address     string
	isRemote    bool
	isValidator bool
	mayRefuse   bool
	// partnerAddresses are those that the peer's nodes have named for each other. nodeRotation alternates them with address.
	partnerAddresses       []string
	isPartnerRemote        bool
	rotation, nodeRotation addressRotation
	candidates             []*candidate // oldest first
	dialDelayTicks         int64
	hasDialed              bool // since the latest session was installed
	dialedAt               timestamp
	// isStopped means that the host refused or closed the last dial before the peer was
	// authenticated or, in a large network, closed the last session.
	isStopped bool
	// inboundSource is where the peer last authenticated from. Until it has, dialedSource is the best estimate.
	inboundSource, dialedSource netip.Prefix
}

func newPeerState(ctx context.Context, key protocol.PublicKey) *peerState {
	p := &peerState{key: key}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	p.unreachableLog.Interval, p.refusalLog.Interval = failureLogInterval, failureLogInterval
	return p
}

// SetPeers replaces the set of admitted peers. It disconnects those that are no
// longer listed and dials the new ones. It ignores the local key. If a key is
// listed more than once, its last non-empty address applies. No connection is
// accepted before the first call.
func (t *Transport) SetPeers(peers []Peer) {
	listed := make(map[protocol.PublicKey]Peer, len(peers))
	for _, peer := range peers {
		if peer.Address != "" || listed[peer.PublicKey].Address == "" {
			listed[peer.PublicKey] = peer
		}
	}
	if delete(listed, t.publicKey); t.partnerAddress != "" {
		listed[t.publicKey] = Peer{PublicKey: t.publicKey, Address: t.partnerAddress}
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return
	}
	for key, p := range t.peers {
		if _, isListed := listed[key]; !isListed {
			p.cancel(errPeerRemoved)
			delete(t.peers, key)
		}
	}
	dialedPeerCount := 0
	for key, peer := range listed {
		if t.peers[key] == nil {
			t.peers[key] = newPeerState(t.ctx, key)
		}
		p := t.peers[key]
		p.address, p.isRemote, p.isValidator, p.mayRefuse = peer.Address, peer.IsRemote, peer.IsValidator, peer.MayRefuse
		if peer.Address != "" && key != t.publicKey {
			dialedPeerCount++
		}
	}
	for _, s := range t.listSessionsLocked() {
		t.applyRole(s)
	}
	t.timeScale = computeTimeScale(dialedPeerCount)
	t.acceptOnce.Do(func() { t.goroutines.Go(t.acceptConnections) })
	t.startDueDials()
}

// addCandidate evicts the second oldest candidate of the same direction if there
// are too many. The oldest keeps its full timeout, which a slow peer needs; the
// newest ones find a path that has just been restored.
func (p *peerState) addCandidate(added *candidate) {
	p.candidates = append(p.candidates, added)
	sameDirection := slices.DeleteFunc(slices.Clone(p.candidates), func(c *candidate) bool { return c.isOutbound != added.isOutbound })
	if len(sameDirection) > maxCandidateCount {
		sameDirection[1].cancel(errSuperseded)
		p.removeCandidate(sameDirection[1])
	}
}

func (p *peerState) removeCandidate(removed *candidate) {
	p.candidates = slices.DeleteFunc(p.candidates, func(c *candidate) bool { return c == removed })
}
