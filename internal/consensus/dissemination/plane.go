package dissemination

import (
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// DataPlane moves transactions from the mempool of the node that admitted them to every validator. It affects only
// speed: a block is a list of transactions that must match its header, and a certified block can always be pulled whole.
// BeginHeight precedes any other call. A plane keeps the mempool's admission limit up to date.
type DataPlane interface {
	BeginHeight(now time.Duration, height Height) effect.List
	// EnterRound follows a failed round. Height.State is already in the next one.
	EnterRound(now time.Duration, failure RoundFailure) effect.List
	// FinishHeight takes the committed block, whose transactions have left the mempool.
	FinishHeight(now time.Duration, block CommittedBlock) (Inclusion, effect.List)

	// IsEarly reports whether message must wait for a later height or round. The caller then delivers it again.
	IsEarly(message wire.Message) bool
	// HandleMessage takes every message that no other component handles. sender may be this node.
	HandleMessage(now time.Duration, sender *peers.Peer, message wire.Message) effect.List
	// HandleLoss reports that messages to recipient may have been lost.
	HandleLoss(now time.Duration, recipient *peers.Peer) effect.List
	// IsObsolete reports whether a queued message can be canceled. It is asked at each new height, round and certificate.
	IsObsolete(recipient protocol.PublicKey, subject wire.Subject) bool

	// AdvanceSending passes on the transactions of the mempool, if this node is a validator.
	AdvanceSending(now time.Duration, conditions SendingConditions) effect.List
	// PrepareNextBlock is called while this node could propose. cutoffAt is that of the next height.
	PrepareNextBlock(now, cutoffAt time.Duration) effect.List
	// CloseBlock is called until this node has chosen its block of the current round. It reports Closed from cutoffAt on.
	CloseBlock(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List

	// AdvanceReceiving verifies what has arrived. It is not called while this node downloads the blocks of passed heights.
	AdvanceReceiving(now time.Duration, isExecuting bool) effect.List
	// AdvancePrefix reports PrefixExtended from startAt on. parent is the head or an executed block of the current height.
	AdvancePrefix(now, startAt time.Duration, parent *chain.Head) effect.List
	// PullPayload requests what is missing of an outline or a proposal, and is repeated until FindPayload
	// succeeds. hasArrived means that only local work remains.
	PullPayload(now time.Duration, demand Demand) (hasArrived bool, effects effect.List)
	// FindPayload succeeds once all parts of contents are here and, if required, their signatures have been checked.
	FindPayload(contents wire.Contents, requiresVerification bool) (Payload, bool)
	// HandleContents takes the transactions of the accepted outline, or of this node's own.
	HandleContents(now time.Duration, block ContentsKnown) effect.List
	// RecordExecution takes the time that this node needed for the transactions of a block of any round.
	RecordExecution(transactions protocol.Transactions, duration time.Duration)

	GetStatus() Status
	// CanShrink reports whether a smaller block than the proposer's at the current height would take much less local work.
	CanShrink(proposerIndex uint16) bool
	// IsBlockWithheld reports whether another validator than the proposer has withheld a part of this round's block.
	IsBlockWithheld() bool
}

// OverlappingPlane is a DataPlane that can form and deliver a block of the next height before its parent commits.
type OverlappingPlane interface {
	DataPlane
	// CloseNextBlock is CloseBlock for round 0 of a child of parent, an executed block of the current height.
	CloseNextBlock(now, cutoffAt time.Duration, wallTimeMs uint64, parent *chain.Head) effect.List
}

// Height describes the height that is being decided.
type Height struct {
	Parent        *chain.Head
	Current, Next *peers.View
	State         consensus.State
	// NetworkHeight is the highest committed height that peers have shown.
	NetworkHeight uint64
}

// RoundFailure describes the round that has just failed.
type RoundFailure struct {
	// IsAttemptSlow means that the block of SlowProposerIndex timed out, although that proposer and a quorum were online.
	IsAttemptSlow     bool
	SlowProposerIndex uint16
	// HasHalfPrevoted means that the slow attempt lacked only slow voters.
	HasHalfPrevoted    bool
	WasOwnProposalLate bool
	// NextRoundDuration runs from the cutoff of the new round until it must have committed.
	NextRoundDuration time.Duration
}

// CommittedBlock describes the block of the current height, and how this node saw it being decided.
type CommittedBlock struct {
	Head         *chain.Head
	Transactions protocol.Transactions
	// Contents formed the block. It is nil if that is unknown, as for a downloaded block.
	Contents *wire.Contents
	// OwnUnits of Transactions were pending in this node's mempool.
	OwnUnits int
	// InclusionDeadline is the cutoff to which the block's proposer can be held.
	InclusionDeadline time.Duration
	// IsAfterOutage means that the height exceeded the bound on block gaps.
	IsAfterOutage bool
	// DecisionDuration runs from the cutoff, and is zero if this node saw no proposal. ExecutionDuration is local.
	DecisionDuration, ExecutionDuration time.Duration
}

// Inclusion holds the units by which the reporter judges whether a proposer has censored. Its fields are those of reporting.Turn.
type Inclusion struct{ IncludedCount, OmittedCount, GuaranteedCount int }

// SendingConditions is what a DataPlane needs to know in order to send.
type SendingConditions struct {
	// Cutoffs lists the turns that may still take transactions, in order. It is empty while their proposers are unknown.
	Cutoffs []pacemaker.Cutoff
	// UplinkRate is in bytes per second, or sendqueue.Unlimited.
	UplinkRate int
	// IsRoundFailing means that this node has complained about the current round, or has timed out in it.
	IsRoundFailing bool
	// IsDownloading means that the network is past the current height.
	IsDownloading bool
}

// Demand is an outline or a proposal whose payload is needed.
type Demand struct {
	// Height is the current one or, for an OverlappingPlane, the next.
	Height        uint64
	Contents      wire.Contents
	ProposerIndex uint16
	// Proposal is nil for an outline.
	Proposal *Proposal
	// HasSlowLink means that the missing parts are probably queued for this node.
	HasSlowLink bool
}

// Status is what the other components read of a DataPlane.
type Status struct {
	// ArrivedAt is when the last part of a block of the current height arrived, or zero.
	ArrivedAt time.Duration
	// DeliveryTimeout is how long the next missing part may take to arrive, before the whole block is requested.
	DeliveryTimeout time.Duration
	// Target is the turn to whose proposer this node has been forwarding. It is zero if forwarding does not depend on turns.
	Target pacemaker.Slot
	// MaxBlockUnits bounds this node's blocks, and a follower's message to its upstream peer.
	MaxBlockUnits int
	// IsOverloaded reports a lasting backlog.
	IsOverloaded bool
	// HasWaitingTransactions means that this node knows of a transaction that no committed block holds.
	HasWaitingTransactions bool
	// IsCensored means that the preferred proposers have omitted a transaction for seconds, so round 0 of the current height should fail.
	IsCensored bool
	// NeedsForwarding means that a proposer has no transactions until their senders know that it is the proposer.
	NeedsForwarding bool
}

// PrefixExtended reports further verified transactions with which the child of Parent is expected to start.
type PrefixExtended struct {
	Parent  *chain.Head
	Payload Payload
	// IsFirst is set unless the transactions follow those of the previous report.
	IsFirst bool
}
