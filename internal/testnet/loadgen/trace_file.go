package loadgen

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// jsonAmount is written as a JSON number and read from a number or a string,
// never through a float.
type jsonAmount protocol.Amount

func (a jsonAmount) MarshalJSON() ([]byte, error) { return protocol.Amount(a).MarshalText() }

func (a *jsonAmount) UnmarshalJSON(text []byte) error {
	return (*protocol.Amount)(a).UnmarshalText(bytes.Trim(text, `"`))
}

type jsonHeader struct {
	Accounts       uint64      `json:"accounts"`
	Assets         uint32      `json:"assets"`
	InitialBalance *jsonAmount `json:"initial_balance"`
	Phases         []Phase     `json:"phases,omitempty"`
}

// jsonLeg and jsonOperation use pointers to tell a missing field from a zero.
type jsonLeg struct {
	From   *uint64           `json:"from,omitempty"`
	To     *uint64           `json:"to,omitempty"`
	Asset  *protocol.AssetID `json:"asset,omitempty"`
	Amount *jsonAmount       `json:"amount,omitempty"`
}

type jsonOperation struct {
	AtMs *float64      `json:"at_ms"`
	Kind OperationKind `json:"op"`
	jsonLeg
	Reference   string    `json:"reference,omitempty"`
	Legs        []jsonLeg `json:"legs,omitzero"`
	IsKeyed     bool      `json:"keyed,omitempty"`
	PaymentID   *string   `json:"payment_id,omitempty"`
	CreatedAtMs *int64    `json:"created_at_ms,omitempty"`
	DurationMs  int64     `json:"duration_ms,omitempty"`
	HasHashLock bool      `json:"hash_lock,omitempty"`
	OriginalID  string    `json:"original_id,omitempty"`
	TargetLine  uint64    `json:"line,omitempty"`
	Node        *uint16   `json:"node,omitempty"`
}

// OpenTrace validates a whole trace file, so that a bad line is reported before
// a run starts. The file must not change while the Trace is in use.
func OpenTrace(path string) (*Trace, error) {
	for header, err := range readLines(path, parseHeader) {
		if err != nil {
			return nil, err
		}
		return newTrace(header.convertToTraceHeader(), header.Phases, func(yield func(Operation, error) bool) {
			for operation, err := range readLines(path, parseOperation) {
				if (err != nil || operation.Line >= firstOperationLine) && !yield(operation, err) {
					return
				}
			}
		})
	}
	return nil, fmt.Errorf("%s is empty, expected a header with accounts, assets and initial_balance", path)
}

func parseHeader(_ uint64, text []byte) (header jsonHeader, err error) {
	if err := json.Unmarshal(text, &header); err != nil {
		return header, err
	}
	if header.InitialBalance == nil {
		return header, errors.New("expected a header with accounts, assets and initial_balance")
	}
	return header, header.convertToTraceHeader().Validate()
}

func (h jsonHeader) convertToTraceHeader() TraceHeader {
	return TraceHeader{Accounts: h.Accounts, Assets: h.Assets, InitialBalance: protocol.Amount(*h.InitialBalance)}
}

// parseOperation accepts content that the ledger must refuse, such as a zero
// amount: sending it is how a trace tests the refusal.
func parseOperation(line uint64, text []byte) (Operation, error) {
	if line < firstOperationLine {
		return Operation{Line: line}, nil
	}
	var parsed jsonOperation
	if err := json.Unmarshal(text, &parsed); err != nil {
		return Operation{}, err
	}
	if parsed.AtMs == nil || *parsed.AtMs < 0 || *parsed.AtMs > maxDurationMs {
		return Operation{}, fmt.Errorf("at_ms is missing or outside 0 to %d", maxDurationMs)
	}
	operation := Operation{Line: line, AtMs: int64(*parsed.AtMs), Kind: parsed.Kind, Node: AnyNode}
	if parsed.Node != nil {
		operation.Node = int(*parsed.Node)
	}
	var err error
	switch parsed.Kind {
	case KindTransfer:
		operation.Reference, operation.IsKeyed = parsed.Reference, parsed.IsKeyed
		operation.Legs, err = convertLegs(parsed.jsonLeg)
	case KindSettlement:
		operation.IsKeyed = parsed.IsKeyed
		operation.Legs, err = convertLegs(parsed.Legs...)
		if parsed.Legs == nil {
			err = errors.New("legs is missing")
		}
	case KindReserve, KindReturn:
		operation.Reference, operation.DurationMs, operation.HasHashLock, operation.OriginalID = parsed.Reference, parsed.DurationMs, parsed.HasHashLock, parsed.OriginalID
		operation.Legs, err = convertLegs(parsed.jsonLeg)
		err = cmp.Or(err, parsed.validateHoldOrReturn())
	case KindFreeze, KindUnfreeze:
		if parsed.To == nil || parsed.Asset == nil || parsed.PaymentID != nil {
			return Operation{}, fmt.Errorf("%s needs to and asset, and has no payment_id", parsed.Kind)
		}
		operation.Legs = newFreezeLegs(*parsed.To, *parsed.Asset)
	case KindResubmit, KindResign, KindCancel, KindSettle, KindReject:
		err = parsed.readTarget(&operation)
	default:
		err = fmt.Errorf("op is %q, expected transfer, settlement, resubmit, resign, cancel, reserve, settle, reject, return, freeze or unfreeze", parsed.Kind)
	}
	if err == nil && parsed.PaymentID != nil {
		operation.PaymentID = *parsed.PaymentID
		if err = record.ValidateID(operation.PaymentID); operation.TargetLine != 0 || operation.IsKeyed {
			err = errors.New(`payment_id needs a transfer or a settlement without "keyed"`)
		}
	}
	if operation.CreatedAtMs = parsed.CreatedAtMs; err == nil && parsed.CreatedAtMs != nil && parsed.PaymentID == nil {
		err = errors.New("created_at_ms needs a payment_id")
	}
	return operation, err
}

// readTarget completes an operation that refers to an earlier line.
func (o jsonOperation) readTarget(operation *Operation) error {
	if operation.TargetLine = o.TargetLine; o.TargetLine < firstOperationLine || o.TargetLine >= operation.Line {
		return fmt.Errorf("%s names line %d, expected an earlier line after the header", o.Kind, o.TargetLine)
	}
	if o.Kind == KindSettle && o.Amount != nil {
		if operation.SettledAmount = protocol.Amount(*o.Amount); operation.SettledAmount.IsZero() {
			return errors.New("amount of the settle is 0, expected a positive one, or none for the whole hold")
		}
	}
	return nil
}

func (o jsonOperation) validateHoldOrReturn() error {
	switch {
	case o.PaymentID == nil:
		return fmt.Errorf("%s needs a payment_id", o.Kind)
	case o.Kind == KindReturn && o.OriginalID == "":
		return errors.New("original_id is missing")
	case o.Kind == KindReserve && (o.DurationMs < hold.MinDurationMs || o.DurationMs > hold.MaxDurationMs):
		return fmt.Errorf("duration_ms is %d, expected %d to %d", o.DurationMs, hold.MinDurationMs, hold.MaxDurationMs)
	default:
		return nil
	}
}

func convertLegs(parsed ...jsonLeg) ([]Leg, error) {
	legs := make([]Leg, len(parsed))
	for index, leg := range parsed {
		switch {
		case leg.From == nil:
			return nil, errors.New("from is missing")
		case leg.To == nil:
			return nil, errors.New("to is missing")
		case leg.Asset == nil:
			return nil, errors.New("asset is missing")
		case leg.Amount == nil:
			return nil, errors.New("amount is missing")
		}
		legs[index] = Leg{From: *leg.From, To: *leg.To, Asset: *leg.Asset, Amount: protocol.Amount(*leg.Amount)}
	}
	return legs, nil
}

// WriteFile writes the trace in the format that OpenTrace reads.
func (t *Trace) WriteFile(path string) error {
	return writeLines(path, func(encoder *json.Encoder) error {
		header := jsonHeader{t.Header.Accounts, t.Header.Assets, new(jsonAmount(t.Header.InitialBalance)), t.Phases}
		if err := encoder.Encode(header); err != nil {
			return err
		}
		for operation, err := range t.operations {
			if err != nil {
				return err
			}
			if err := encoder.Encode(formatOperation(operation)); err != nil {
				return err
			}
		}
		return nil
	})
}

func formatOperation(operation Operation) jsonOperation {
	formatted := jsonOperation{
		AtMs: new(float64(operation.AtMs)), Kind: operation.Kind,
		Reference: operation.Reference, IsKeyed: operation.IsKeyed, TargetLine: operation.TargetLine, CreatedAtMs: operation.CreatedAtMs,
		DurationMs: operation.DurationMs, HasHashLock: operation.HasHashLock, OriginalID: operation.OriginalID,
	}
	if !operation.SettledAmount.IsZero() {
		formatted.Amount = new(jsonAmount(operation.SettledAmount))
	}
	if operation.PaymentID != "" {
		formatted.PaymentID = &operation.PaymentID
	}
	if operation.Node != AnyNode {
		formatted.Node = new(uint16(operation.Node))
	}
	if operation.Kind == KindSettlement {
		formatted.Legs = []jsonLeg{}
	}
	for _, leg := range operation.Legs {
		formatted.Legs = append(formatted.Legs, jsonLeg{&leg.From, &leg.To, &leg.Asset, new(jsonAmount(leg.Amount))})
	}
	if operation.Kind != KindSettlement && len(operation.Legs) > 0 {
		formatted.jsonLeg, formatted.Legs = formatted.Legs[0], nil
	}
	if operation.Kind == KindFreeze || operation.Kind == KindUnfreeze {
		formatted.From, formatted.Amount = nil, nil
	}
	return formatted
}
