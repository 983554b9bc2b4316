package v3

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/settlement"
)

// position is the sum of a settlement's legs for one account. Gross sums may
// exceed 128 bits even if the net result does not, so the exact net change is
// credits - debits + carry * 2^128.
type position struct {
	account         rules.Account
	credits, debits protocol.Amount
	carry           int
	isDebited       bool
}

func (p *position) addCredit(amount protocol.Amount) {
	var ok bool
	if p.credits, ok = p.credits.Add(amount); !ok {
		p.carry++
	}
}

func (p *position) addDebit(amount protocol.Amount) {
	var ok bool
	if p.debits, ok = p.debits.Add(amount); !ok {
		p.carry--
	}
	p.isDebited = true
}

// netting is the instruction of a settlement. Positions are in order of first
// appearance, the debited account of a leg before the credited one.
type netting struct{ positions []position }

func decodeSettlement(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
	operation := settlement.ReadSettlement(r)
	CheckSigners(r, transaction, operation.ListSigners())
	return NewSettlement(operation)
}

// NewSettlement returns the instruction of operation.
func NewSettlement(operation settlement.Settlement) rules.Instruction { return newNetting(operation) }

func newNetting(operation settlement.Settlement) *netting {
	n := &netting{positions: make([]position, 0, 2*len(operation.Legs))}
	for _, leg := range operation.Legs {
		n.findOrAddPosition(rules.Account{Address: leg.From, Asset: leg.Asset}).addDebit(leg.Amount)
		n.findOrAddPosition(rules.Account{Address: leg.To, Asset: leg.Asset}).addCredit(leg.Amount)
	}
	return n
}

// CheckSigners reports an error through r unless the signers are the original keys of debited, in order.
func CheckSigners(r *codec.Reader, transaction *protocol.Transaction, debited []protocol.Address) {
	if transaction.SignerCount() != len(debited) {
		r.Failf("signer count is %d, expected one for each of %d debited accounts", transaction.SignerCount(), len(debited))
		return
	}
	for index, expected := range debited {
		if actual := transaction.Signer(index).Address(); actual != expected {
			r.Failf("signer %d is %s, expected debited account %s", index, actual, expected)
		}
	}
}

func (n *netting) findOrAddPosition(account rules.Account) *position {
	for index := range n.positions {
		if n.positions[index].account == account {
			return &n.positions[index]
		}
	}
	n.positions = append(n.positions, position{account: account})
	return &n.positions[len(n.positions)-1]
}

func (n *netting) AddKeys(keys *protocol.KeyList) {
	for _, position := range n.positions {
		position.account.AddKey(keys)
	}
}

func (n *netting) DescribeKey(keyIndex int) string { return n.positions[keyIndex].account.String() }

// Admit requires only one known signer, because netting lets the others pay
// with what they receive.
func (n *netting) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	hasKnownSigner := false
	for index, position := range n.positions {
		if refusal := v1.AdmitAsset(system, position.account.Asset); refusal != nil {
			return refusal
		}
		hasKnownSigner = hasKnownSigner || position.isDebited && values[index] != nil
	}
	if !hasKnownSigner {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "no signer has ever held an asset that the settlement debits from it")
	}
	return n.admitNewBalances(values)
}

func (n *netting) Apply(context *rules.Context) protocol.ResultCode {
	if slices.ContainsFunc(n.positions, func(p position) bool { return !context.GetSystem().HasAsset(p.account.Asset) }) {
		return protocol.ResultUnknownAsset
	}
	code := protocol.ResultSucceeded
	for index, position := range n.positions {
		code = max(code, context.CheckRestrictions(index, position.account.Asset, position.isDebited))
	}
	if code != protocol.ResultSucceeded {
		return code
	}
	// An overdraft takes precedence, so the code does not depend on the order of legs.
	for index, position := range n.positions {
		position.addCredit(context.GetAmount(index))
		balance, ok := position.credits.Sub(position.debits)
		if !ok {
			position.carry--
		}
		if position.carry < 0 {
			return protocol.ResultInsufficientFunds
		}
		if position.carry > 0 {
			code = protocol.ResultOverflow
		}
		context.SetBalance(index, balance, position.debits)
	}
	return code
}
