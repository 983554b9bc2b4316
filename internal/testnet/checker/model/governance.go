package model

import (
	"fmt"
	"maps"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

type proposal struct {
	actions   []protocol.Action
	approvals map[protocol.PublicKey]bool
}

// Governance follows proposals, to keep the assets of a Ledger current. It judges
// who may take part and when a proposal is enacted, and trusts the other result codes.
type Governance struct {
	ledger    *Ledger
	powers    map[protocol.PublicKey]uint64
	proposals map[protocol.Hash]proposal
}

// NewGovernance returns the governance of ledger at genesis.
func NewGovernance(ledger *Ledger, validators []protocol.Validator) *Governance {
	g := &Governance{ledger: ledger, powers: map[protocol.PublicKey]uint64{}, proposals: map[protocol.Hash]proposal{}}
	for _, validator := range validators {
		g.powers[validator.PublicKey] = validator.Power
	}
	return g
}

// ApplyResult takes a validator's transaction with its committed result, and
// returns an error if that result is impossible.
func (g *Governance) ApplyResult(transaction *protocol.Transaction, code protocol.ResultCode) error {
	r, validator, format := codec.NewReader(transaction.Payload()), transaction.Signer(0), transaction.Format()
	if format.Kind == protocol.KindDelegatedGovernance {
		validator, format = account.ReadGovernancePrefix(r)
	}
	if format.Kind < protocol.KindPropose || format.Kind > protocol.KindWithdraw {
		return nil
	}
	isAuthorized := g.powers[validator] > 0 && g.ledger.hasAuthority([]protocol.Address{validator.Address()}, listSignerAddresses(transaction))
	if isAuthorized == (code == protocol.ResultUnauthorized) {
		return fmt.Errorf("result is %s, but the signers' authority for validator %s is %t", code, validator, isAuthorized)
	} else if code != protocol.ResultSucceeded {
		return nil
	}
	id := protocol.ComputeProposalID(transaction.ID())
	if format.Kind == protocol.KindPropose {
		g.proposals[id] = proposal{actions: protocol.ReadPropose(r).Actions, approvals: map[protocol.PublicKey]bool{}}
	} else {
		id = protocol.ReadHash(r)
	}
	open, isOpen := g.proposals[id]
	if !isOpen {
		return fmt.Errorf("result is %s, but proposal %s is not open", code, id)
	}
	if open.approvals[validator] = format.Kind != protocol.KindWithdraw; open.approvals[validator] && g.hasQuorum(open) {
		delete(g.proposals, id)
		g.enactActions(open.actions)
	}
	return r.Finish()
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

func (g *Governance) enactActions(actions []protocol.Action) {
	for _, action := range actions {
		switch action := action.(type) {
		case protocol.AddValidator:
			g.powers[action.PublicKey] = action.Power
		case protocol.RemoveValidator:
			g.powers[action.PublicKey] = 0
		case protocol.SetPower:
			g.powers[action.PublicKey] = action.Power
		case protocol.RotateKey:
			g.powers[action.NewKey], g.powers[action.OldKey] = g.powers[action.OldKey], 0
		case protocol.AddAsset:
			g.ledger.assets = append(g.ledger.assets, Asset{Issuer: action.Issuer})
		case protocol.SetIssuer:
			if int(action.Asset) < len(g.ledger.assets) {
				g.ledger.assets[action.Asset].Issuer = action.Issuer
			}
		}
	}
	for _, open := range g.proposals {
		maps.DeleteFunc(open.approvals, func(validator protocol.PublicKey, _ bool) bool { return g.powers[validator] == 0 })
	}
}
