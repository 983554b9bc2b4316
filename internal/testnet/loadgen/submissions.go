package loadgen

import (
	"fmt"

	"nerova.example/ledger/protocol"
)

// submission is a trace line with the operation whose bytes it sends. The two
// differ only in a line that refers to another.
type submission struct {
	scheduled, original Operation
	// paymentLine first described the keyed payment, or used the payment ID, that this line sends or cancels.
	// It is 0 for a payment that no other line refers to.
	paymentLine uint64
	// payer is set by the sender if original has a payment ID.
	payer Payer
}

// resolveSubmissions streams the trace with each reference to a line resolved. Like an
// outbox, it numbers the keyed payments of each account consecutively. Every client
// machine reads the whole trace, so all assign the same indexes.
func (t *Trace) resolveSubmissions(yield func(submission, error) bool) {
	retained, keyCounts := map[uint64]submission{}, map[uint64]uint64{}
	for operation, err := range t.operations {
		entry := submission{scheduled: operation, original: operation}
		if operation.Kind == KindReserve {
			entry.original.holdCall, entry.original.deadlineMs = KindReserve, operation.AtMs+operation.DurationMs
		}
		if operation.IsKeyed {
			account := operation.listSigners()[0]
			entry.original.KeyIndex, entry.original.hasSettlementKey = keyCounts[account], operation.Kind == KindSettlement
			keyCounts[account]++
		}
		if operation.TargetLine != 0 {
			target, found := retained[operation.TargetLine]
			if !found {
				err = fmt.Errorf("trace line %d changed after the trace was opened", operation.Line)
			}
			if t.targets[operation.TargetLine].lastLine == operation.Line {
				delete(retained, operation.TargetLine)
			}
			entry = submission{scheduled: operation, original: deriveOperation(operation, target.original), paymentLine: target.paymentLine}
		}
		if repeat, isRepeated := t.repeatedIDs[operation.Line]; isRepeated {
			entry.paymentLine = repeat.firstLine
		}
		if _, isTarget := t.targets[operation.Line]; isTarget {
			if operation.IsKeyed {
				entry.paymentLine = operation.Line
			}
			retained[operation.Line] = entry
		}
		if !yield(entry, err) || err != nil {
			return
		}
	}
}

// deriveOperation returns what is signed for scheduled, which refers to target.
func deriveOperation(scheduled, target Operation) Operation {
	if scheduled.Kind == KindResubmit {
		return target
	}
	derived := target
	derived.Line, derived.AtMs = scheduled.Line, scheduled.AtMs
	switch {
	case scheduled.Kind == KindSettle || scheduled.Kind == KindReject:
		derived.holdCall, derived.SettledAmount = scheduled.Kind, scheduled.SettledAmount
	case scheduled.Kind == KindCancel && target.PaymentID != "":
		derived.cancelsID = true
	case scheduled.Kind == KindCancel:
		// A cancel has no amount, so it is well-formed even if its payment is not.
		leg := Leg{Amount: protocol.NewAmount(1)}
		if len(target.Legs) > 0 {
			leg.From, leg.Asset = target.Legs[0].From, target.Legs[0].Asset
		}
		derived.Kind, derived.Legs, derived.Reference = KindCancel, []Leg{leg}, ""
	}
	return derived
}
