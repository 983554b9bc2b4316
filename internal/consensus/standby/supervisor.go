// Package standby runs a node whose signer is another process, which a second node may share.
//
// The signer's epoch selects the active node. That node runs a validator's replica. The other, the standby, runs a follower's
// replica under a key of its own, and follows the active node. A change of role replaces the replica and keeps the chain, the
// mempool and the process. So a promotion is a restart from the granted record and lock, and no component has a second way to
// begin voting. journal/standby.md has the alternatives, and model/takeover.pml the argument for safety.
package standby

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// Host is the environment of both replicas. Its CallSigner must accept two concurrent calls.
// It knows the partner, the other node of the signer, by the voting key.
type Host interface {
	replica.Environment
	// SetRole is Transport.SetRole. The node starts as a standby.
	SetRole(role transport.Role)
	// ListParkedPeers returns the validators that would accept this node at once.
	ListParkedPeers() []protocol.PublicKey
	// NewReplica calls replica.New, which reads a few small files.
	NewReplica(config replica.Config, environment replica.Environment, observer replica.Observer) (*replica.Replica, error)
}

// Config holds the arguments of NewSupervisor.
type Config struct {
	// Replica is the configuration of the active node. Its SignerState is ignored.
	Replica replica.Config
	// HasPartner means that a second node is configured.
	HasPartner bool
	// IsFirst is true at exactly one of the two nodes. That one observes the validators if both lack the signer.
	IsFirst bool
}

// Supervisor takes the place of a replica.Replica on the event loop.
type Supervisor struct {
	config   Config
	host     Host
	observer replica.Observer
	logger   *slog.Logger
	// process identifies this node at the signer.
	process signer.Process
	// standbyKey is the identity of the standby in both replicas. No peer sees it.
	standbyKey *protocol.PrivateKey

	// role is what the node acts as. current differs from it until its tasks have ended, and receives no event meanwhile.
	role         role
	current      *instance
	replicaCount uint64
	// connectedKeys holds the open sessions, for the next replica.
	connectedKeys []protocol.PublicKey

	poller
	takeover
	lockedBody lockedBody
	// upstreamSelectedAt is the last change of role.isObserving.
	upstreamSelectedAt time.Duration
	// longest is the published availability with the latest deadline, which stays true. carried is its value at the last change of role.
	longest, carried, published replica.Availability
	// drainAt is when the replica drains although no standby has taken over, or zero.
	drainAt                time.Duration
	startedAt, committedAt time.Duration
}

// role is the zero value for a standby.
type role struct {
	// granted is the signer's state at the grant.
	granted *signer.State
	// isObserving means that a standby has ordinary sessions with the validators. See selectUpstream.
	isObserving bool
}

func (r role) isActive() bool { return r.granted != nil }

// hasVotingKey reports whether the replica has the validator's identity.
func (r role) hasVotingKey() bool { return r.isActive() || r.isObserving }

// NewSupervisor returns a Supervisor that is a standby until the signer grants it an epoch.
func NewSupervisor(config Config, host Host, observer replica.Observer) (*Supervisor, error) {
	nonce := config.Replica.Nonce
	s := &Supervisor{
		config: config, host: host, observer: observer, logger: config.Replica.Logger, process: signer.Process{ID: nonce | 1}, startedAt: host.Now(),
		standbyKey: protocol.NewKeyFromSeed(sha256.Sum256(binary.BigEndian.AppendUint64(nil, nonce))),
	}
	return s, s.startInstance()
}

// Advance takes every action that the recorded state and the time call for.
func (s *Supervisor) Advance() {
	s.replaceInstance()
	if s.isSettled() {
		s.advanceDrain()
		s.current.replica.Advance()
	}
	s.advancePromotions()
	s.advancePolling()
	s.publishAvailability()
	s.updateTimer()
}

// isSettled reports whether the replica has the node's role.
func (s *Supervisor) isSettled() bool { return s.current.role == s.role }

func (s *Supervisor) updateTimer() {
	deadline := s.host.Now() + pollInterval
	if !s.isPolling {
		deadline = s.pollAt
	}
	if s.isSettled() {
		deadline = min(deadline, s.current.timerDeadline)
	}
	s.host.SetTimer(deadline)
}

// becomeActive takes the reply to a grant. The sessions follow with the new replica, which so misses none of their messages.
func (s *Supervisor) becomeActive(granted signer.State) {
	s.role, s.grantedAt, s.isIncumbent = role{granted: &granted}, s.polledAt, false
	s.logger.Info("this node is now the active node", "epoch", granted.Epoch, "height", s.getHeadHeight(), "reason", s.grantReason)
	s.replaceInstance()
}

func (s *Supervisor) becomeStandby(reason string) {
	if !s.role.isActive() {
		return
	}
	s.role, s.activeHeight, s.confirmations = role{}, s.getHeadHeight()+1, nil
	s.logger.Warn("this node is now a standby", "height", s.getHeadHeight(), "reason", reason)
	s.host.SetRole(transport.RoleStandby)
	s.host.RequestAdvance()
}

// replaceInstance waits for the tasks of the old replica, one of which may be the write of a block.
func (s *Supervisor) replaceInstance() {
	previous := s.current
	if s.isSettled() || previous.taskCount > 0 {
		return
	}
	previous.isRetired = true
	s.carried = s.longest
	if err := s.startInstance(); err != nil {
		s.current = previous
		s.observer.HandleFailure(err)
		return
	}
	if s.role.isActive() {
		s.limitSignal()
		s.current.replica.RecordConfirmation(s.grantedAt)
	}
	if s.current.succeedsPartner {
		s.host.SetRole(transport.RoleActive)
	} else if s.role.hasVotingKey() {
		s.host.SetRole(transport.RoleSole)
	}
	for _, key := range s.connectedKeys {
		s.current.replica.HandlePeerChange(s.current.translateSender(key), true)
	}
	for _, done := range previous.statusRequests {
		s.ReportStatus(done)
	}
	s.host.RequestAdvance()
}

func (s *Supervisor) startInstance() (err error) {
	config, started := s.config.Replica, &instance{Host: s.host, Observer: s.observer, supervisor: s, role: s.role}
	// The probes of a replica use the nonces from its own upward, one for each millisecond.
	config.Nonce += s.replicaCount << 44
	switch {
	case s.role.isActive():
		config.SignerState, config.SharedSigner = *s.role.granted, started
		started.succeedsPartner = s.isPartnerPresent()
		config.IsRecordConfirmed = started.succeedsPartner && s.isRecordConfirmed(config.SignerState)
	case s.role.isObserving:
		config.SignerState, config.SharedSigner = observingState, started
	default:
		config.Key, config.SignerState = s.standbyKey, signer.State{HasRecord: true}
	}
	s.current, s.replicaCount = started, s.replicaCount+1
	started.replica, err = s.host.NewReplica(config, started, started)
	return err
}

func (s *Supervisor) getHeadHeight() uint64 { return s.config.Replica.Chain.Head().Header.Height }

func (s *Supervisor) getVotingKey() protocol.PublicKey { return s.config.Replica.Key.PublicKey() }

// HandlePeerChange processes the start or the end of a session.
func (s *Supervisor) HandlePeerChange(key protocol.PublicKey, isConnected bool) {
	if s.connectedKeys = slices.DeleteFunc(s.connectedKeys, func(other protocol.PublicKey) bool { return other == key }); isConnected {
		s.connectedKeys = append(s.connectedKeys, key)
	}
	if s.isSettled() {
		s.current.replica.HandlePeerChange(s.current.translateSender(key), isConnected)
	}
}

func (s *Supervisor) isPartnerConnected() bool {
	return slices.Contains(s.connectedKeys, s.getVotingKey())
}

// HandleMessage processes a message from an authenticated peer.
func (s *Supervisor) HandleMessage(from protocol.PublicKey, message wire.Message) {
	if from == s.getVotingKey() {
		s.handlePartnerMessage(message)
	}
	if s.isSettled() {
		s.current.replica.HandleMessage(s.current.translateSender(from), message)
	}
}

func (s *Supervisor) handlePartnerMessage(message wire.Message) {
	switch message := message.(type) {
	case wire.Body:
		s.saveLockedBody(message.Block)
	case wire.Status:
		// Peers of earlier releases refuse the successor for as long as this node keeps its sessions.
		if s.pollErr != nil && message.ProposeUntil != 0 {
			s.becomeStandby("the partner votes, and this node cannot reach the signer")
		}
	}
}

// HandleDuplicateKey reports a refusal only if the signer still names this node, because a successor causes the same refusal.
func (s *Supervisor) HandleDuplicateKey(reportedBy protocol.PublicKey) {
	if active := s.current; s.isSettled() && s.role.isActive() && reportedBy != s.getVotingKey() {
		active.Confirm(func() {
			// A session that has opened meanwhile voids the report.
			if !slices.Contains(s.connectedKeys, reportedBy) {
				active.replica.HandleDuplicateKey(reportedBy)
			}
		})
	}
}

// Drain lets a ready standby take over, and then drains the replica.
func (s *Supervisor) Drain() {
	if s.drainAt != 0 {
		return
	}
	s.drainAt = max(1, s.host.Now())
	if s.role.isActive() && s.describePartner().State == nodeinfo.PartnerReady {
		s.drainAt += maxHandoverDelay
	}
	s.requestPoll()
	s.Advance()
}

func (s *Supervisor) advanceDrain() {
	if s.drainAt != 0 && (!s.role.isActive() || s.host.Now() >= s.drainAt) {
		s.current.replica.Drain()
	}
}
