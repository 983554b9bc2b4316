package v1

import "nerova.example/ledger/internal/ledger/rules"

// The amount of a transfer or an issuance is positive, so its entries are funded.

func (*transfer) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.FundedEntry }

func (*issuance) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry { return rules.FundedEntry }

func (*systemInstruction[T]) PredictEntry(*rules.System, int, [][]byte) rules.NewEntry {
	return rules.NoEntry
}
