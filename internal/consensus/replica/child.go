package replica

import (
	"fmt"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/selection"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// childLead is how long before the next cutoff its height begins, so that the proposer has verified its batches by then.
const childLead = 20 * time.Millisecond

// childHeight is round 0 of the next height, begun on the block that has this round's prevote certificate. Its head is pending.
//
// Its machine only observes, and the effects of that machine wait for the commit of the parent. So a child can neither
// precommit, nor time out, nor commit: early_ballots.go signs all that it may. If the parent commits, the current height adopts
// the child's work. If another block does, the child is dropped whole, and its height resumes from the signing record as after a restart.
type childHeight struct {
	*heightState
	plane     dissemination.OverlappingPlane
	assembler *dissemination.Assembler
	pipeline  *execution.Pipeline
	selector  *selection.Selector
	startedAt time.Duration
	// attemptedAt is when the first block of an accepted proposer, the one at proposerIndex, was closed or seen. It is zero before.
	attemptedAt   time.Duration
	proposerIndex uint16
	// built is this node's block until its proposal is requested.
	built *execution.Built
	// hasSigned means that an early ballot was requested.
	hasSigned bool
}

// canOverlap reports whether the rules of the current height permit early ballots.
func (r *Replica) canOverlap() bool { return r.head.System.Version >= protocol.FirstOverlapVersion }

// findChildParent returns the pending head on which the next height may begin, or nil.
//
// The version, the validators, their regions and the block interval must stay the same, so that both heights
// have one set of voters, collectors and lanes. In a large set a height costs too much CPU time to run two.
func (r *Replica) findChildParent() *chain.Head {
	certified, _ := r.pipeline.FindCertified(r.machine.LeadingCertificate())
	if !r.machine.IsVoting() || r.machine.Round() > 0 || !certified.IsReproduced() || certified.ViolatesConservation() || r.current.HasCollectors() {
		return nil
	}
	before, after := r.head.System, certified.Executed.System
	_, isUpgradeDue := after.FindDueUpgrade(r.next.Height())
	isUnchanged := !certified.Block.Header.IsTransition() && !isUpgradeDue && after.Parameters.BlockIntervalMs == before.Parameters.BlockIntervalMs &&
		after.GetNextMembership().ChangeCount == before.GetMembership().ChangeCount
	if !isUnchanged {
		return nil
	}
	return certified.Executed.NewPendingHead()
}

// beginChild begins the next height once its cutoff is near. If the current height commits before that, heights are serial.
func (r *Replica) beginChild() {
	plane, isOverlapping := r.plane.(dissemination.OverlappingPlane)
	if !isOverlapping || !r.canOverlap() || r.isDownloadingBlocks() {
		return
	}
	parent := r.findChildParent()
	if parent == nil {
		return
	}
	if beginAt := r.pacemaker.GetNextCutoff() - childLead; r.now() < beginAt && !r.pacemaker.HasEarlyOutline() {
		r.wakeAt(beginAt)
		return
	}
	child := &childHeight{heightState: r.newHeightState(parent, r.next), plane: plane, startedAt: r.now()}
	child.assembler = dissemination.NewAssembler(r.getDisseminationConfig(), r.pacemaker)
	child.assembler.BeginHeight(child.current, child.machine, plane)
	child.pipeline = r.pipeline.NewChild(parent, child.machine)
	child.selector = selection.NewSelector(selection.Config{Blocks: child.pipeline, NewView: r.table.NewView})
	child.selector.BeginHeight(parent, child.current, child.next, child.machine)
	r.child = child
	r.traceChildStart()
	r.deferred.replayMessages(r.queueMessage)
	r.handleQueuedMessages()
}

// findActiveChild returns the child while both heights are in round 0 and it is undecided, and otherwise nil. A child that is not
// active keeps its work for the commit, and leaves new messages deferred, because they may belong to a child of another block.
//
// Nor is it active while this node suspects censorship, because a prevote would then precede the timeout that passes the turn to the standby.
func (r *Replica) findActiveChild() *childHeight {
	child := r.child
	if child == nil || r.machine.Round() > 0 || child.machine.Round() > 0 || child.machine.CommitCertificate() != nil || r.plane.GetStatus().IsCensored {
		return nil
	}
	return child
}

// advanceChild takes the next height from its cutoff to its prevote.
func (r *Replica) advanceChild() {
	if r.child == nil {
		r.beginChild()
	}
	child := r.findActiveChild()
	if child == nil || r.isStopped() {
		return
	}
	r.advanceEarlyProposal(child)
	r.performForChild(child, child.assembler.AdvanceProposals(r.now(), r.pacemaker.HasSlowLink()))
	hasProposal, wallTimeMs := false, r.environment.WallTimeMs()
	for proposed := range child.assembler.Proposals {
		if !r.pacemaker.IsAccepted(child.current, 0, proposed.Vote.ValidatorIndex) {
			continue
		}
		hasProposal = true
		child.recordAttempt(proposed.ReceivedAt, proposed.Vote.ValidatorIndex)
		child.exchange.RecordProposal(proposed.Proposal)
		r.traceProposal(proposed, child.pipeline)
		if child.selector.EndorsesProposal(wallTimeMs, r.confirmedClock.GetTimeMs(r.now(), wallTimeMs), proposed.Proposal) {
			child.machine.Endorse(proposed.Vote.BlockHash)
		}
	}
	r.performForChild(child, child.assembler.AdvanceOutline(r.now(), hasProposal))
	r.performForChild(child, child.pipeline.Advance(r.now()))
	r.advanceEarlyPrevote(child)
}

func (c *childHeight) recordAttempt(seenAt time.Duration, proposerIndex uint16) {
	if c.attemptedAt == 0 {
		c.attemptedAt, c.proposerIndex = seenAt, proposerIndex
	}
}

// handleChildMessage takes an early message if it belongs to the active child.
func (r *Replica) handleChildMessage(sender *peers.Peer, message wire.Message) (isHandled bool) {
	child := r.findActiveChild()
	if child == nil {
		return false
	}
	height := child.current.Height()
	isEarlyBallot := func(vote protocol.Vote) bool { return vote.Height == height && vote.CanBeEarly() }
	switch message := message.(type) {
	case wire.Vote:
		if isHandled = isEarlyBallot(message.Vote); isHandled {
			r.perform(r.prober.HandleAcknowledgements(r.now(), sender, height, message.Acknowledged))
			r.addVote(child.heightState, sender, message.Vote, nil)
			r.perform(child.exchange.AdvanceCollector(r.now()))
		}
	case wire.Proposal:
		isHandled = isEarlyBallot(message.Vote) && message.Header.ParentHash == child.head.Hash && message.Certificate == nil
		if isHandled && r.addVote(child.heightState, sender, message.Vote, nil) {
			r.performForChild(child, child.assembler.AddProposal(r.now(), message))
		}
	case wire.Outline:
		if isHandled = message.Height == height && message.Round == 0; isHandled {
			r.performForChild(child, child.assembler.HandleOutline(r.now(), sender, message))
		}
	case wire.Bundle:
		if isHandled = message.Height == height && len(message.Notices) == 0; isHandled {
			r.handleBundle(sender, message)
		}
	}
	return isHandled
}

// performForChild is perform for the effects of the components of child, whose tasks can end after its adoption or its loss.
func (r *Replica) performForChild(child *childHeight, effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Run:
			done := e.Done
			e.Done = func(now time.Duration) effect.List {
				r.performForChild(child, done(now))
				return nil
			}
			r.runTask(e)
		case dissemination.Closed, dissemination.Planned, dissemination.OutlineAccepted, dissemination.ContentsKnown, dissemination.OutlineReady,
			dissemination.Assembled, execution.Built, execution.Validated, execution.ResultsFinal, execution.ReadyToCommit, execution.Diverged:
			if child == r.child {
				r.performEarlyEffect(child, e)
			} else if child.heightState == r.heightState {
				r.perform(effect.List{e})
			}
		default:
			r.perform(effect.List{e})
		}
	}
}

// performEarlyEffect takes an effect that concerns a block of child.
func (r *Replica) performEarlyEffect(child *childHeight, requested effect.Effect) {
	now := r.now()
	switch e := requested.(type) {
	case dissemination.Closed:
		r.performForChild(child, child.assembler.PlanBlock(now, child.head, r.tracker.ApplyExclusions(e.Payload), e.TimeMs, child.head.System.Version))
	case dissemination.Planned:
		r.pacemaker.RecordEarlyOutline(e.ClosedAt, r.table.Self())
		child.recordAttempt(e.ClosedAt, e.Input.ProposerIndex)
		r.performForChild(child, child.pipeline.ExecuteOwnBlock(now, execution.OwnBlock{Input: e.Input, Outline: &e.Outline, ClosedAt: e.ClosedAt}))
	case dissemination.OutlineAccepted:
		child.recordAttempt(now, e.ProposerIndex)
	case dissemination.ContentsKnown: // An OverlappingPlane keeps what a block omits.
	case dissemination.OutlineReady:
		r.performForChild(child, child.pipeline.ExecuteOutline(now, e.Input, e.Payload.CountTransactions(), e.Payload.AssembleTransactions))
	case dissemination.Assembled:
		r.performForChild(child, child.pipeline.AddBlock(now, e.Block))
	case execution.Built:
		child.built = &e
	case execution.Validated:
		child.machine.MarkValid(e.BlockHash)
	default:
		panic(fmt.Sprintf("replica: effect %T before the commit of its parent block", e))
	}
}

// takeChild ends the overlap at the commit of head. It returns the child if head is its parent, and otherwise nil.
func (r *Replica) takeChild(head *chain.Head) *childHeight {
	child := r.child
	if r.child = nil; child == nil {
		return nil
	}
	if child.head.Hash != head.Hash {
		r.dropOrphan(child)
		return nil
	}
	child.head = head
	return child
}

// continueChild follows beginHeight, which has made child the current height.
func (r *Replica) continueChild(child *childHeight) {
	if child.attemptedAt != 0 {
		r.pacemaker.RecordAttempt(child.attemptedAt, child.proposerIndex)
	}
	if r.machine.Step() == protocol.VotePrevote {
		r.perform(r.pacemaker.HandleOwnVote(r.now(), protocol.VotePrevote))
	}
	// The record has no other ballot at this height, because the guard has permitted early ones. So the machine knows every step.
	if _, isTimeoutRequired := r.guard.FindRequiredTimeout(r.current.Height(), r.head.System.Version); child.hasSigned && r.canSign() && !isTimeoutRequired {
		r.machine.StartVoting(nil, nil)
	}
	if child.built != nil && r.machine.Round() == 0 && r.machine.Step() == 0 {
		r.handleBuilt(*child.built)
	}
	r.performMachineEffects()
}
