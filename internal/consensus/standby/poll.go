package standby

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// pollInterval separates the requests by which a node shows the signer that it runs, and reads its state.
	pollInterval = 100 * time.Millisecond
	// minPollInterval bounds the polls that peers can cause.
	minPollInterval = 2 * time.Millisecond
	// maxConfirmationCount exceeds the Hello messages of all validators during one poll. A peer repeats an unanswered one.
	maxConfirmationCount = 4 * protocol.MaxValidators
	// refusalDelay follows the refusal of a ballot, which the next replica may cast again.
	refusalDelay = time.Second
)

// poller has one request in flight, beside that of the replica.
type poller struct {
	isPolling        bool
	pollAt, polledAt time.Duration
	// answeredPollAt is when the last poll with a reply began.
	answeredPollAt time.Duration
	// pollErr is the error of the last poll that had no reply.
	pollErr error
	// signerState is that of the last reply.
	signerState signer.State
	// confirmations wait for a poll that has not begun.
	confirmations []func()
	// knownRecord holds only the latest ballots, early or not, that any reply has held.
	knownRecord signer.Record
	marksStale  bool
	// confirmedNonce is the signer's nonce at the last handshake that either node is known to have completed.
	confirmedNonce uint64
}

// requestPoll begins the next poll as soon as possible.
func (s *Supervisor) requestPoll() {
	s.pollAt = min(s.pollAt, s.polledAt+minPollInterval)
	s.updateTimer()
}

func (s *Supervisor) addConfirmation(action func()) {
	s.confirmations = append(s.confirmations, action)
	s.requestPoll()
}

func (s *Supervisor) requestStaleFlag() {
	s.marksStale, s.confirmedNonce = true, 0
	s.voidAvailability()
	s.requestPoll()
}

func (s *Supervisor) advancePolling() {
	if !s.isPolling && s.host.Now() >= s.pollAt {
		s.sendPoll(nil)
	}
}

// sendPoll asks for grant too, unless that is nil.
func (s *Supervisor) sendPoll(grant *signer.Grant) {
	if s.isSettled() && s.role.isActive() && !s.marksStale && s.current.replica.DescribeActivity().IsRecordConfirmed {
		s.confirmedNonce = s.role.granted.Nonce
	}
	request := signer.Request{Sender: s.process, Note: s.buildNote().encode(), Nonce: s.signerState.Nonce, Grant: grant, MarksStale: s.marksStale}
	sentAt, sentRole, confirmations, earlierBallots := s.host.Now(), s.role, s.confirmations, s.knownRecord.ListBallots()
	s.isPolling, s.polledAt, s.pollAt, s.confirmations = true, sentAt, sentAt+pollInterval, nil
	s.host.CallSigner(request, func(reply signer.Reply, err error) {
		s.isPolling = false
		// Only a signer that has answered returns a nonce. A refused grant has the state too.
		hasReply := reply.State.Nonce != 0
		if hasReply {
			s.handlePollReply(request, reply.State, earlierBallots, err == nil)
		} else {
			s.handlePollError(err)
		}
		s.selectUpstream()
		if s.role == sentRole && s.role.isActive() && s.isSettled() {
			s.finishConfirmations(hasReply, sentAt, confirmations)
		}
		s.publishAvailability()
		s.updateTimer()
	})
}

// finishConfirmations follows a poll that began at sentAt, and has not ended the role. If it has a reply, this node held the epoch
// at some time after sentAt. No other node had then signed since the grant, so the replica's copy of the record bounded the key's votes.
func (s *Supervisor) finishConfirmations(hasReply bool, sentAt time.Duration, confirmations []func()) {
	if !hasReply {
		s.confirmations, s.pollAt = append(confirmations, s.confirmations...), sentAt+pollInterval
		return
	}
	s.current.replica.RecordConfirmation(sentAt)
	for _, action := range confirmations {
		action()
	}
	s.limitSignal()
	s.current.replica.SetHandover(s.drainAt != 0 || (s.partner.note.RequestsHandover && s.describePartner().State == nodeinfo.PartnerReady))
}

func (s *Supervisor) limitSignal() {
	if limit := s.computeMaxSignalVersion(); limit != s.current.maxSignalVersion {
		s.current.maxSignalVersion = limit
		s.current.replica.SetMaxSignalVersion(limit)
	}
}

func (s *Supervisor) handlePollError(err error) {
	if s.pollErr == nil {
		s.logger.Error("cannot reach the signer", "error", err)
	}
	s.pollErr, s.holderSilence = err, 0
	// Only a revoked signer refuses a poll. The node that has taken its record back needs this node's sessions.
	if !errors.Is(err, signer.ErrUnavailable) {
		s.becomeStandby(err.Error())
	} else if s.config.HasPartner && !s.isPartnerConnected() && s.host.Now() >= s.answeredPollAt+presenceDuration {
		// The partner may reach the signer, but no longer displaces this node.
		s.becomeStandby("this node reaches neither the signer nor its partner")
	}
}

// handlePollReply takes the ballots of knownRecord from the start of the poll as earlierBallots.
func (s *Supervisor) handlePollReply(request signer.Request, state signer.State, earlierBallots []protocol.Ballot, isAccepted bool) {
	if s.pollErr != nil {
		s.logger.Info("the signer is reachable again")
	}
	previous := s.signerState
	s.signerState, s.pollErr = state, nil
	if request.MarksStale && isAccepted {
		s.marksStale, s.knownRecord, earlierBallots = false, signer.Record{}, nil
	}
	if state.Nonce != previous.Nonce {
		earlierBallots = s.knownRecord.ListBallots() // A ballot that was signed during this poll has an older nonce.
	}
	s.checkForRestore(state, earlierBallots)
	s.recordBallots(state)
	s.observePartner(previous, state)
	s.answeredPollAt = s.polledAt
	switch granted := s.role.granted; {
	case request.Grant != nil && isAccepted:
		s.becomeActive(state)
		return
	case granted == nil:
	case state.Nonce != granted.Nonce:
		// The record may be another one, and a fence needs a handshake that begins after this reply.
		s.isIncumbent = true
		s.voidAvailability()
		s.becomeStandby("the signer has restarted, or its record has become stale")
	case state.Holder != s.process || state.Epoch != granted.Epoch:
		s.becomeStandby("node " + state.Holder.Node + " has taken over")
	}
	if !s.role.isActive() {
		s.advanceLockedBody(previous)
		s.advanceTakeover(previous)
	}
}

// handleRefusal ends the active role. The next poll shows whether another node has it.
func (s *Supervisor) handleRefusal(err error) {
	switch {
	case errors.Is(err, signer.ErrOutdatedNonce):
		s.isIncumbent = true
		s.voidAvailability()
	case !errors.Is(err, signer.ErrRevoked):
		s.earliestGrantAt = s.host.Now() + refusalDelay
	}
	s.becomeStandby("the signer refused a request: " + err.Error())
	s.requestPoll()
}

func (s *Supervisor) recordBallots(state signer.State) {
	if latest := (signer.Record{Ballots: state.Ballots, EarlyBallots: state.EarlyBallots}); !state.IsStale && !latest.Precedes(s.knownRecord) {
		s.knownRecord = latest
	}
}

// checkForRestore compares the signer's record with ballots that were signed before state was read. An image of the signer's
// whole disk leaves no trace there, and one with its memory even keeps the nonce, but a node that outlived it remembers.
func (s *Supervisor) checkForRestore(state signer.State, signed []protocol.Ballot) {
	isForgotten := func(ballot protocol.Ballot) bool { return !state.Covers(ballot) }
	switch {
	case state.IsStale || !state.HasRecord || state.IsOverridden:
		s.knownRecord = signer.Record{}
	case !s.marksStale && slices.ContainsFunc(signed, isForgotten):
		s.logger.Error("the signer's record lacks a ballot that it has signed, so it signs nothing before a fence")
		s.requestStaleFlag()
	}
}

// isRecordConfirmed reports whether a handshake has checked the record since the signer opened it. A new replica then needs none:
// only a restore can remove a ballot from the record, which changes the nonce, at the latest when checkForRestore finds it. After an override, the replies hold
// abandoned ballots that each replica must see for itself.
func (s *Supervisor) isRecordConfirmed(state signer.State) bool {
	return state.Nonce == s.confirmedNonce && state.HasRecord && !state.IsStale && !state.IsUnconfirmedCopy && !state.WasOverridden && !state.IsOverridden
}
