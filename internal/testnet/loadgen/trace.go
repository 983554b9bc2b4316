// Package loadgen reads and generates workload traces, sends them to a network
// in an open loop, and records what clients sent and received.
//
// All times are on the trace clock: milliseconds since the start of the run.
package loadgen

import (
	"fmt"
	"iter"

	"nerova.example/ledger/protocol"
)

// OperationKind is the "op" field of a trace line.
type OperationKind string

// The kinds of trace lines.
const (
	KindTransfer   OperationKind = "transfer"
	KindSettlement OperationKind = "settlement"
	KindResubmit   OperationKind = "resubmit"
)

const (
	// AnyNode is the Node of an operation that names none.
	AnyNode = -1
	// firstOperationLine follows the header line.
	firstOperationLine = 2
	// maxDurationMs bounds at_ms, and with it the per-second statistics.
	maxDurationMs = 7 * 24 * 3600 * 1000
)

// TraceHeader describes the opening balances: accounts 0 to Accounts-1 hold
// InitialBalance of each of the assets 0 to Assets-1.
type TraceHeader struct {
	Accounts       uint64
	Assets         uint32
	InitialBalance protocol.Amount
}

// Leg moves an amount between two accounts, given by index.
type Leg struct {
	From, To uint64
	Asset    protocol.AssetID
	Amount   protocol.Amount
}

// Operation is one trace line after the header.
type Operation struct {
	// Line counts non-blank lines from 1.
	Line uint64
	AtMs int64
	Kind OperationKind
	// Node is the validator to try first, or AnyNode.
	Node int
	// Legs has exactly one element in a transfer.
	Legs      []Leg
	Reference string
	// TargetLine is the line that a resubmission repeats.
	TargetLine uint64
}

// Phase is an interval with one mean arrival rate, in transactions per second.
type Phase struct {
	Name       string  `json:"name"`
	DurationMs int64   `json:"duration_ms"`
	Rate       float64 `json:"rate"`
}

// Trace is a validated workload that can be streamed any number of times.
type Trace struct {
	Header TraceHeader
	// Phases is optional. It only groups the latency statistics.
	Phases         []Phase
	OperationCount uint64
	// DurationMs is the highest send time.
	DurationMs int64
	// NodeCount is the highest node that a line names, plus one.
	NodeCount int

	operations iter.Seq2[Operation, error]
	// lastResubmissions maps a line to the last line that resubmits it, so that
	// a sender retains only those lines, and only for as long as needed.
	lastResubmissions map[uint64]uint64
}

// newTrace makes one pass over operations to validate and index them.
func newTrace(header TraceHeader, phases []Phase, operations iter.Seq2[Operation, error]) (*Trace, error) {
	trace := &Trace{Header: header, Phases: phases, operations: operations, lastResubmissions: map[uint64]uint64{}}
	for operation, err := range operations {
		if err != nil {
			return nil, err
		}
		trace.OperationCount++
		trace.DurationMs = max(trace.DurationMs, operation.AtMs)
		trace.NodeCount = max(trace.NodeCount, operation.Node+1)
		if operation.Kind == KindResubmit {
			trace.lastResubmissions[operation.TargetLine] = operation.Line
		}
	}
	return trace, nil
}

// Validate checks that there are accounts and assets.
func (h TraceHeader) Validate() error {
	if h.Accounts == 0 || h.Assets == 0 {
		return fmt.Errorf("accounts is %d and assets is %d, expected at least 1 of each", h.Accounts, h.Assets)
	}
	return nil
}

// submission is a trace line with the operation whose bytes it sends. The two
// differ only in a resubmission.
type submission struct{ scheduled, original Operation }

// resolveSubmissions streams the trace with each resubmission resolved.
func (t *Trace) resolveSubmissions(yield func(submission, error) bool) {
	retained := map[uint64]Operation{}
	for operation, err := range t.operations {
		original := operation
		if operation.Kind == KindResubmit {
			var found bool
			if original, found = retained[operation.TargetLine]; !found {
				err = fmt.Errorf("trace line %d changed after the trace was opened", operation.Line)
			}
			if t.lastResubmissions[operation.TargetLine] == operation.Line {
				delete(retained, operation.TargetLine)
			}
		}
		if _, isTarget := t.lastResubmissions[operation.Line]; isTarget {
			retained[operation.Line] = original
		}
		if !yield(submission{operation, original}, err) || err != nil {
			return
		}
	}
}
