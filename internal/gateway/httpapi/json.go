package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"nerova.example/ledger/internal/gateway"
)

// decodeJSON refuses an unknown or repeated member, a member in another letter case and invalid UTF-8.
func decodeJSON(text []byte, value any) error {
	err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\uFEFF")), value, json.RejectUnknownMembers(true))
	if err == nil {
		return nil
	} else if refusal, isRefusal := errors.AsType[*gateway.Error](err); isRefusal {
		return refusal
	}
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	if !isSemantic {
		return gateway.NewError(gateway.CodeInvalidRequest, "the body is not valid JSON: %.300v", err.Error())
	}
	member := "the request"
	if semantic.JSONPointer != "" {
		member = fmt.Sprintf("%.100s", string(semantic.JSONPointer)[1:])
	}
	if semantic.Err != nil {
		return gateway.NewError(gateway.CodeInvalidRequest, "%s: %.300s", member, semantic.Err.Error())
	}
	return gateway.NewError(gateway.CodeInvalidRequest, "%s is a JSON %s, expected %s", member, describeKind(semantic.JSONKind), describeType(semantic.GoType))
}

func describeKind(kind jsontext.Kind) string {
	switch kind {
	case '{':
		return "object"
	case '[':
		return "array"
	default:
		return kind.String()
	}
}

func describeType(expected reflect.Type) string {
	switch expected.Kind() {
	case reflect.Struct:
		return "an object"
	case reflect.Slice:
		return "an array"
	case reflect.Uint64:
		return "an integer"
	default:
		return "a string"
	}
}

// encodeJSON replaces invalid UTF-8, which a message may quote from a request or a node.
func encodeJSON(value any) []byte {
	text, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(fmt.Sprintf("encode a response of type %T: %v", value, err))
	}
	return text
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	writeBody(w, status, "application/json", append(encodeJSON(value), '\n'))
}
