package rules

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
)

// System is the decoded state, apart from balances and supplies, after some
// height. It governs the next height. It is immutable once Execute or
// LoadSystem has returned it.
type System struct {
	Genesis     protocol.Hash
	Version     protocol.Version
	RulesDigest protocol.Hash
	// Validators certify the next height.
	Validators *protocol.ValidatorSet
	// NextValidators certify the height after that. As the latest known set,
	// they are the ones who signal, propose and approve.
	NextValidators *protocol.ValidatorSet
	Regions        RegionState
	Parameters     protocol.Parameters
	// Assets is indexed by protocol.AssetID.
	Assets       []protocol.Asset
	PausedAssets protocol.AssetSet
	// Signals holds the latest signal of each of NextValidators that sent one.
	Signals map[protocol.PublicKey]*protocol.Signal
	// GovernanceAccounts is replaced, never modified.
	GovernanceAccounts protocol.GovernanceAccounts
	// Schedule is zero unless an upgrade is scheduled.
	Schedule Schedule
	// NotBeforeMs is the earliest block time that governance has set for the next version, or 0.
	NotBeforeMs uint64
	// Proposals lists the open governance proposals, oldest first.
	Proposals       []*protocol.Proposal
	ClosedProposals protocol.ClosedProposals
	// Proposers is nil until a validator has reported a proposer.
	Proposers     *election.Record
	PaymentPolicy protocol.PaymentPolicy
}

// HasAsset reports whether asset is defined.
func (s *System) HasAsset(asset protocol.AssetID) bool { return uint64(asset) < uint64(len(s.Assets)) }

// FindSignal returns the latest committed signal of validator.
func (s *System) FindSignal(validator protocol.PublicKey) (protocol.Signal, bool) {
	if signal := s.Signals[validator]; signal != nil {
		return *signal, true
	}
	return protocol.Signal{}, false
}

// FindProposalIndex returns the index in Proposals of the proposal with id.
func (s *System) FindProposalIndex(id protocol.Hash) (int, bool) {
	index := slices.IndexFunc(s.Proposals, func(proposal *protocol.Proposal) bool { return proposal.ID == id })
	return index, index >= 0
}

// clone returns a copy in which signals and proposals can be replaced and
// assets and closed proposals appended. The pointed-to values remain shared.
func (s *System) clone() *System {
	clone := *s
	clone.Assets = slices.Clip(s.Assets)
	clone.ClosedProposals = slices.Clip(s.ClosedProposals)
	clone.Proposals = slices.Clone(s.Proposals)
	if clone.Signals = maps.Clone(s.Signals); clone.Signals == nil {
		clone.Signals = map[protocol.PublicKey]*protocol.Signal{}
	}
	return &clone
}
