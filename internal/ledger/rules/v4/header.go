package v4

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	v3 "nerova.example/ledger/internal/ledger/rules/v3"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// buildHeaderExtension appends the asset table to the extension of version 3.
// It hashes the assets only if the parent has no table or the block changed them.
func buildHeaderExtension(parent *rules.System, input rules.Input, execution *rules.Execution) []byte {
	table, hasTable := input.Parent.FindAssetTable()
	if system := execution.System; !hasTable || system != parent && !slices.Equal(system.Assets, parent.Assets) {
		table = protocol.NewAssetTable(system.Assets)
	}
	return append(v3.BuildHeaderExtension(parent, input, execution), codec.Encode(table)...)
}
