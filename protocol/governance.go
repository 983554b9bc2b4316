package protocol

import (
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// MaxProposalActions bounds Propose.Actions.
const MaxProposalActions = 256

// KindDelegatedGovernance carries a Propose, Approve or Withdraw from protocol version 4.
const KindDelegatedGovernance Kind = 14

// Propose opens a governance proposal and approves it. A validator signs it.
// The actions take effect, in order and atomically, in the transaction that
// brings the approvals above two thirds of power.
type Propose struct{ Actions []Action }

// ComputeProposalID returns the ID of the proposal that a Propose transaction
// opens. The ID commits to the actions, and so does every approval.
func ComputeProposalID(id TransactionID) Hash { return ComputeHash(DomainGovernance, id[:]) }

// Format implements Operation. Its version is the lowest that has every action.
func (p Propose) Format() Format {
	format := Format{Version: 1, Kind: KindPropose}
	for _, action := range p.Actions {
		format.Version = max(format.Version, action.Kind().getFirstVersion())
	}
	return format
}

// EncodeTo implements codec.Encoder.
func (p Propose) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(len(p.Actions)))
	for _, action := range p.Actions {
		w.Uint8(uint8(action.Kind()))
		action.EncodeTo(w)
	}
}

// ReadPropose decodes a Propose. Execution validates the values of its actions.
func ReadPropose(r *codec.Reader) Propose {
	actions := codec.ReadList(r, MaxProposalActions, 1, readAction)
	if len(actions) == 0 {
		r.Failf("proposal has no action")
	} else if HasBurn(actions) && slices.ContainsFunc(actions, func(action Action) bool { return action.Kind() != ActionAuthorizeBurn }) {
		r.Failf("proposal mixes burns with other actions")
	}
	return Propose{Actions: actions}
}

// Approve adds the power of its signer, a validator, to an open proposal.
type Approve struct {
	ProposalID Hash `json:"proposal_id"`
}

// Format implements Operation.
func (Approve) Format() Format { return Format{Version: 1, Kind: KindApprove} }

// EncodeTo implements codec.Encoder.
func (a Approve) EncodeTo(w *codec.Writer) { a.ProposalID.EncodeTo(w) }

// ReadApprove decodes an Approve.
func ReadApprove(r *codec.Reader) Approve { return Approve{ProposalID: ReadHash(r)} }

// Withdraw removes its signer's approval from an open proposal. Signed by the
// proposer, it closes the proposal.
type Withdraw Approve

// Format implements Operation.
func (Withdraw) Format() Format { return Format{Version: 1, Kind: KindWithdraw} }

// EncodeTo implements codec.Encoder.
func (a Withdraw) EncodeTo(w *codec.Writer) { Approve(a).EncodeTo(w) }

// ReadWithdraw decodes a Withdraw.
func ReadWithdraw(r *codec.Reader) Withdraw { return Withdraw(ReadApprove(r)) }

// Proposal is an open governance proposal: the value at ComputeProposalKey.
type Proposal struct {
	ID       Hash
	Proposer PublicKey
	// ExpiryMs is the last block time at which the proposal is open.
	ExpiryMs uint64
	Actions  []Action
	// Approvals lists current validators in the order of their approval.
	Approvals []PublicKey
	// ApprovedPower is the current power of Approvals.
	ApprovedPower uint64
}

// ReplacesAllParameters reports whether an action is a SetParameters.
func (p *Proposal) ReplacesAllParameters() bool {
	return slices.ContainsFunc(p.Actions, func(action Action) bool { return action.Kind() == ActionSetParameters })
}

// EncodeTo implements codec.Encoder.
func (p *Proposal) EncodeTo(w *codec.Writer) {
	p.ID.EncodeTo(w)
	p.Proposer.EncodeTo(w)
	w.Uint64(p.ExpiryMs)
	Propose{Actions: p.Actions}.EncodeTo(w)
	codec.WriteList(w, p.Approvals)
	w.Uint64(p.ApprovedPower)
}

// ReadProposal decodes a Proposal.
func ReadProposal(r *codec.Reader) *Proposal {
	return &Proposal{
		ID: ReadHash(r), Proposer: ReadPublicKey(r), ExpiryMs: r.Uint64(), Actions: ReadPropose(r).Actions,
		Approvals: codec.ReadList(r, MaxValidators, PublicKeySize, ReadPublicKey), ApprovedPower: r.Uint64(),
	}
}
