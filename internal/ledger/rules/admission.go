package rules

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// NewEntry classifies what a successful instruction writes at an absent key.
type NewEntry uint8

const (
	// NoEntry means that the key is only read.
	NoEntry NewEntry = iota
	// FundedEntry is an entry that only a holder or an issuer of funds can create.
	FundedEntry
	// UnfundedEntry is an entry that takes no funds to create, such as a balance of 0.
	UnfundedEntry
)

// Growth counts the permanent state entries that a transaction would create.
type Growth struct {
	FundedCount, UnfundedCount int
	// SharedCount funded entries are in the FundedCount of an earlier transaction of the batch.
	SharedCount int
}

// Admission is the result of the admission policy for one transaction.
type Admission struct {
	Refusal *protocol.Refusal
	Growth  Growth
	// ExpectedResult is the result of the transaction alone in the next block. It is never a failure
	// for governance, and may miss one that depends on a payment record.
	ExpectedResult protocol.ResultCode
}

// Admit applies Check and the admission policy to each transaction. Without
// fees, the policy is what keeps keys that hold nothing from filling blocks with
// failure receipts, and the state with entries.
func (r *Registry) Admit(system *System, reader StateReader, transactions []*protocol.Transaction) ([]Admission, error) {
	return r.admitTransactions(system, reader, transactions, nil, true)
}

// admitTransactions predicts results unless parent is nil.
func (r *Registry) admitTransactions(system *System, reader StateReader, transactions []*protocol.Transaction, parent *protocol.Header, reducesReads bool) ([]Admission, error) {
	admissions := make([]Admission, len(transactions))
	steps := make([]step, len(transactions))
	definition, err := r.findDefinition(system)
	if err != nil {
		return slices.Repeat([]Admission{{Refusal: protocol.NewRefusal(protocol.RefusalUnavailable, "%v", err)}}, len(transactions)), nil
	}
	reduce := func(index int, instruction Instruction) Instruction {
		if reducer, isReducer := instruction.(AdmissionReducer); isReducer && reducesReads {
			instruction, admissions[index].Growth = reducer.ReduceForAdmission()
		}
		return instruction
	}
	definition.decodeSteps(system, transactions, reduce, func(index int, decoded step, refusal *protocol.Refusal) {
		if signerReader, isSignerReader := decoded.instruction.(SignerReader); isSignerReader {
			decoded.keys = append(decoded.keys, protocol.ComputeSignersKey(signerReader.FindSigningAccount(system)))
		}
		steps[index], admissions[index].Refusal = decoded, refusal
	})
	keys := make([]protocol.Hash, 0, typicalKeyCount*len(transactions))
	for _, step := range steps {
		keys = append(keys, step.keys...)
	}
	values, err := reader.GetMany(keys)
	if err != nil {
		return nil, fmt.Errorf("read state for admission: %w", err)
	}
	countedKeys := make(map[protocol.Hash]bool)
	var results *predictor
	if parent != nil {
		results = definition.newPredictor(system, parent)
	}
	for index, step := range steps {
		admission, stepValues := &admissions[index], values[:len(step.keys)]
		if values = values[len(step.keys):]; admission.Refusal != nil {
			continue
		}
		if admission.Refusal = step.instruction.Admit(system, stepValues); admission.Refusal != nil {
			admission.Growth = Growth{}
			continue
		}
		admission.Growth.addPrediction(system, step, stepValues, countedKeys)
		if results != nil && !IsSystemTransaction(transactions[index]) {
			admission.ExpectedResult = results.predictResult(step, stepValues)
		}
	}
	return admissions, nil
}

// addPrediction counts each funded entry of a batch once, because 256
// consecutive idempotency keys share one entry.
func (g *Growth) addPrediction(system *System, step step, values [][]byte, countedKeys map[protocol.Hash]bool) {
	for keyIndex, key := range step.keys {
		if values[keyIndex] != nil {
			continue
		}
		switch entry := step.instruction.PredictEntry(system, keyIndex, values); {
		case entry == FundedEntry && countedKeys[key]:
			g.SharedCount++
		case entry == FundedEntry:
			g.FundedCount++
			countedKeys[key] = true
		case entry == UnfundedEntry:
			g.UnfundedCount++
		}
	}
}

// HasFunds reports whether the state value of a balance, which may be nil, holds more than 0.
func HasFunds(value []byte) bool {
	amount, err := protocol.DecodeBalance(value)
	return err == nil && !amount.IsZero()
}
