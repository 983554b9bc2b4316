package standby

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// silenceTimeout is how long the holder of the epoch may send the signer nothing. exitTimeout applies instead
	// if there is a second sign of its end: its session with this node has closed, or the signer has no such process.
	silenceTimeout = time.Second
	exitTimeout    = 250 * time.Millisecond
	// cutOffTimeout is how long the active node may miss the validators that the standby reaches. It exceeds
	// the time in which the standby's own sessions stall, if both nodes lose the network together.
	cutOffTimeout = 2 * time.Second
	// maxHandoverDelay is how long a node that shuts down waits for its standby, which waits half of that for a good height.
	maxHandoverDelay = 3 * time.Second
	// A promotion waits for a good height until goodHeightTimeout, and fails at promotionTimeout.
	goodHeightTimeout = 10 * time.Second
	promotionTimeout  = 30 * time.Second
)

// takeover is the state by which a standby decides to ask for the epoch.
type takeover struct {
	partner partner
	// pollDuration is the time that the last reply, at repliedAt, adds to the durations below.
	pollDuration, repliedAt time.Duration
	// holderSilence counts while the holder of the epoch sends nothing or cannot vote, cutOffDuration while only it
	// is cut off, and leavingDuration while it shuts down.
	holderSilence, cutOffDuration, leavingDuration time.Duration
	// isIncumbent means that this node was active until the signer's nonce changed.
	isIncumbent bool
	// sharesName means that another process uses this node's credential.
	sharesName bool
	// activeHeight is the last height at which this node was active.
	activeHeight uint64
	// grantedAt precedes the last grant.
	earliestGrantAt, grantedAt time.Duration
	grantReason                string
	promotions                 []promotion
}

type promotion struct {
	requestedAt time.Duration
	done        func(error)
}

// Promote makes this node the active one, and calls done once it votes. It waits until the switch loses no vote and no locked body.
func (s *Supervisor) Promote(done func(error)) {
	s.promotions = append(s.promotions, promotion{requestedAt: s.host.Now(), done: done})
	s.Advance()
}

func (s *Supervisor) advancePromotions() {
	mode := s.current.availability.Mode
	isActive := s.role.isActive() && s.isSettled()
	s.promotions = slices.DeleteFunc(s.promotions, func(waiting promotion) bool {
		switch {
		case isActive && (mode == nodeinfo.ModeVoting || mode == nodeinfo.ModeFollowing):
			waiting.done(nil)
		case s.host.Now() < waiting.requestedAt+promotionTimeout && !s.current.isHalted():
			return false
		case s.role.isActive():
			waiting.done(fmt.Errorf("this node is the active node, but its status is %s: %s", mode, s.current.availability.Reason))
		default:
			waiting.done(fmt.Errorf("nothing was changed: %w", errors.Join(s.checkEligibility(), s.checkReadiness())))
		}
		return true
	})
}

// advanceTakeover follows each reply to a standby.
func (s *Supervisor) advanceTakeover(previous signer.State) {
	s.measureHolder(previous)
	if s.grantReason = s.findGrantReason(previous); s.grantReason == "" || s.checkEligibility() != nil {
		return
	}
	// The grant fails if the holder has sent anything since this reply, so no reason and no lock is out of date.
	s.sendPoll(&signer.Grant{Epoch: s.signerState.Epoch, RequestCount: new(s.signerState.GetHolderRequestCount())})
}

// isPartnerHolder reports whether the partner's note is that of the holder of the epoch.
func (s *Supervisor) isPartnerHolder() bool {
	return s.signerState.GetHolderRequestCount() > 0 && s.signerState.Holder == s.partner.status.Process
}

func (s *Supervisor) measureHolder(previous signer.State) {
	state, holder := s.signerState, s.partner.note
	accumulate := func(total *time.Duration, isCounting bool) {
		if *total += s.pollDuration; !isCounting || state.Nonce != previous.Nonce || state.Epoch != previous.Epoch {
			*total = 0
		}
	}
	isPartner := s.isPartnerHolder()
	isUnable := isPartner && (holder.IsHalted || !holder.IsActive)
	accumulate(&s.holderSilence, !s.sharesName && (isUnable || state.GetHolderRequestCount() == previous.GetHolderRequestCount()))
	accumulate(&s.cutOffDuration, isPartner && holder.IsCutOff && s.reachesQuorum())
	accumulate(&s.leavingDuration, isPartner && holder.IsLeaving)
	s.isIncumbent = s.isIncumbent && (state.Epoch == 0 || state.Holder == s.process)
}

// findGrantReason returns why this node should be active, or "".
func (s *Supervisor) findGrantReason(previous signer.State) string {
	state := s.signerState
	hasExited := state.GetHolderRequestCount() == 0 || (s.config.HasPartner && !s.isPartnerConnected())
	isPromotionDue := len(s.promotions) > 0 && ((s.isGoodHeight() && s.partner.note.ExpectsHandover) || s.host.Now() >= s.promotions[0].requestedAt+goodHeightTimeout)
	switch {
	case s.isIncumbent || state.Holder == s.process:
		return "no other node has taken over"
	case !s.config.HasPartner && previous.Nonce == 0 && state.GetHolderRequestCount() == 0:
		return "it has no partner"
	case s.holderSilence >= silenceTimeout || (hasExited && s.holderSilence >= exitTimeout):
		return "no other node is voting"
	// Without a commit since this node was last active, the last switch has not helped, and another one would only begin a cycle.
	case s.cutOffDuration >= cutOffTimeout && s.getHeadHeight() >= s.activeHeight:
		return "the active node is cut off from the validators"
	case s.checkReadiness() != nil:
		return ""
	case isPromotionDue:
		return "it was promoted"
	case s.leavingDuration > 0 && (s.isGoodHeight() || s.leavingDuration >= maxHandoverDelay/2):
		return "the active node is shutting down"
	}
	return ""
}

// checkEligibility returns why this node may not ask for the epoch at all.
func (s *Supervisor) checkEligibility() error {
	switch {
	case s.pollErr != nil:
		return s.pollErr
	case s.drainAt != 0:
		return errors.New("the node is shutting down")
	case s.current.isHalted() && s.config.HasPartner:
		return fmt.Errorf("the node's status is %s: %s", s.current.availability.Mode, s.current.availability.Reason)
	case s.marksStale || s.host.Now() < s.earliestGrantAt:
		return errors.New("the signer has just refused a ballot, or lost one")
	}
	return nil
}

// checkReadiness returns why this node cannot replace an active node that works.
func (s *Supervisor) checkReadiness() error {
	height, holder := s.getHeadHeight(), s.partner.note
	if activeHeight := max(holder.Height, max(s.signerState.GetLastBallot().Height, 1)-1); height < activeHeight {
		return fmt.Errorf("the standby is at height %d, and the active node at %d", height, activeHeight)
	}
	if lock := s.signerState.Lock; lock != nil && lock.Height > height && lock.BlockHash != s.lockedBody.savedHash {
		return fmt.Errorf("the standby lacks block %s, on which the validator is locked at height %d", lock.BlockHash, lock.Height)
	}
	if count := len(s.host.ListParkedPeers()); count < holder.PeerCount && !s.reachesQuorum() {
		return fmt.Errorf("the standby reaches %d validators, and the active node %d", count, holder.PeerCount)
	}
	return nil
}

// isGoodHeight reports whether a switch now would lose nothing: the validator has precommitted the block that this node has
// just committed, has cast no later vote, and is not about to propose. The successor offers to propose two heights later.
func (s *Supervisor) isGoodHeight() bool {
	last, holder := s.signerState.GetLastBallot(), s.partner.note
	return last.Height == s.getHeadHeight() && last.Type >= protocol.VotePrecommit && s.host.Now()-s.committedAt < pollInterval/2 &&
		holder.Height == last.Height && !holder.IsProposing && len(s.host.ListParkedPeers()) >= holder.PeerCount
}

// reachesQuorum reports whether this standby and the validators that would accept it have more than two thirds of power.
func (s *Supervisor) reachesQuorum() bool {
	validators := s.config.Replica.Chain.Head().System.Validators
	var power uint64
	for _, key := range append(s.host.ListParkedPeers(), s.getVotingKey()) {
		if index, isValidator := validators.FindIndex(key); isValidator {
			power += validators.At(index).Power
		}
	}
	return validators.IsQuorum(power)
}
