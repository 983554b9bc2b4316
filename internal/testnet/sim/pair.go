package sim

import (
	"slices"
	"strconv"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/consensus/standby"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// signerTimeout equals that of the node's client, and parkedTimeout the time in which the transport finds a session stalled.
	signerTimeout = time.Second
	parkedTimeout = 2500 * time.Millisecond
)

// core is the part of a node that receives the events: a replica, or a supervisor of replicas.
type core interface {
	Advance()
	Drain()
	HandleMessage(from protocol.PublicKey, message wire.Message)
	HandlePeerChange(key protocol.PublicKey, isConnected bool)
	HandleDuplicateKey(reportedBy protocol.PublicKey)
}

// pair is a validator with two hosts, and a signer on a third machine.
type pair struct {
	hosts [2]*host
	disk  *memfs.FS
	// service is nil until stoppedUntil.
	service      *signer.Shared
	stoppedUntil time.Duration
	// signedHeight is the highest height of any released signature. An early ballot counts for the height before.
	signedHeight uint64
}

// pairMember is the state of a process whose host belongs to a pair, or whose peers do.
type pairMember struct {
	supervisor *standby.Supervisor
	isStandby  bool
	// parkedLinks is indexed by host. Only a standby has any.
	parkedLinks []*link
	// helloBounds holds the pair's signedHeight at the arrival of each Hello, by its nonce.
	helloBounds map[uint64]uint64
}

// addStandby moves the key of primary to a signer, and returns the second host of that signer.
func (s *simulation) addStandby(primary *host) *host {
	added := s.addHost(primary.keyIndex)
	added.region, added.build = primary.region, primary.build
	shared := &pair{hosts: [2]*host{primary, added}, disk: memfs.New()}
	requireNoError(signer.CreateRecord(shared.disk, config.SignerDirectory(homeDirectory), primary.key.PublicKey()))
	primary.pair, added.pair = shared, shared
	return added
}

func (s *simulation) getSignerService(shared *pair) *signer.Shared {
	if shared.service == nil && s.now >= shared.stoppedUntil {
		shared.openService(s, s.getStream("signer_nonce", shared.hosts[0].index).Uint64())
	}
	return shared.service
}

func (shared *pair) openService(s *simulation, nonce uint64) {
	opened, err := signer.Open(shared.disk, config.SignerDirectory(homeDirectory), config.Default().SigningMarkPath(homeDirectory), shared.hosts[0].key, s.ledger.system.Genesis)
	requireNoError(err)
	shared.service = signer.NewShared(opened, nonce)
}

func (p *process) openSupervisor(settings replica.Config) (err error) {
	p.isStandby, p.parkedLinks, p.helloBounds = true, make([]*link, len(p.simulation.hosts)), map[uint64]uint64{}
	p.supervisor, err = standby.NewSupervisor(standby.Config{Replica: settings, HasPartner: true}, p, p)
	p.core = p.supervisor
	return err
}

// NewReplica implements standby.Host.
func (p *process) NewReplica(settings replica.Config, environment replica.Environment, observer replica.Observer) (_ *replica.Replica, err error) {
	p.replica, err = replica.New(settings, environment, observer)
	p.allowedAccessCount = p.host.disk.AccessCount()
	return p.replica, err
}

// callSharedSigner may execute a request after its sender has timed out, has sent later ones or has ended.
func (p *process) callSharedSigner(request signer.Request, done func(signer.Reply, error)) {
	s, isAnswered := p.simulation, false
	answer := func(reply signer.Reply, err error) {
		if !isAnswered {
			isAnswered = true
			done(reply, err)
		}
	}
	p.scheduleEvent(signerTimeout, func() { answer(signer.Reply{}, signer.ErrUnavailable) })
	isLost := func() bool { return s.now < p.host.signerUnavailableUntil }
	if isLost() && p.getStream("signer").drawBool(p.host.signerRequestLossPercent) {
		return
	}
	request.Sender.Node = strconv.Itoa(p.host.index)
	s.scheduleAfter(p.drawSignerLatency(), func() {
		reply, err := signer.Reply{}, signer.ErrUnavailable
		if service := s.getSignerService(p.host.pair); service != nil {
			if reply, err = service.Execute(request); err == nil {
				s.checkReleasedBallots(p, request.ListBallots())
			}
		}
		if !isLost() {
			p.scheduleEvent(p.drawSignerLatency(), func() { answer(reply, err) })
		}
	})
}

// checkReleasedBallots applies the checks of a vote to every signature that leaves the signer of a pair. The order in which two nodes
// send them proves nothing, and any of them may reach the network.
func (s *simulation) checkReleasedBallots(p *process, ballots []protocol.Ballot) {
	shared := p.host.pair
	for _, ballot := range ballots {
		if s.votes.hasSent(shared.hosts[0], ballot) {
			continue
		}
		key := voterHeight{shared.hosts[0], ballot.Height}
		shared.signedHeight = max(shared.signedHeight, s.votes.getVotingHeight(p.host, ballot))
		s.votes.power[ballot] += getPower(s.ledger.getValidators(ballot.Height), p.host)
		for _, earlier := range s.votes.ballots[key] {
			s.checkVotePair(p, earlier.Ballot, ballot)
		}
		s.votes.ballots[key] = append(s.votes.ballots[key], sentBallot{Ballot: ballot, sentAt: s.now})
		if ballot.Type == protocol.VotePrecommit {
			s.checkPrecommit(p, ballot)
		}
	}
}

// checkPairHandshake sees the messages that p receives and sends. A reply must bound what either node had signed when its Hello arrived.
func (p *process) checkPairHandshake(message wire.Message, isReceived bool) {
	if p.host.pair == nil {
		return
	}
	switch message := unwrapPacket(message).(type) {
	case wire.Hello:
		if _, isRepeated := p.helloBounds[message.Nonce]; isReceived && !isRepeated {
			p.helloBounds[message.Nonce] = p.host.pair.signedHeight
		}
	case wire.HelloReply:
		if bound := p.helloBounds[message.Nonce]; !isReceived && message.Height+1 < bound {
			p.simulation.reportViolation("handshake_reply", "%s replies with height %d after its key signed at height %d", p.host, message.Height, bound)
		}
	}
}

// SetRole implements standby.Host.
func (p *process) SetRole(role transport.Role) {
	s := p.simulation
	// The simulator has no delegations, so a standby that lacks its signer opens no session.
	if p.isStandby && !p.supervisor.DescribePair().IsActive {
		return
	}
	s.incrementCounter("branch/standby_role_changed")
	if p.isStandby = role == transport.RoleStandby; p.isStandby {
		for _, closed := range p.links {
			if closed != nil && closed.remote.host.pair != p.host.pair {
				s.endSession(p, closed)
			}
		}
		return
	}
	if role == transport.RoleSole {
		clear(p.parkedLinks)
	}
	for index, parked := range p.parkedLinks {
		if parked == nil {
			continue
		}
		s.scheduleAfter(s.drawLatency(p.getStream("activation"), p.host, parked.remote.host), func() {
			p.parkedLinks[index] = nil
			if remote := parked.remote; p.isRunning() && !p.isStandby && remote.isRunning() && !remote.isStandby && s.canExchangeTraffic(p.host, remote.host) {
				s.replaceSession(p, remote)
			}
		})
	}
}

// ListParkedPeers implements standby.Host.
func (p *process) ListParkedPeers() (keys []protocol.PublicKey) {
	for _, parked := range p.parkedLinks {
		if parked == nil || !parked.remote.isRunning() || parked.remote.isStandby || p.simulation.now > parked.respondedAt+parkedTimeout {
			continue
		}
		if key := parked.remote.host.key.PublicKey(); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// endSession closes the session of local, and tells the other end if that is reachable.
func (s *simulation) endSession(local *process, closed *link) {
	local.removeLink(closed.remote.host)
	if s.findPartition(local.host, closed.remote.host) != nil {
		return
	}
	s.scheduleAfter(s.drawLatency(local.getStream("close"), local.host, closed.remote.host), func() {
		if closed.remote.links[local.host.index] == closed.reverse {
			closed.remote.removeLink(local.host)
		}
	})
}

// findRivalLink returns the session of local with the partner of remote, or nil.
func findRivalLink(local, remote *process) *link {
	if shared := remote.host.pair; shared != nil && shared != local.host.pair {
		return local.links[shared.hosts[1-slices.Index(shared.hosts[:], remote.host)].index]
	}
	return nil
}

// replaceSession connects two processes, each of which ends its session with the other's partner.
func (s *simulation) replaceSession(first, second *process) {
	for _, ends := range [...][2]*process{{first, second}, {second, first}} {
		if rival := findRivalLink(ends[0], ends[1]); rival != nil {
			s.endSession(ends[0], rival)
		}
	}
	s.connectProcesses(first, second)
}

// dialProcesses opens a session as the transport does: it parks that of a standby, and refuses a second responsive process of a pair.
func (s *simulation) dialProcesses(first, second *process) {
	if first.host.pair == second.host.pair {
		s.connectProcesses(first, second)
		return
	}
	isRefused := false
	for _, ends := range [...][2]*process{{first, second}, {second, first}} {
		local, remote := ends[0], ends[1]
		if local.host.pair != nil && !local.isStandby && local.parkedLinks[remote.host.index] != nil {
			return // The activation is in flight.
		}
		if local.isStandby && remote.getCapabilities().Contains(transport.CapabilityStandby) {
			local.parkedLinks[remote.host.index] = &link{remote: remote, respondedAt: s.now}
		}
		rival := findRivalLink(remote, local)
		if !local.isStandby && !remote.isStandby && rival != nil && rival.remote.isRunning() && s.canExchangeTraffic(remote.host, rival.remote.host) {
			isRefused = true
			local.postEvent(func() { local.core.HandleDuplicateKey(remote.host.key.PublicKey()) })
		}
	}
	if !isRefused && !first.isStandby && !second.isStandby {
		s.replaceSession(first, second)
	}
}
