package api

import (
	"testing"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func TestPendingCreditsKeepTheirCountsAtTheLimit(t *testing.T) {
	var account protocol.Address
	legs := make([]payment.Leg, maxPendingCreditCount+1)
	for index := range legs {
		legs[index] = payment.Leg{To: &account, Asset: protocol.AssetID(index)}
	}
	var credits pendingCredits
	first := credits.addCredits(legs)
	second := credits.addCredits(legs[:1])
	if len(credits) != maxPendingCreditCount {
		t.Fatalf("credits has %d balances, expected %d", len(credits), maxPendingCreditCount)
	}

	debit := []payment.Leg{{From: &account}}
	if credits.removeCredits(first); !credits.fundsAnyLeg(debit) {
		t.Error("the outcome of the first transaction removed the credit of the second")
	}
	if credits.removeCredits(second); credits != nil {
		t.Errorf("credits has %d balances after the last outcome, expected nil", len(credits))
	}
}
