// Package selection decides which block this validator proposes in a round, and
// which blocks it endorses for a prevote. The voting rules still apply to those.
package selection

import (
	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/readiness"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// CollectBlock asks the caller to stream the forwarded transactions, and to close their block at the cutoff.
type CollectBlock struct{}

// ProposeSubset asks the caller to propose Payload, the undisputed part of an earlier round's block.
type ProposeSubset struct{ Payload dissemination.Payload }

// ProposeCertified asks the caller to sign and send Proposal, whose block has a prevote certificate.
type ProposeCertified struct{ Proposal wire.Proposal }

// BuildEmpty asks the caller to execute and endorse the empty block of a leaderless round.
type BuildEmpty struct{ Input rules.Input }

// Endorse asks the caller to endorse a certified block in a leaderless round.
type Endorse struct{ BlockHash protocol.Hash }

// Schedule is the part of *pacemaker.Pacemaker that a Selector reads.
type Schedule interface {
	IsLeaderless(round uint32) bool
	GetLeaderlessChoice() pacemaker.LeaderlessChoice
	MustPropose() bool
}

// Blocks is the part of *execution.Pipeline that a Selector reads.
type Blocks interface {
	FindCandidate(hash protocol.Hash) (execution.Candidate, bool)
}

// Config holds the dependencies of a Selector.
type Config struct {
	Schedule Schedule
	Blocks   Blocks
	// HasOwnBlock reports whether this node has chosen its block of the current round.
	HasOwnBlock          func() bool
	FindUndisputedSubset func() (dissemination.Payload, bool)
	NewView              func(height uint64, validators *protocol.ValidatorSet) *peers.View
}

// Selector derives its choices from the other components, so it has only queries.
type Selector struct {
	config        Config
	parent        *chain.Head
	current, next *peers.View
	state         consensus.State
}

// NewSelector returns a Selector. BeginHeight must precede any query.
func NewSelector(config Config) *Selector { return &Selector{config: config} }

// BeginHeight records that the child of parent is being decided.
func (s *Selector) BeginHeight(parent *chain.Head, current, next *peers.View, state consensus.State) {
	s.parent, s.current, s.next, s.state = parent, current, next, state
}

// SelectOwnBlock returns the next step toward this node's block of the current round, if it needs one.
func (s *Selector) SelectOwnBlock() effect.List {
	highest, isLeaderless := s.state.HighestCertificate(), s.config.Schedule.IsLeaderless(s.state.Round())
	switch {
	case s.state.CommitCertificate() != nil || s.state.Step() != 0:
		return nil
	case isLeaderless && s.config.Schedule.GetLeaderlessChoice() == pacemaker.ChoicePending:
		return nil
	case isLeaderless && highest != nil && s.config.Schedule.GetLeaderlessChoice() == pacemaker.ChoiceCertified:
		return effect.List{Endorse{BlockHash: highest.Ballot().BlockHash}}
	case s.config.HasOwnBlock():
		return nil
	case isLeaderless:
		// Every validator derives this block from the parent alone.
		return effect.List{BuildEmpty{rules.Input{TimeMs: s.parent.Header.TimeMs + 1, ProposerIndex: protocol.NoProposer, NextVersion: s.parent.System.Version}}}
	case !s.config.Schedule.MustPropose():
		return nil
	case highest != nil:
		certified, found := s.config.Blocks.FindCandidate(highest.Ballot().BlockHash)
		if !found {
			return nil
		}
		return effect.List{ProposeCertified{wire.Proposal{Header: certified.Block.Header, Certificate: new(highest.Certificate())}}}
	}
	if subset, found := s.config.FindUndisputedSubset(); found {
		return effect.List{ProposeSubset{Payload: subset}}
	}
	return effect.List{CollectBlock{}}
}

// EndorsesProposal applies to an accepted proposer's block the checks that are no
// validity rules, because they depend on this node. A prevote certificate waives them.
func (s *Selector) EndorsesProposal(wallTimeMs, confirmedTimeMs uint64, proposed wire.Proposal) bool {
	header, blockHash := proposed.Header, proposed.Vote.BlockHash
	return s.state.IsCertified(blockHash) ||
		header.ProposerIndex == proposed.Vote.ValidatorIndex &&
			s.current.AcceptsBlockTime(wallTimeMs, confirmedTimeMs, header.TimeMs) &&
			(header.NextVersion == header.Version || s.acceptsConfirmation(blockHash))
}

// acceptsConfirmation waits for the block's execution, because the block may itself change the validator set.
func (s *Selector) acceptsConfirmation(blockHash protocol.Hash) bool {
	block, _ := s.config.Blocks.FindCandidate(blockHash)
	return block.IsReproduced() &&
		readiness.AcceptsConfirmation(s.parent, s.current, s.next, s.config.NewView(s.next.Height()+1, block.Executed.System.NextValidators))
}
