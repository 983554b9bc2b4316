package v4

import "nerova.example/ledger/internal/ledger/rules"

func (p *keyedPayment) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	if paymentValues := values[:len(values)-1]; keyIndex < len(paymentValues) {
		return p.payment.PredictEntry(system, keyIndex, paymentValues)
	}
	if settlement, isSettlement := p.payment.instruction.(interface{ IsCircular() bool }); isSettlement && settlement.IsCircular() {
		return rules.UnfundedEntry
	}
	return rules.FundedEntry
}

func (a *authorization) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	_, isSignerChange := a.instruction.(*signerChange)
	if ownValues := values[:len(values)-a.countAccounts()]; keyIndex < len(ownValues) || isSignerChange {
		return a.instruction.PredictEntry(system, keyIndex, ownValues)
	}
	return rules.NoEntry
}

func (c *signerChange) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	return PredictAccountEntry(system, c.balance, keyIndex, values)
}

func (c *cancel) PredictEntry(system *rules.System, keyIndex int, values [][]byte) rules.NewEntry {
	return PredictAccountEntry(system, c.balance, keyIndex, values)
}

// PredictAccountEntry classifies the entry that follows balance, which is only read.
// An issuer counts as funded, because its mints can create entries at that rate anyway.
func PredictAccountEntry(system *rules.System, balance rules.Account, keyIndex int, values [][]byte) rules.NewEntry {
	switch {
	case keyIndex == 0:
		return rules.NoEntry
	case rules.HasFunds(values[0]), system.HasAsset(balance.Asset) && system.Assets[balance.Asset].Issuer == balance.Address:
		return rules.FundedEntry
	default:
		return rules.UnfundedEntry
	}
}

func (*freeze) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.FundedEntry }

func (*pause) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.NoEntry }
