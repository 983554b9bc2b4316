package rules

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// preparation is a transaction's step, with everything else on which decoding depends.
type preparation struct {
	step
	scope *preparationScope
}

type preparationScope struct {
	definition *Definition
	genesis    protocol.Hash
}

// Prepare returns the state keys that transactions read, omitting those that
// fail Check. It attaches each decoded instruction and its keys to the
// transaction, so that Check and Execute under the same rules do not repeat the work.
func (r *Registry) Prepare(system *System, transactions protocol.Transactions) []protocol.Hash {
	definition, err := r.findDefinition(system)
	if err != nil {
		return nil
	}
	scope := &preparationScope{definition: definition, genesis: system.Genesis}
	preparations := make([]preparation, len(transactions))
	keys := make([]protocol.Hash, 0, typicalKeyCount*len(transactions))
	var reader codec.Reader
	for index, transaction := range transactions {
		if instruction, refusal := definition.decodeInstruction(&reader, system, transaction); refusal == nil {
			prepared := &preparations[index]
			prepared.scope = scope
			prepared.step, keys = newStep(instruction, keys)
			transaction.Attachment().Store(prepared)
		}
	}
	return keys
}

// findPreparation returns nil unless Prepare accepted transaction under d on the network of system.
func (d *Definition) findPreparation(system *System, transaction *protocol.Transaction) *preparation {
	prepared, _ := transaction.Attachment().Load().(*preparation)
	if prepared == nil || *prepared.scope != (preparationScope{definition: d, genesis: system.Genesis}) {
		return nil
	}
	return prepared
}
