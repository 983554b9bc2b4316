package v4

import "nerova.example/ledger/internal/ledger/rules"

func (p *keyedPayment) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	if paymentValues := values[:len(values)-1]; keyIndex < len(paymentValues) {
		return p.payment.PredictEntry(keyIndex, paymentValues)
	}
	if settlement, isSettlement := p.payment.instruction.(interface{ IsCircular() bool }); isSettlement && settlement.IsCircular() {
		return rules.UnfundedEntry
	}
	return rules.FundedEntry
}

func (a *authorization) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	_, isSignerChange := a.instruction.(*signerChange)
	if ownValues := values[:len(values)-a.countAccounts()]; keyIndex < len(ownValues) || isSignerChange {
		return a.instruction.PredictEntry(keyIndex, ownValues)
	}
	return rules.NoEntry
}

func (*signerChange) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	return predictAccountEntry(keyIndex, values)
}

func (*cancel) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	return predictAccountEntry(keyIndex, values)
}

// predictAccountEntry classifies the entry that follows a balance which is only read.
func predictAccountEntry(keyIndex int, values [][]byte) rules.NewEntry {
	switch {
	case keyIndex == 0:
		return rules.NoEntry
	case rules.HasFunds(values[0]):
		return rules.FundedEntry
	default:
		return rules.UnfundedEntry
	}
}

func (*freeze) PredictEntry(int, [][]byte) rules.NewEntry { return rules.FundedEntry }

func (*pause) PredictEntry(int, [][]byte) rules.NewEntry { return rules.NoEntry }
