package rules

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// The first sampleSize transactions estimate the keys of the others, up to maxEstimatedKeyCount for each.
const sampleSize, maxEstimatedKeyCount = 8, 8

// step is an instruction with its keys.
type step struct {
	instruction Instruction
	keys        []protocol.Hash
}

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
	if keys, isPrepared := definition.listPreparedKeys(system, transactions); isPrepared {
		return keys
	}
	scope := &preparationScope{definition: definition, genesis: system.Genesis}
	preparations := make([]preparation, len(transactions))
	return definition.decodeSteps(system, transactions, nil, func(index int, decoded step, refusal *protocol.Refusal) {
		if refusal == nil {
			preparations[index] = preparation{step: decoded, scope: scope}
			transactions[index].Attachment().Store(&preparations[index])
		}
	})
}

// listPreparedKeys returns the keys of transactions if each of them has a preparation.
func (d *Definition) listPreparedKeys(system *System, transactions protocol.Transactions) (keys []protocol.Hash, isPrepared bool) {
	for index, transaction := range transactions {
		prepared := d.findPreparation(system, transaction)
		if prepared == nil {
			return nil, false
		}
		if keys = append(keys, prepared.keys...); index == min(sampleSize, len(transactions))-1 {
			keys = slices.Grow(keys, min((len(keys)+index)/(index+1), maxEstimatedKeyCount)*(len(transactions)-index))
		}
	}
	return keys, true
}

// ReleasePreparations frees what Prepare attached, which is larger than a transfer itself.
func ReleasePreparations(transactions protocol.Transactions) {
	for _, transaction := range transactions {
		transaction.Attachment().Store((*preparation)(nil))
	}
}

// decodeSteps calls use once for each transaction, with its step or its refusal, and returns the keys of all steps.
// replace, unless nil, selects the instruction of a step from the decoded one.
func (d *Definition) decodeSteps(
	system *System, transactions protocol.Transactions, replace func(int, Instruction) Instruction, use func(int, step, *protocol.Refusal),
) []protocol.Hash {
	var reader codec.Reader
	var keyList protocol.KeyList
	keyList.Grow(typicalKeyCount * min(sampleSize, len(transactions)))
	instructions, keyOffsets := make([]Instruction, len(transactions)), make([]int32, len(transactions)+1)
	for index, signer := range transactions.SignerAddresses() {
		if instruction, refusal := d.decodeInstruction(&reader, system, transactions[index], signer); refusal != nil {
			use(index, step{}, refusal)
		} else {
			if replace != nil {
				instruction = replace(index, instruction)
			}
			instruction.AddKeys(&keyList)
			instructions[index] = instruction
		}
		if keyOffsets[index+1] = int32(keyList.Len()); index == min(sampleSize, len(transactions))-1 {
			keyList.Grow(min((keyList.Len()+index)/(index+1), maxEstimatedKeyCount) * (len(transactions) - index))
		}
	}
	keys := keyList.ComputeKeys()
	for index, instruction := range instructions {
		if instruction != nil {
			use(index, step{instruction: instruction, keys: slices.Clip(keys[keyOffsets[index]:keyOffsets[index+1]])}, nil)
		}
	}
	return keys
}

// findPreparation returns nil unless Prepare accepted transaction under d on the network of system.
func (d *Definition) findPreparation(system *System, transaction *protocol.Transaction) *preparation {
	prepared, _ := transaction.Attachment().Load().(*preparation)
	if prepared == nil || prepared.scope.definition != d || prepared.scope.genesis != system.Genesis {
		return nil
	}
	return prepared
}

// ListKeys returns the keys of instruction.
func ListKeys(instruction Instruction) []protocol.Hash {
	var keys protocol.KeyList
	instruction.AddKeys(&keys)
	return keys.ComputeKeys()
}
