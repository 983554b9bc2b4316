package v4

import "nerova.example/ledger/internal/ledger/rules"

func (p *keyedPayment) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	if paymentValues := values[:len(values)-1]; keyIndex < len(paymentValues) {
		return p.payment.PredictEntry(keyIndex, paymentValues)
	}
	if settlement, isSettlement := p.payment.(interface{ IsCircular() bool }); isSettlement && settlement.IsCircular() {
		return rules.UnfundedEntry
	}
	return rules.FundedEntry
}

func (c *cancel) PredictEntry(keyIndex int, values [][]byte) rules.NewEntry {
	switch {
	case keyIndex == 0:
		return rules.NoEntry
	case rules.HasFunds(values[0]):
		return rules.FundedEntry
	default:
		return rules.UnfundedEntry
	}
}
