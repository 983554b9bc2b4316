package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

// keptAccountsVersion is the first version in which a rotation keeps the governance account.
const keptAccountsVersion protocol.Version = 5

type proposal struct {
	proposer  protocol.PublicKey
	expiryMs  uint64
	actions   []protocol.Action
	approvals map[protocol.PublicKey]bool
}

// Governance follows proposals, to keep the assets of a Ledger current. It checks
// who may take part and when a proposal is enacted, and trusts the other result codes.
type Governance struct {
	ledger    *Ledger
	powers    map[protocol.PublicKey]uint64
	proposals map[protocol.Hash]proposal
	// keptAccounts holds the governance accounts that rotations have kept.
	keptAccounts       map[protocol.PublicKey]protocol.Address
	proposalLifetimeMs uint64
	regions            map[protocol.PublicKey]string
	preferredRegions   []string
	// notBefore is the last activation time that was enacted.
	notBefore protocol.SetActivationTime
}

// NewGovernance returns the governance of ledger at genesis.
func NewGovernance(ledger *Ledger, validators []protocol.Validator, parameters protocol.Parameters) *Governance {
	g := &Governance{
		ledger: ledger, powers: map[protocol.PublicKey]uint64{}, proposals: map[protocol.Hash]proposal{},
		keptAccounts: map[protocol.PublicKey]protocol.Address{}, proposalLifetimeMs: parameters.ProposalLifetimeMs,
		regions: map[protocol.PublicKey]string{},
	}
	ledger.governance = g
	for _, validator := range validators {
		g.powers[validator.PublicKey] = validator.Power
	}
	return g
}

// ApplyResult takes a validator's transaction with its committed result, and
// returns an error if that result is impossible.
func (g *Governance) ApplyResult(header *protocol.Header, transaction *protocol.Transaction, code protocol.ResultCode) error {
	r, validator, format := codec.NewReader(transaction.Payload()), transaction.Signer(0), transaction.Format()
	if format.Kind == protocol.KindDelegatedGovernance {
		validator, format = account.ReadGovernancePrefix(r)
	}
	if format.Kind < protocol.KindPropose || format.Kind > protocol.KindWithdraw {
		return nil
	}
	isAuthorized := g.powers[validator] > 0 && g.ledger.hasAuthority([]protocol.Address{g.findAccount(validator)}, listSignerAddresses(transaction))
	if isAuthorized == (code == protocol.ResultUnauthorized) {
		return fmt.Errorf("result is %s, but the signers' authority for validator %s is %t", code, validator, isAuthorized)
	} else if code != protocol.ResultSucceeded {
		return nil
	}
	id := protocol.ComputeProposalID(transaction.ID())
	if format.Kind == protocol.KindPropose {
		g.proposals[id] = proposal{
			proposer: validator, expiryMs: header.TimeMs + g.proposalLifetimeMs,
			actions: protocol.ReadPropose(r).Actions, approvals: map[protocol.PublicKey]bool{},
		}
	} else {
		id = protocol.ReadHash(r)
	}
	open, isOpen := g.proposals[id]
	if !isOpen {
		return fmt.Errorf("result is %s, but proposal %s is not open", code, id)
	}
	open.approvals[validator] = format.Kind != protocol.KindWithdraw
	if open.approvals[validator] && g.hasQuorum(open) && !protocol.HasBurn(open.actions) {
		delete(g.proposals, id)
		return cmp.Or(g.enactActions(header, open.actions), r.Finish())
	} else if !open.approvals[open.proposer] {
		delete(g.proposals, id)
	}
	return r.Finish()
}

func (g *Governance) findAccount(validator protocol.PublicKey) protocol.Address {
	return cmp.Or(g.keptAccounts[validator], validator.Address())
}

func (g *Governance) rotateKey(version protocol.Version, rotation protocol.RotateKey) {
	g.powers[rotation.NewKey], g.powers[rotation.OldKey] = g.powers[rotation.OldKey], 0
	kept := g.findAccount(rotation.OldKey)
	delete(g.keptAccounts, rotation.OldKey)
	if version >= keptAccountsVersion && !g.ledger.hasAuthority([]protocol.Address{kept}, []protocol.Address{rotation.OldKey.Address()}) {
		g.keptAccounts[rotation.NewKey] = kept
	}
}

// executeAuthorizedBurn calls execute if a quorum has approved burn, and consumes that approval if it succeeds.
func (g *Governance) executeAuthorizedBurn(timeMs uint64, burn account.BurnFrozen, execute func() protocol.ResultCode) protocol.ResultCode {
	open, isOpen := g.proposals[burn.ProposalID]
	if !isOpen || open.expiryMs < timeMs {
		return protocol.ResultUnknownProposal
	}
	index := slices.Index(open.actions, protocol.Action(burn.AuthorizeBurn))
	if index < 0 || !g.hasQuorum(open) {
		return protocol.ResultUnauthorized
	}
	if code := execute(); code != protocol.ResultSucceeded {
		return code
	}
	open.actions = slices.Delete(open.actions, index, index+1)
	if g.proposals[burn.ProposalID] = open; len(open.actions) == 0 {
		delete(g.proposals, burn.ProposalID)
	}
	return protocol.ResultSucceeded
}

func (g *Governance) hasQuorum(open proposal) bool {
	var approvedPower, totalPower uint64
	for validator, power := range g.powers {
		if totalPower += power; open.approvals[validator] {
			approvedPower += power
		}
	}
	return 3*approvedPower > 2*totalPower
}

func (g *Governance) enactActions(header *protocol.Header, actions []protocol.Action) (err error) {
	var retentionMs uint64
	for _, action := range actions {
		err = cmp.Or(err, g.applyRegionAction(header.Version, action))
		switch action := action.(type) {
		case protocol.AddValidator:
			g.powers[action.PublicKey] = action.Power
		case protocol.RemoveValidator:
			g.powers[action.PublicKey] = 0
			delete(g.keptAccounts, action.PublicKey)
		case protocol.SetPower:
			g.powers[action.PublicKey] = action.Power
		case protocol.RotateKey:
			g.rotateKey(header.Version, action)
		case protocol.SetPaymentRetention:
			retentionMs = action.RetentionMs
		case protocol.SetParameters:
			g.proposalLifetimeMs = action.ProposalLifetimeMs
		case protocol.UpdateParameters:
			g.proposalLifetimeMs = cmp.Or(action.ProposalLifetimeMs, g.proposalLifetimeMs)
		case protocol.AddAsset:
			g.ledger.assets = append(g.ledger.assets, Asset{Issuer: action.Issuer})
		case protocol.SetIssuer:
			if int(action.Asset) < len(g.ledger.assets) {
				g.ledger.assets[action.Asset].Issuer = action.Issuer
			}
		}
	}
	if retentionMs != 0 {
		g.ledger.setRetention(header.TimeMs, retentionMs)
	}
	maps.DeleteFunc(g.proposals, func(_ protocol.Hash, open proposal) bool { return g.powers[open.proposer] == 0 })
	for _, open := range g.proposals {
		maps.DeleteFunc(open.approvals, func(validator protocol.PublicKey, _ bool) bool { return g.powers[validator] == 0 })
	}
	return cmp.Or(err, g.checkPreference(actions))
}
