package conformance

import (
	"slices"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/settlement"
)

// These parts run while the genesis validators and balances are intact.
func init() {
	scenarioParts = slices.Insert(scenarioParts, 0,
		scenarioPart{5, "settlement count", runSettlementCount},
	)
}

func runSettlementCount(s *scenario) {
	const firstIndex, secondIndex = 30, 31
	first, second := DeriveAccountKey(firstIndex), DeriveAccountKey(secondIndex)
	exchange := newExchange(firstIndex, secondIndex)
	keyedExchange := keyed.Settlement{Settlement: exchange, Details: keyed.Details{Key: newKey(5, 0)}}
	s.addTransaction(protocol.ResultSucceeded, exchange, first, second)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, exchange), first, second)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, keyedExchange), first, second)
	s.addTransaction(protocol.ResultUnauthorized, delegateOperation(firstIndex, exchange), first)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, newTransfer(secondIndex, 0, 1)), first)
	s.commitBlock("the header counts successful settlements, delegated or not")
	require.EqualValues(s.t, 3, settlement.ReadHeaderExtension(codec.NewReader(s.Header.Extension)).SettlementCount)
}
