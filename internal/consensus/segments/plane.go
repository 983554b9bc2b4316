package segments

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Plane joins the components of this package into a dissemination.DataPlane, whose comments describe its methods.
type Plane struct {
	config    Config
	height    dissemination.Height
	flow      *flowcontrol.Controller
	forwarder *Forwarder
	builder   *Builder
	receiver  *Receiver
}

// NewPlane returns a Plane with the initial limits.
func NewPlane(config Config) *Plane {
	flow := flowcontrol.NewController()
	config.Limits = flow
	receiver := NewReceiver(config)
	return &Plane{config: config, flow: flow, forwarder: NewForwarder(config), builder: NewBuilder(config, receiver), receiver: receiver}
}

// BeginHeight implements dissemination.DataPlane.
func (p *Plane) BeginHeight(_ time.Duration, height dissemination.Height) effect.List {
	isFirst := p.height.Current == nil
	p.height = height
	p.flow.BeginHeight(height.Current)
	p.forwarder.BeginHeight(height.Current)
	p.builder.BeginHeight(height.Current, height.Next, height.State, height.Parent.Header.TimeMs)
	p.receiver.BeginHeight(height.Current, height.Next, height.State)
	if isFirst {
		return nil
	}
	return p.receiver.AnnounceArrival(height.NetworkHeight)
}

// EnterRound lowers the limits by the size of the failed block.
func (p *Plane) EnterRound(_ time.Duration, failure dissemination.RoundFailure) effect.List {
	selfIndex := p.height.Current.SelfIndex()
	if failure.IsAttemptSlow {
		units := p.receiver.CountUnits(failure.SlowProposerIndex)
		p.flow.HandleFailedRound(units, failure.HasHalfPrevoted)
		if failure.HasHalfPrevoted && int(failure.SlowProposerIndex) == selfIndex {
			p.flow.HandleFailedOwnBlock(units)
		}
	}
	// Other validators cannot tell a slow proposer from a faulty one, so only the proposer lowers its limit.
	if failure.WasOwnProposalLate {
		if units := p.receiver.CountUnits(uint16(selfIndex)); units > 0 {
			p.flow.LimitRetry(units)
		}
	}
	p.builder.EnterRound()
	p.flow.EnterRound(failure.NextRoundDuration)
	return nil
}

// FinishHeight implements dissemination.DataPlane.
func (p *Plane) FinishHeight(_ time.Duration, block dissemination.CommittedBlock) (dissemination.Inclusion, effect.List) {
	p.builder.FinishHeight(block.Transactions)
	leftBehindUnits, omittedUnits := p.forwarder.FinishHeight(block.InclusionDeadline)
	inclusion := dissemination.Inclusion{IncludedCount: block.OwnUnits, OmittedCount: omittedUnits, GuaranteedCount: p.flow.GetGuaranteedCount()}
	return inclusion, p.flow.HandleCommit(flowcontrol.Commit{
		Units: flowcontrol.CountUnits(block.Transactions...), OwnUnits: block.OwnUnits, LeftBehindUnits: leftBehindUnits,
		IsLeaderless: block.Head.Header.ProposerIndex == protocol.NoProposer, IsAfterOutage: block.IsAfterOutage,
		DecisionDuration: block.DecisionDuration, ExecutionDuration: block.ExecutionDuration,
	})
}

// IsEarly implements dissemination.DataPlane.
func (p *Plane) IsEarly(message wire.Message) bool {
	return isEarly(message, p.height.Current.Height(), p.height.State.Round())
}

func isEarly(message wire.Message, height uint64, round uint32) bool {
	switch message := message.(type) {
	case wire.Shard:
		header := &message.Header
		isForNextBlock := header.Height == height+1 && header.Round == 0
		return (header.Height > height && !isForNextBlock) || (header.Height == height && header.Round > round)
	case wire.Forward:
		// A correct sender is at most two heights ahead of a proposer that it expects.
		return message.Height == height+2
	case wire.HelloReply:
		// One of its forms has the capability of lanes, but the handshake needs it under every version.
		return false
	}
	// A validator that commits the last block of segments earlier already uses lanes.
	return message.Kind().Capability() == wire.CapabilityLanes && message.Kind().WithoutRanges() == message.Kind()
}

// HandleMessage implements dissemination.DataPlane.
func (p *Plane) HandleMessage(now time.Duration, sender *peers.Peer, message wire.Message) effect.List {
	switch message := message.(type) {
	case wire.Forward:
		return p.builder.HandleForward(now, sender, message)
	case wire.Credit:
		p.forwarder.HandleCredit(sender, message)
	case wire.Shard:
		p.receiver.RecordShardHeight(now, sender, message.Header.Height)
		return p.receiver.HandleShard(now, message)
	case wire.SegmentRequest:
		return p.config.ServeSegment(now, sender.Key(), p.receiver.FindCompleteSegment(message.Hash))
	}
	return nil
}

// HandleLoss implements dissemination.DataPlane.
func (p *Plane) HandleLoss(_ time.Duration, recipient *peers.Peer) effect.List {
	p.forwarder.HandleLoss(recipient)
	return nil
}

// IsObsolete implements dissemination.DataPlane.
func (p *Plane) IsObsolete(recipient protocol.PublicKey, subject wire.Subject) bool {
	return p.receiver.IsShardObsolete(recipient, subject)
}

// AdvanceSending implements dissemination.DataPlane.
func (p *Plane) AdvanceSending(now time.Duration, conditions dissemination.SendingConditions) effect.List {
	blockInterval := time.Duration(p.height.Parent.System.Parameters.BlockIntervalMs) * time.Millisecond
	p.flow.SetLinkRate(p.receiver.SetUplinkRate(conditions.UplinkRate), blockInterval)
	if len(conditions.Cutoffs) == 0 {
		return nil
	}
	return p.forwarder.Advance(now, conditions.Cutoffs)
}

// PrepareNextBlock streams the block of the next height if this node proposes it.
func (p *Plane) PrepareNextBlock(now, cutoffAt time.Duration) effect.List {
	if !p.config.Schedule.CanStreamNextBlock(p.builder.IsNextBlockLarge()) {
		return nil
	}
	return p.builder.AdvanceNext(now, cutoffAt)
}

// CloseBlock implements dissemination.DataPlane.
func (p *Plane) CloseBlock(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List {
	return p.builder.Advance(now, cutoffAt, wallTimeMs)
}

// AdvanceReceiving implements dissemination.DataPlane.
func (p *Plane) AdvanceReceiving(now time.Duration, isExecuting bool) effect.List {
	return p.receiver.AdvanceSegments(now, isExecuting)
}

// AdvancePrefix implements dissemination.DataPlane.
func (p *Plane) AdvancePrefix(now, startAt time.Duration, parent *chain.Head) effect.List {
	return p.receiver.AdvancePrefix(now, startAt, parent)
}

// PullPayload pulls nothing for an outline, whose last segments are still on their way.
func (p *Plane) PullPayload(now time.Duration, demand dissemination.Demand) (hasArrived bool, effects effect.List) {
	if demand.Proposal == nil {
		return false, nil
	}
	return p.receiver.PullSegments(now, demand.Proposal, demand.HasSlowLink)
}

// FindPayload implements dissemination.DataPlane.
func (p *Plane) FindPayload(contents wire.Contents, requiresVerification bool) (dissemination.Payload, bool) {
	return p.receiver.store.current.findPayload(contents, requiresVerification)
}

// HandleContents implements dissemination.DataPlane.
func (p *Plane) HandleContents(now time.Duration, block dissemination.ContentsKnown) effect.List {
	return p.forwarder.HandleContents(now, block)
}

// RecordExecution does nothing, because the capacity filter takes only committed blocks.
func (*Plane) RecordExecution(protocol.Transactions, time.Duration) {}

// GetStatus implements dissemination.DataPlane.
func (p *Plane) GetStatus() dissemination.Status {
	status := dissemination.Status{Target: p.forwarder.target, MaxBlockUnits: p.flow.GetCapacity(), IsOverloaded: p.flow.IsOverloaded(), NeedsForwarding: true}
	if current := p.receiver.store.current; current != nil {
		status.ArrivedAt = current.decodedAt
		status.HasWaitingTransactions = len(current.ordered) > 0 || p.builder.current.receivedUnits > 0 || p.config.Pool.Len() > 0
	}
	return status
}

// IsBlockWithheld is false, because every segment is the proposer's own.
func (*Plane) IsBlockWithheld() bool { return false }

// CanShrink implements dissemination.DataPlane.
func (p *Plane) CanShrink(proposerIndex uint16) bool {
	return p.flow.CanShrink(p.receiver.CountUnits(proposerIndex))
}
