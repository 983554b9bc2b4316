package rules

import (
	"math"
	"slices"

	"nerova.example/ledger/protocol"
)

// AdmitAndPredict is Admit, and also sets each ExpectedResult. system and reader hold the state after parent.
func (r *Registry) AdmitAndPredict(system *System, reader StateReader, parent *protocol.Header, transactions []*protocol.Transaction) ([]Admission, error) {
	admissions, err := r.admitTransactions(system, reader, transactions, parent, true)
	if err != nil {
		return nil, err
	}
	// A reduced instruction omits the record, so it takes the repetition of a payment that emptied its account for an overdraft.
	var failingIndexes []int
	var failing []*protocol.Transaction
	for index, admission := range admissions {
		if admission.ExpectedResult != protocol.ResultSucceeded {
			failingIndexes, failing = append(failingIndexes, index), append(failing, transactions[index])
		}
	}
	if len(failing) == 0 {
		return admissions, nil
	}
	complete, err := r.admitTransactions(system, reader, failing, parent, false)
	if err != nil {
		return nil, err
	}
	for position, index := range failingIndexes {
		if complete[position].Refusal == nil {
			admissions[index].ExpectedResult = complete[position].ExpectedResult
		}
	}
	return admissions, nil
}

// predictor executes single instructions on values that admission has read, and discards their writes.
type predictor struct {
	initial, context Context
	overlay          overlay
}

func (d *Definition) newPredictor(system *System, parent *protocol.Header) *predictor {
	p := new(predictor)
	p.initial = Context{
		Height: parent.Height + 1, timeMs: parent.TimeMs + 1, parentTimeMs: parent.TimeMs, maxTimeMs: math.MaxUint64,
		definition: d, parent: system, system: system, overlay: &p.overlay,
	}
	return p
}

// predictResult requires an instruction that accesses only its own keys, whose values are given.
func (p *predictor) predictResult(step step, values [][]byte) protocol.ResultCode {
	o := &p.overlay
	o.keys, o.arena, o.accesses = step.keys, o.arena[:0], slices.Grow(o.accesses[:0], len(values))
	for keyIndex, value := range values {
		o.accesses = append(o.accesses, access{slot: uint32(keyIndex), before: o.storeValue(value)})
	}
	p.context = p.initial
	p.context.accesses = o.accesses
	return step.instruction.Apply(&p.context)
}
