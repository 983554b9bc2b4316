package governance

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"nerova.example/ledger/protocol"
)

// Parameter is one field of protocol.Parameters, under its name in genesis.json.
type Parameter struct{ Name, Value string }

// ListParameters returns every field, so that none can be left out of a review.
func ListParameters(parameters protocol.Parameters) (list []Parameter) {
	for field, value := range reflect.ValueOf(parameters).Fields() {
		list = append(list, Parameter{Name: field.Tag.Get("json"), Value: fmt.Sprint(value)})
	}
	return list
}

// RetentionParameter is the name of the setting that protocol.SetPaymentRetention changes.
const RetentionParameter = "payment_retention_ms"

// NewParameterActions is NewParameterAction for assignments that may include RetentionParameter, which has its own action.
func (s State) NewParameterActions(assignments []string) (actions []protocol.Action, _ error) {
	var others []string
	for _, assignment := range assignments {
		text, isRetention := strings.CutPrefix(assignment, RetentionParameter+"=")
		if !isRetention {
			others = append(others, assignment)
			continue
		}
		retentionMs, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s is %q, expected an integer", RetentionParameter, text)
		} else if err := protocol.ValidatePaymentRetention(retentionMs); err != nil {
			return nil, err
		}
		actions = append(actions, protocol.SetPaymentRetention{RetentionMs: retentionMs})
	}
	if len(others) == 0 {
		return actions, nil
	}
	action, err := s.NewParameterAction(others)
	return append(actions, action), err
}

// canUpdateParameters reports whether a proposal can name single parameters.
func (s State) canUpdateParameters() bool {
	return protocol.Propose{Actions: []protocol.Action{protocol.UpdateParameters{}}}.Format().Version <= s.Version
}

// NewParameterAction returns the action for assignments of the form NAME=VALUE.
// Where the active version allows it, the action names only those parameters.
func (s State) NewParameterAction(assignments []string) (protocol.Action, error) {
	all, named := s.Parameters, protocol.Parameters{}
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		if err := cmp.Or(assignParameter(&all, name, text), assignParameter(&named, name, text)); err != nil {
			return nil, err
		}
	}
	if !s.canUpdateParameters() {
		return protocol.SetParameters{Parameters: all}, all.Validate()
	}
	if named.ReadinessNumerator != 0 || named.ReadinessDenominator != 0 {
		named.ReadinessNumerator, named.ReadinessDenominator = all.ReadinessNumerator, all.ReadinessDenominator
	}
	return protocol.UpdateParameters{Parameters: named}, all.Validate()
}

func assignParameter(parameters *protocol.Parameters, name, text string) error {
	var names []string
	for field, value := range reflect.ValueOf(parameters).Elem().Fields() {
		if names = append(names, field.Tag.Get("json")); field.Tag.Get("json") != name {
			continue
		}
		if value.Kind() == reflect.String {
			value.SetString(text)
			return nil
		}
		number, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("%s is %q, expected an integer", name, text)
		}
		value.SetUint(number)
		return nil
	}
	return fmt.Errorf("parameter %q is unknown, expected one of: %s", name, strings.Join(append(names, RetentionParameter), ", "))
}
