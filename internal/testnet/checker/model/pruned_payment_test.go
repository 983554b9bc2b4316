package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// After a prune, a later record of the ID must not make the paid payment read as unpaid.
func TestPrunedPaymentNeverReadsAsUnpaid(t *testing.T) {
	const createdMs, laterMs = 1_000_001, 1_100_000
	buildPayment := func(amount, createdMs uint64) protocol.Operation {
		return record.Payment{Operation: protocol.Transfer{To: keys[1].PublicKey().Address(), Amount: protocol.NewAmount(amount)}, Details: record.Details{ID: "b", CreatedMs: createdMs}}
	}
	for name, later := range map[string]protocol.Operation{"reuse": buildPayment(2, laterMs), "cancel": record.Cancel{Details: record.Details{ID: "b", CreatedMs: laterMs}}} {
		t.Run(name, func(t *testing.T) {
			chain := newRecordChain(t, false)
			results := chain.executeBlock(t, createdMs, chain.buildTransaction(t, createdMs, buildPayment(1, createdMs), keys[0]))
			require.Equal(t, protocol.ResultSucceeded, results[0].Code)
			results = chain.executeBlock(t, laterMs, chain.buildTransaction(t, laterMs, buildPrune(), keys[0]),
				chain.buildTransaction(t, laterMs, later, keys[0]), chain.buildTransaction(t, laterMs, buildPayment(1, createdMs), keys[0]))
			require.Equal(t, protocol.ResultSucceeded, results[1].Code)
			require.Equal(t, "too_old", results[2].Code.String())
		})
	}
}
