// Package v6 defines protocol version 6. It is frozen.
package v6

import (
	_ "embed"

	"nerova.example/ledger/internal/ledger/rules"
	v5 "nerova.example/ledger/internal/ledger/rules/v5"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

//go:embed vectors.json
var vectors []byte

// Define returns the rules of version 6.
func Define() rules.Definition {
	definition := v5.Define()
	definition.Version = 6
	definition.Vectors = vectors
	definition.Config.HasLanes = true
	definition.Config.Payments = rules.PaymentLimits{
		MaxIDLength: record.MaxIDLength, MaxListSize: record.MaxListSize, MaxCreationLeadMs: protocol.MaxCreationLeadMs,
		DefaultRetentionMs: protocol.DefaultPaymentRetentionMs,
		RetentionMs:        protocol.Range{Min: protocol.MinPaymentRetentionMs, Max: protocol.MaxPaymentRetentionMs},
		HoldDurationMs:     protocol.Range{Min: hold.MinDurationMs, Max: hold.MaxDurationMs}, MaxDeadlineLeadMs: hold.MaxDeadlineLeadMs,
	}
	addAccountFormats(&definition)
	configureGovernance(&definition)
	restrictEarlierKeyedFormats(&definition)
	definition.SetOperation(record.Prune{}.Format(), decodePrune)
	definition.SetOperation(hold.Expire{}.Format(), decodeExpire)
	v5.SetGovernanceFormats(&definition, 6, protocol.Format{Version: 6, Kind: protocol.KindPropose})
	return definition
}
