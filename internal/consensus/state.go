package consensus

import (
	"cmp"

	"nerova.example/ledger/protocol"
)

// State is the read-only part of a Machine, for the components around it.
type State interface {
	Round() uint32
	Step() protocol.VoteType
	IsVoting() bool
	HighestCertificate() *protocol.VerifiedCertificate
	CommitCertificate() *protocol.VerifiedCertificate
	LeadingCertificate() *protocol.VerifiedCertificate
	FindCertifiedRound(blockHash protocol.Hash) (uint32, bool)
	IsCertified(blockHash protocol.Hash) bool
	IsDecided(blockHash protocol.Hash) bool
	HasTimedOut(validatorIndex int, round uint32) bool
	FindVote(validatorIndex int, round uint32, voteType protocol.VoteType) (protocol.Hash, bool)
	ListPrevoters(round uint32, blockHash protocol.Hash) []int
	SumPrevotePower(round uint32, blockHash protocol.Hash) uint64
}

// LeadingCertificate returns the commit certificate, else the highest prevote certificate, else nil.
func (m *Machine) LeadingCertificate() *protocol.VerifiedCertificate {
	return cmp.Or(m.commit, m.highest)
}

// IsDecided reports whether the block has the commit certificate.
func (m *Machine) IsDecided(blockHash protocol.Hash) bool {
	return m.commit != nil && m.commit.Ballot().BlockHash == blockHash
}

// IsCertified reports whether the block has a prevote or a commit certificate.
func (m *Machine) IsCertified(blockHash protocol.Hash) bool {
	_, isPrevoted := m.certifiedRound[blockHash]
	return isPrevoted || m.IsDecided(blockHash)
}

// SumPrevotePower returns the power that has prevoted the block in round.
func (m *Machine) SumPrevotePower(round uint32, blockHash protocol.Hash) uint64 {
	if tally := m.tallies[tallyKey{round, protocol.VotePrevote}]; tally != nil {
		return tally.power[blockHash]
	}
	return 0
}
