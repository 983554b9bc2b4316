package governance

import (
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

// AssignParameters returns parameters after assignments of the form NAME=VALUE.
func AssignParameters(parameters protocol.Parameters, assignments []string) (protocol.Parameters, error) {
	for _, assignment := range assignments {
		name, text, _ := strings.Cut(assignment, "=")
		if err := assignParameter(&parameters, name, text); err != nil {
			return parameters, err
		}
	}
	return parameters, parameters.Validate()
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
	return fmt.Errorf("parameter %q is unknown, expected one of: %s", name, strings.Join(names, ", "))
}
