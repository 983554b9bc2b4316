// Package laneplane is the data plane from protocol version 6. It connects package lanes, which
// knows no heights or rounds, to the mempool, the schedule of proposers and the committed state.
package laneplane

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// rejoinDuration is how long validators that return after a failure may lag.
const rejoinDuration = 10 * time.Second

// Proposers is the part of *pacemaker.Pacemaker that a Plane reads.
type Proposers interface {
	dissemination.Proposers
	FindStandby() *peers.Peer
}

// Plane is a dissemination.DataPlane, whose comments describe its methods.
type Plane struct {
	statistics *lanes.Statistics
	config     dissemination.Config
	proposers  Proposers
	nonce      uint64
	// core is nil until the first BeginHeight.
	core       *lanes.Plane
	layouts    []*lanes.Layout
	blockLimit blockLimit
	sender     sender
	censorship censorshipDetector
	// isLoadLight means that the last block was below maxSparseRate.
	isLoadLight bool
	// parentUnits is the size of the last block.
	parentUnits int
	follower    followerLimit
	// current and next are those of Current and Next.
	current, next *heightState
	dissemination.Height
	// activeAt is the time of the last message or step.
	activeAt time.Duration
	// Until sparesLaggardsUntil, a bare quorum waits for its slowest member, or the failed validators catch up. Otherwise
	// lag is a sign of overload, in which further lanes and fewer relays would cost a third of the goodput.
	sparesLaggardsUntil time.Duration
	// suspended holds the validator indexes of the suspended proposers.
	suspended []int

	subscriptions subscriptions
}

// heightState is what a Plane knows about the blocks of one height.
type heightState struct {
	view *peers.View
	// cutoffAt is that of this node's own block, or zero.
	cutoffAt time.Duration
	// pullTime is how long a proposer may need for a batch that it lacks.
	pullTime time.Duration
	// prefixes holds the last announcement of each plausible proposer.
	prefixes map[*peers.Peer]wire.Prefix
	executed executedPrefix
	// rangesByBlock holds the ranges that the proposer of each block has named.
	rangesByBlock map[protocol.Hash]wire.Ranges
	// hasNamedRanges means that an outline or a proposal has had any, and hasFailedWithRanges that a round has failed since.
	hasNamedRanges, hasFailedWithRanges bool
	closing                             *closingBlock
	report                              tipsReport
	// reportDeadline ends this node's wait for tips in the current round, and is zero before that wait.
	reportDeadline time.Duration
	// isCensored is dissemination.Status.IsCensored. isBypassed means that a bypass has set it.
	isCensored, isBypassed bool
	// censoredAt is when isCensored was set. isCensorshipShared means that a quorum then ended round 0 sooner than a deadline could.
	censoredAt         time.Duration
	isCensorshipShared bool
}

func newHeightState(view *peers.View) *heightState {
	return &heightState{view: view, prefixes: map[*peers.Peer]wire.Prefix{}, rangesByBlock: map[protocol.Hash]wire.Ranges{}}
}

// New returns a Plane without transactions. nonce must be random for each process, and statistics may be nil.
func New(config dissemination.Config, proposers Proposers, nonce uint64, statistics *lanes.Statistics) *Plane {
	return &Plane{statistics: cmp.Or(statistics, new(lanes.Statistics)), config: config, proposers: proposers, nonce: nonce, blockLimit: newBlockLimit()}
}

// signatureVerifier implements lanes.Verifier.
type signatureVerifier struct{ *sigverify.Verifier }

func (signatureVerifier) VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return key.VerifyAsValidator(digest, signature)
}

// BeginHeight implements dissemination.DataPlane.
func (p *Plane) BeginHeight(now time.Duration, height dissemination.Height) effect.List {
	if p.core == nil {
		// A process creates another Plane after it has loaded a snapshot, and so at another height.
		p.core = lanes.NewPlane(now, lanes.Config{
			Key: p.config.Key, Genesis: p.config.Genesis, Nonce: uint32(p.nonce + height.Current.Height()),
			Peers: validatorPeers{p}, Verifier: signatureVerifier{p.config.Verifier}, Statistics: p.statistics, Logger: p.config.Logger,
		})
	}
	if p.next == nil || p.next.view != height.Current {
		p.next = newHeightState(height.Current)
	}
	if closing := p.next.closing; closing != nil && closing.parentHash != height.Parent.Hash {
		p.next.closing = nil // Its ranges skip those of a block that has lost.
	}
	p.Height, p.current, p.next = height, p.next, newHeightState(height.Next)
	p.blockLimit.beginHeight()
	if height.Current.HasBareQuorum() && height.Current.ExceedsOneThird(height.Current.HasVotedAtParent) {
		p.sparesLaggardsUntil = now + rejoinDuration
	}
	p.suspended = height.Parent.System.Proposers.ListSuspended(height.Current.Validators(), height.Current.Height())
	var roundTrip time.Duration
	if farthestFirst := height.Current.OtherKeys(); len(farthestFirst) > 0 {
		// One slow validator must not exempt every proposer.
		roundTrip = validatorPeers{p}.GetRoundTrip(farthestFirst[len(farthestFirst)/3])
	}
	p.layouts, p.current.pullTime = p.listLayouts(), pullDelay+roundTrip
	p.core.BeginHeight(lanes.Height{Layouts: p.layouts, BlockInterval: p.getBlockInterval(), RoundTrip: roundTrip, NeedsHints: needsHints(height.Current)})
	p.core.SetBlockLimit(p.blockLimit.getLaneUnits())
	effects := p.subscriptions.beginHeight(now, height, p.getBlockInterval())
	p.core.SetLagging(p.subscriptions.isLagging)
	return effects
}

// needsHints reports whether the connected validators that need hints have a third of the power. The others can do without the rest.
func needsHints(view *peers.View) bool {
	power := view.SumPower(func(index int) bool {
		return view.At(index).IsConnected() && !view.At(index).Supports(wire.CapabilityNoHints)
	})
	return 3*power >= view.Validators().TotalPower()
}

func (p *Plane) getBlockInterval() time.Duration {
	return time.Duration(p.Parent.System.Parameters.BlockIntervalMs) * time.Millisecond
}

// listLayouts returns the open terms. They follow from the parent's state alone, so every validator can
// resolve the ranges of a correct proposer. Those of the next membership are open for peers that commit earlier.
func (p *Plane) listLayouts() (layouts []*lanes.Layout) {
	for _, view := range [...]*peers.View{p.Current, p.Next} {
		membership := view.Membership()
		for _, term := range lanes.ListTerms(p.Parent.Header.TimeMs, membership.ChangeCount) {
			hasTerm := func(layout *lanes.Layout) bool { return layout.Term() == term }
			switch index := slices.IndexFunc(p.layouts, hasTerm); {
			case slices.ContainsFunc(layouts, hasTerm):
			case index >= 0:
				layouts = append(layouts, p.layouts[index])
			default:
				layouts = append(layouts, lanes.NewLayout(term, membership.Validators, membership.Regions.Names))
			}
		}
	}
	return layouts
}

// EnterRound implements dissemination.DataPlane.
func (p *Plane) EnterRound(now time.Duration, failure dissemination.RoundFailure) effect.List {
	if failure.IsAttemptSlow {
		p.blockLimit.recordFailure(p.core.CountUnits(p.Current.At(int(failure.SlowProposerIndex)).Key()), failure.HasHalfPrevoted)
	} else if failure.WasOwnProposalLate {
		p.blockLimit.recordFailure(p.core.CountUnits(p.Current.Self().Key()), true)
	}
	p.current.hasFailedWithRanges, p.current.closing, p.current.reportDeadline = p.current.hasNamedRanges, nil, 0
	p.core.SetBlockLimit(p.blockLimit.getLaneUnits())
	if state := p.current; state.isCensored && p.State.Round() == 1 {
		state.isCensorshipShared = now < state.censoredAt+maxAgreementDelay+state.pullTime
	}
	p.core.EnterRound()
	p.core.RecordLateBlock(now)
	return nil
}

// FinishHeight implements dissemination.DataPlane.
func (p *Plane) FinishHeight(now time.Duration, block dissemination.CommittedBlock) (dissemination.Inclusion, effect.List) {
	units := flowcontrol.CountUnits(block.Transactions...)
	inclusion := p.measureInclusion(block, units)
	if block.Head.Header.ProposerIndex != protocol.NoProposer {
		p.blockLimit.recordCommit(units, block.DecisionDuration)
	} else {
		p.blockLimit.recordLeaderlessBlock(block.IsAfterOutage)
	}
	p.core.SetBlockLimit(p.blockLimit.getLaneUnits())
	if !p.Next.IsValidator() {
		pendingUnits, _ := p.config.Pool.GetOccupancy()
		sample := followerSample{at: now, committedUnits: block.OwnUnits, pendingUnits: pendingUnits}
		p.config.Pool.SetAdmissionLimit(p.follower.recordCommit(sample, p.blockLimit.getUnits()))
	}
	p.parentUnits = units
	p.isLoadLight = 1000*uint64(units) < maxSparseRate*(block.Head.Header.TimeMs-p.Parent.Header.TimeMs)
	commit := lanes.Commit{TimeMs: block.Head.Header.TimeMs, Transactions: block.Transactions, Units: units, DecisionDuration: block.DecisionDuration}
	if commit.IsLeaderless = block.Head.Header.ProposerIndex == protocol.NoProposer; block.Contents != nil {
		commit.Ranges = block.Contents.Ranges
	}
	effects := p.watchCensorship(now, block, units)
	effects.Add(p.core.FinishHeight(now, commit)...)
	p.next.report.isUrgent = len(p.core.ListOverdue(block.InclusionDeadline-p.current.pullTime)) > 0
	return inclusion, effects
}

// IsEarly implements dissemination.DataPlane.
func (p *Plane) IsEarly(message wire.Message) bool {
	tips, isTips := message.(wire.Tips)
	return isTips && tips.Height == p.Next.Height()
}

// HandleMessage implements dissemination.DataPlane.
func (p *Plane) HandleMessage(now time.Duration, sender *peers.Peer, message wire.Message) effect.List {
	p.detectPause(now)
	switch message := message.(type) {
	case wire.Prefix:
		return p.handlePrefix(now, sender, message)
	case wire.Tips:
		if message.Height != p.Current.Height() {
			return nil
		} else if p.current.hasFailedWithRanges {
			return append(p.core.HandleMessage(now, sender.Key(), message), effect.Wake{At: now})
		}
	}
	return p.core.HandleMessage(now, sender.Key(), message)
}

// HandleLoss implements dissemination.DataPlane.
func (p *Plane) HandleLoss(_ time.Duration, recipient *peers.Peer) effect.List {
	p.core.HandleLoss(recipient.Key())
	return nil
}

// IsObsolete selects a committed batch once its recipient has voted for the head, and so has it.
// The rest of the head's batches is less than the block that a late validator would download.
func (p *Plane) IsObsolete(recipient protocol.PublicKey, subject wire.Subject) bool {
	if subject.Kind != wire.KindBatch {
		return false
	}
	index, isValidator := p.Current.Validators().FindIndex(recipient)
	return p.core.IsObsolete(subject.Position, !isValidator || p.Current.HasVotedAtParent(index))
}

// AdvanceReceiving leaves the verification to the timers that AdvanceSending serves.
func (*Plane) AdvanceReceiving(time.Duration, bool) effect.List { return nil }

// PullPayload implements dissemination.DataPlane.
func (p *Plane) PullPayload(now time.Duration, demand dissemination.Demand) (hasArrived bool, effects effect.List) {
	state := p.findHeightState(demand.Height)
	ranges, source := demand.Contents.Ranges, lanes.Source{Proposer: state.view.At(int(demand.ProposerIndex)).Key()}
	if proposal := demand.Proposal; proposal != nil {
		if source.IsCopy = proposal.IsCopy; !proposal.IsCopy {
			state.rangesByBlock[proposal.Vote.BlockHash] = ranges
		}
		if !proposal.IsCopy && state == p.current {
			effects = p.sampleOverdue(proposal.Header)
		}
	}
	state.hasNamedRanges = state.hasNamedRanges || len(ranges) > 0
	effects.Add(p.core.RequireRanges(now, source, ranges)...)
	return p.core.CountReady(ranges, false) == len(ranges), effects
}

// FindPayload implements dissemination.DataPlane.
func (p *Plane) FindPayload(contents wire.Contents, requiresVerification bool) (dissemination.Payload, bool) {
	if p.core.CountReady(contents.Ranges, requiresVerification) < len(contents.Ranges) {
		return dissemination.Payload{}, false
	}
	return p.createPayload(contents, 0), true
}

// createPayload takes contents whose ranges are ready, and omits the ranges before start.
func (p *Plane) createPayload(contents wire.Contents, start int) dissemination.Payload {
	var parts []dissemination.Part
	for _, batch := range p.core.ListParts(contents.Ranges, start) {
		parts = append(parts, dissemination.Part{Transactions: batch.Transactions, InvalidIndexes: batch.InvalidIndexes})
	}
	return dissemination.NewPayload(contents, parts)
}

// HandleContents does nothing, because what a block omits stays in its lane.
func (*Plane) HandleContents(time.Duration, dissemination.ContentsKnown) effect.List { return nil }

// RecordExecution implements dissemination.DataPlane.
func (p *Plane) RecordExecution(transactions protocol.Transactions, duration time.Duration) {
	p.blockLimit.recordExecution(flowcontrol.CountUnits(transactions...), duration)
	p.core.SetBlockLimit(p.blockLimit.getLaneUnits())
}

// GetStatus implements dissemination.DataPlane.
func (p *Plane) GetStatus() dissemination.Status {
	status := dissemination.Status{MaxBlockUnits: p.blockLimit.getUnits(), IsOverloaded: p.sender.isOverloaded}
	if p.core != nil {
		core := p.core.GetStatus()
		status.DeliveryTimeout, status.IsCensored = core.RepairDelay+2*p.current.pullTime, p.current.isCensored
		if closing := p.current.closing; closing != nil {
			status.MaxBlockUnits += closing.excessUnits
		}
		status.ArrivedAt, status.HasWaitingTransactions = core.ArrivedAt, core.HasUnsettled || p.config.Pool.Len() > 0
	}
	return status
}

// IsBlockWithheld implements dissemination.DataPlane.
func (p *Plane) IsBlockWithheld() bool { return p.core.HasWithheldRanges() }

// CanShrink implements dissemination.DataPlane.
func (p *Plane) CanShrink(proposerIndex uint16) bool {
	return p.blockLimit.canShrink(p.core.CountUnits(p.Current.At(int(proposerIndex)).Key()))
}

// validatorPeers implements lanes.Peers for the current height.
type validatorPeers struct{ plane *Plane }

func (v validatorPeers) IsLive(key protocol.PublicKey) bool {
	view := v.plane.Current
	index, isValidator := view.Validators().FindIndex(key)
	return isValidator && view.IsVotingSteadily(index) && !slices.Contains(v.plane.suspended, index)
}

func (v validatorPeers) IsLagging(key protocol.PublicKey) bool {
	index, isValidator := v.plane.Current.Validators().FindIndex(key)
	return isValidator && !v.plane.Current.IsOffering(index) && v.plane.activeAt < v.plane.sparesLaggardsUntil
}

func (v validatorPeers) GetRoundTrip(key protocol.PublicKey) time.Duration {
	view := v.plane.Current
	if index, isValidator := view.Validators().FindIndex(key); isValidator && index != view.SelfIndex() {
		return view.At(index).RoundTrip()
	}
	return 0
}
