// Package loadgen reads and generates workload traces, sends them to a network
// in an open loop, and records what clients sent and received.
//
// All times are on the trace clock: milliseconds since the start of the run.
package loadgen

import (
	"fmt"
	"hash/maphash"
	"iter"
	"math"

	"nerova.example/ledger/protocol"
)

// OperationKind is the "op" field of a trace line.
type OperationKind string

// The kinds of trace lines.
const (
	KindTransfer   OperationKind = "transfer"
	KindSettlement OperationKind = "settlement"
	KindResubmit   OperationKind = "resubmit"
	KindResign     OperationKind = "resign"
	KindCancel     OperationKind = "cancel"
	KindReserve    OperationKind = "reserve"
	KindSettle     OperationKind = "settle"
	KindReject     OperationKind = "reject"
	KindReturn     OperationKind = "return"
	KindFreeze     OperationKind = "freeze"
	KindUnfreeze   OperationKind = "unfreeze"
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
	// Legs has exactly one element in a transfer, a reservation, a return and a freeze.
	Legs      []Leg
	Reference string
	// IsKeyed gives a payment an idempotency key.
	IsKeyed bool
	// PaymentID makes the SDK's PayOnce pay the line. A resubmit or resign of that line repeats the call,
	// and a cancel calls CancelPayment.
	PaymentID string
	// CreatedAtMs, unless it is nil, is the creation time of a payment with a PaymentID.
	CreatedAtMs *int64
	// KeyIndex is the index of that key. The sender assigns it; no trace file holds it.
	KeyIndex uint64
	// hasSettlementKey means that the key is that of a settlement, also in the line that cancels it.
	hasSettlementKey bool
	// TargetLine is the line that a resubmit, resign, cancel, settle or reject refers to.
	TargetLine uint64
	// cancelsID makes the sender cancel PaymentID instead of paying it. The sender sets it, like KeyIndex.
	cancelsID bool

	// DurationMs and HasHashLock belong to a reservation. Its preimage is its PaymentID.
	DurationMs  int64
	HasHashLock bool
	// SettledAmount is that of a settle, or zero for the whole hold.
	SettledAmount protocol.Amount
	// OriginalID names the payment that a return repays.
	OriginalID string
	// The sender sets these in a reservation: which call the line makes for it, and its deadline on the trace clock.
	holdCall   OperationKind
	deadlineMs int64
}

// issuerAccount issues the assets of a run.
const issuerAccount = 0

// newFreezeLegs returns the Legs of a freeze or an unfreeze.
func newFreezeLegs(holder uint64, asset protocol.AssetID) []Leg {
	return []Leg{{From: issuerAccount, To: holder, Asset: asset, Amount: protocol.NewAmount(1)}}
}

// lineClass is what later lines can do with a line.
type lineClass uint8

const (
	classOther lineClass = iota
	classKeyed
	classHold
	classReturn
)

// classifyLine takes the class of the operation's TargetLine, and checks that a line about a hold or a return fits it.
func classifyLine(operation Operation, target lineClass) (lineClass, error) {
	switch kind := operation.Kind; {
	case (kind == KindSettle || kind == KindReject) && target != classHold:
		return classOther, fmt.Errorf("trace line %d: %s names line %d, expected a reserve", operation.Line, kind, operation.TargetLine)
	case kind == KindCancel && target >= classHold:
		return classOther, fmt.Errorf("trace line %d: cancel names line %d, expected neither a hold nor a return", operation.Line, operation.TargetLine)
	case kind == KindCancel:
		return classOther, nil
	case kind == KindReserve:
		return classHold, nil
	case kind == KindReturn:
		return classReturn, nil
	case operation.IsKeyed:
		return classKeyed, nil
	default:
		return target, nil
	}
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
	// Phases is optional. It only groups the statistics.
	Phases         []Phase
	OperationCount uint64
	// DurationMs is the highest send time.
	DurationMs int64
	// NodeCount is the highest node that a line names, plus one.
	NodeCount int

	operations iter.Seq2[Operation, error]
	// targets holds the lines that later ones refer to, so that a sender retains
	// only those lines, and only for as long as needed.
	targets map[uint64]targetUsage
	// repeatedIDs is indexed by line.
	repeatedIDs map[uint64]repeatedID
}

// targetUsage describes the later lines that refer to one line.
type targetUsage struct {
	lastLine      uint64
	isResubmitted bool
}

// newTrace makes one pass over operations to validate and index them.
func newTrace(header TraceHeader, phases []Phase, operations iter.Seq2[Operation, error]) (*Trace, error) {
	trace := &Trace{Header: header, Phases: phases, operations: operations, targets: map[uint64]targetUsage{}}
	classes := make([]lineClass, firstOperationLine)
	paymentIDs := paymentIDIndex{seed: maphash.MakeSeed()}
	for operation, err := range operations {
		if err != nil {
			return nil, err
		}
		trace.OperationCount++
		trace.DurationMs = max(trace.DurationMs, operation.AtMs)
		trace.NodeCount = max(trace.NodeCount, operation.Node+1)
		kind, target := operation.Kind, operation.TargetLine
		class, err := classifyLine(operation, classes[target])
		if err != nil {
			return nil, err
		}
		classes = append(classes, class)
		if operation.PaymentID != "" {
			paymentIDs.addPayment(operation)
		}
		if target == 0 {
			continue
		}
		repeatsID := paymentIDs.addRepeat(operation)
		if kind != KindResubmit && classes[target] != classKeyed && !repeatsID {
			return nil, fmt.Errorf(`trace line %d: %s names line %d, expected a payment with "keyed": true or a payment_id`, operation.Line, kind, target)
		}
		trace.targets[target] = targetUsage{lastLine: operation.Line, isResubmitted: trace.targets[target].isResubmitted || kind == KindResubmit && !repeatsID}
	}
	trace.repeatedIDs = paymentIDs.listRepeats()
	return trace, nil
}

// ListPhases returns Phases, or one phase for the whole of a trace that has none.
func (t *Trace) ListPhases() []Phase {
	if len(t.Phases) > 0 {
		return t.Phases
	}
	durationMs := t.DurationMs + 1
	return []Phase{{Name: "trace", DurationMs: durationMs, Rate: math.Round(1000 * float64(t.OperationCount) / float64(durationMs))}}
}

// Validate checks that there are accounts and assets.
func (h TraceHeader) Validate() error {
	if h.Accounts == 0 || h.Assets == 0 {
		return fmt.Errorf("accounts is %d and assets is %d, expected at least 1 of each", h.Accounts, h.Assets)
	}
	return nil
}
