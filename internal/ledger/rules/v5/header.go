package v5

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/settlement"
)

// countDelegatedSettlements adds the settlements that version 4 omits to the header's count.
func countDelegatedSettlements(definition *rules.Definition) {
	buildEarlierExtension := definition.BuildHeaderExtension
	definition.BuildHeaderExtension = func(parent *rules.System, input rules.Input, execution *rules.Execution) []byte {
		encoded := buildEarlierExtension(parent, input, execution)
		extension := settlement.ReadHeaderExtension(codec.NewReader(encoded))
		for index, transaction := range input.Transactions {
			if isDelegatedSettlement(transaction) && execution.Results[index].Code == protocol.ResultSucceeded {
				extension.SettlementCount++
			}
		}
		copy(encoded, codec.Encode(extension))
		return encoded
	}
}

func isDelegatedSettlement(transaction *protocol.Transaction) bool {
	if transaction.Format().Kind != account.KindDelegated {
		return false
	}
	_, format := account.ReadDelegatedPrefix(codec.NewReader(transaction.Payload()))
	return format.Kind == settlement.Kind
}
