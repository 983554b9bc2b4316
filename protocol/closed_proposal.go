package protocol

import (
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

// KeyClosedProposals has at most one entry, at ComputeSystemKey, from protocol version 6.
const KeyClosedProposals KeyKind = 32

// The state keeps the last MaxClosedProposalsPerProposer of each proposer, so that
// no validator displaces another's, and of those the last MaxClosedProposals.
const (
	MaxClosedProposals            = 1024
	MaxClosedProposalsPerProposer = 16
)

// ProposalOutcome is how a proposal ended.
type ProposalOutcome uint8

// The outcomes. Values are frozen.
const (
	// ProposalEnacted also ends a proposal whose last burn the issuer has carried out.
	ProposalEnacted ProposalOutcome = 1
	// ProposalFailed means that the actions were invalid at the last approval.
	ProposalFailed    ProposalOutcome = 2
	ProposalWithdrawn ProposalOutcome = 3
	ProposalExpired   ProposalOutcome = 4
	// ProposalOutdated means that it would have replaced all parameters after another proposal changed one.
	ProposalOutdated     ProposalOutcome = 5
	ProposalProposerLeft ProposalOutcome = 6
)

var proposalOutcomeNames = [...]string{
	ProposalEnacted: "enacted", ProposalFailed: "failed", ProposalWithdrawn: "withdrawn",
	ProposalExpired: "expired", ProposalOutdated: "outdated", ProposalProposerLeft: "proposer_left",
}

func (o ProposalOutcome) String() string {
	if o != 0 && int(o) < len(proposalOutcomeNames) {
		return proposalOutcomeNames[o]
	}
	return fmt.Sprintf("outcome_%d", uint8(o))
}

// ClosedProposal records the end of a proposal.
type ClosedProposal struct {
	ID       Hash
	Proposer PublicKey
	// Height is that of the block that closed it.
	Height  uint64
	Outcome ProposalOutcome
	// Code is ResultSucceeded unless Outcome is ProposalFailed.
	Code ResultCode
}

// EncodeTo implements codec.Encoder.
func (c ClosedProposal) EncodeTo(w *codec.Writer) {
	c.ID.EncodeTo(w)
	c.Proposer.EncodeTo(w)
	w.Uint64(c.Height)
	w.Uint8(uint8(c.Outcome))
	w.Uint8(uint8(c.Code))
}

// ClosedProposals is the state value of KeyClosedProposals, oldest first.
type ClosedProposals []ClosedProposal

// EncodeTo implements codec.Encoder.
func (c ClosedProposals) EncodeTo(w *codec.Writer) { codec.WriteList(w, c) }

// ReadClosedProposals decodes the state value of KeyClosedProposals, which may be absent.
func ReadClosedProposals(r *codec.Reader) ClosedProposals {
	if r.Len() == 0 {
		return nil
	}
	return codec.ReadList(r, MaxClosedProposals, HashSize+PublicKeySize, func(r *codec.Reader) ClosedProposal {
		return ClosedProposal{ID: ReadHash(r), Proposer: ReadPublicKey(r), Height: r.Uint64(), Outcome: ProposalOutcome(r.Uint8()), Code: ResultCode(r.Uint8())}
	})
}
