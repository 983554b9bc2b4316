package standby

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// instance is one replica with its role. It is that replica's environment and observer.
type instance struct {
	Host
	replica.Observer
	supervisor *Supervisor
	role       role
	replica    *replica.Replica

	// succeedsPartner is Supervisor.isPartnerPresent at the start of an active replica.
	succeedsPartner bool

	taskCount     int
	isRetired     bool
	timerDeadline time.Duration
	availability  replica.Availability
	// isDuplicateConfirmed means that the signer named this node after the replica had reported a duplicate key.
	isDuplicateConfirmed bool
	// maxSignalVersion is the last limit that the partner has caused, or zero.
	maxSignalVersion protocol.Version
	// statusRequests arrived after the role had changed.
	statusRequests []func(nodeinfo.Status)
}

// isCurrent reports whether the replica may still act for the node.
func (i *instance) isCurrent() bool { return !i.isRetired && i.role == i.supervisor.role }

// translateSender returns the key by which the replica knows the peer that the host knows by key.
func (i *instance) translateSender(key protocol.PublicKey) protocol.PublicKey {
	if i.role.hasVotingKey() && key == i.supervisor.getVotingKey() {
		return i.supervisor.standbyKey.PublicKey()
	}
	return key
}

// translateRecipient is the inverse of translateSender.
func (i *instance) translateRecipient(key protocol.PublicKey) protocol.PublicKey {
	if key == i.supervisor.standbyKey.PublicKey() {
		return i.supervisor.getVotingKey()
	}
	return key
}

func (i *instance) SetTimer(deadline time.Duration) {
	if i.timerDeadline = deadline; i.isCurrent() {
		i.supervisor.updateTimer()
	}
}

func (i *instance) RunAsync(task effect.Run, done func(error)) {
	i.taskCount++
	i.Host.RunAsync(task, func(err error) {
		done(err)
		if i.taskCount--; !i.isCurrent() {
			i.supervisor.replaceInstance()
		}
	})
}

func (i *instance) Send(message wire.Message, recipients ...protocol.PublicKey) {
	// Peers know a standby by the voting key, and its height bounds none of that key's votes.
	if _, isReply := message.(wire.HelloReply); !i.isCurrent() || (isReply && !i.role.isActive()) {
		return
	}
	if index := slices.Index(recipients, i.supervisor.standbyKey.PublicKey()); index >= 0 {
		recipients = slices.Clone(recipients)
		recipients[index] = i.supervisor.getVotingKey()
	}
	i.Host.Send(message, recipients...)
}

func (i *instance) CancelSends(isObsolete func(protocol.PublicKey, wire.Subject) bool) {
	i.Host.CancelSends(func(recipient protocol.PublicKey, subject wire.Subject) bool {
		return isObsolete(i.translateSender(recipient), subject)
	})
}

func (i *instance) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	return i.Host.GetPeerInfo(i.translateRecipient(peer))
}

// CallSigner never passes a refusal to the replica, which ends instead.
func (i *instance) CallSigner(request signer.Request, done func(signer.Reply, error)) {
	s := i.supervisor
	switch {
	case !i.isCurrent() || !i.role.isActive():
		// The key of a standby has no record, and needs none.
	case request.MarksStale:
		// The ballot that the record seems to lack may be a successor's. Otherwise the flag changes the nonce, which ends this replica.
		s.addConfirmation(s.requestStaleFlag)
	default:
		request.Sender, request.Nonce, request.Epoch = s.process, i.role.granted.Nonce, i.role.granted.Epoch
		earlierBallots := s.knownRecord.ListBallots()
		i.Host.CallSigner(request, func(reply signer.Reply, err error) {
			if err == nil && i.isCurrent() {
				s.checkForRestore(reply.State, earlierBallots)
			}
			if err == nil {
				s.recordBallots(reply.State)
			}
			switch {
			case !i.isCurrent():
			case err == nil || errors.Is(err, signer.ErrUnavailable):
				done(reply, err)
			default:
				s.handleRefusal(err)
			}
		})
	}
}

// Confirm implements replica.SharedSigner.
func (i *instance) Confirm(action func()) {
	if s := i.supervisor; i.isCurrent() && i.role.isActive() && len(s.confirmations) < maxConfirmationCount {
		s.addConfirmation(action)
	}
}

func (i *instance) HandleCommit(head *chain.Head, executed *chain.Executed) {
	i.Observer.HandleCommit(head, executed)
	// The start of a height is the time for a promotion, so both nodes report it at once.
	if s := i.supervisor; s.config.HasPartner {
		s.committedAt = i.Now()
		s.requestPoll()
	}
}

func (i *instance) HandleAvailability(availability replica.Availability) {
	if availability.Mode == nodeinfo.ModeDuplicateKey && i.availability.Mode != availability.Mode && i.isCurrent() {
		i.isDuplicateConfirmed = false
		i.supervisor.addConfirmation(func() { i.isDuplicateConfirmed = true })
	}
	if i.availability = availability; i.isCurrent() {
		i.supervisor.publishAvailability()
	}
}

// isHalted reports whether the replica neither votes nor follows, for a reason that another node may not share.
func (i *instance) isHalted() bool {
	return i.availability.Mode == nodeinfo.ModeDiverged || i.availability.Mode == nodeinfo.ModeUnsupportedVersion
}
