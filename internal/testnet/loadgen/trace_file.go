package loadgen

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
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
	case KindResubmit, KindResign, KindCancel:
		operation.TargetLine = parsed.TargetLine
		if parsed.TargetLine < firstOperationLine || parsed.TargetLine >= line {
			err = fmt.Errorf("%s names line %d, expected an earlier line after the header", parsed.Kind, parsed.TargetLine)
		}
	default:
		err = fmt.Errorf("op is %q, expected transfer, settlement, resubmit, resign or cancel", parsed.Kind)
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
	if operation.Kind == KindTransfer {
		formatted.jsonLeg, formatted.Legs = formatted.Legs[0], nil
	}
	return formatted
}
