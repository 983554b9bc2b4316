package v3

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

func (p position) changesBalance() bool { return p.carry != 0 || p.credits != p.debits }

// IsCircular reports whether the legs cancel out, so that the settlement succeeds without funds.
func (n *netting) IsCircular() bool {
	return !slices.ContainsFunc(n.positions, position.changesBalance)
}

// IsCircular reports whether the legs of operation cancel out.
func IsCircular(operation settlement.Settlement) bool { return newNetting(operation).IsCircular() }

func (n *netting) PredictEntry(_ *rules.System, keyIndex int, _ [][]byte) rules.NewEntry {
	if n.positions[keyIndex].changesBalance() {
		return rules.FundedEntry
	}
	return rules.UnfundedEntry
}

// admitNewBalances keeps signers without funds from creating balances. Their
// other settlements fail, which writes nothing.
func (n *netting) admitNewBalances(values [][]byte) *protocol.Refusal {
	createsBalance := false
	for index, position := range n.positions {
		if position.changesBalance() || rules.HasFunds(values[index]) {
			return nil
		}
		createsBalance = createsBalance || values[index] == nil
	}
	if createsBalance {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "the legs cancel out and no signer holds funds, so the settlement would only create empty balances")
	}
	return nil
}
