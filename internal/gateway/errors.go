package gateway

import (
	"errors"
	"fmt"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// Code names the cause of an Error.
type Code string

// The codes. After the last two, the same request can succeed later or at another copy.
const (
	CodeInvalidRequest   Code = "invalid_request"
	CodeUnknownAccount   Code = "unknown_account"
	CodeUnknownAsset     Code = "unknown_asset"
	CodeNotFound         Code = "not_found"
	CodeNotActive        Code = "not_active"
	CodePruned           Code = "pruned"
	CodeTooLarge         Code = "too_large"
	CodeUnauthenticated  Code = "unauthenticated"
	CodePermissionDenied Code = "permission_denied"
	CodeOverloaded       Code = "overloaded"
	CodeUnavailable      Code = "unavailable"
)

// Error is the refusal of a call that has submitted nothing.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// ConvertError returns the *Error in err, and otherwise treats err as the failure of a read.
func ConvertError(err error) *Error {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal
	}
	switch {
	case errors.Is(err, client.ErrNoHold), errors.Is(err, client.ErrNoOriginal):
		return NewError(CodeNotFound, "%v", err)
	case client.GetRefusalCode(err) == protocol.RefusalPruned:
		return NewError(CodePruned, "no listed node has the blocks: %v", err)
	default:
		return NewError(CodeUnavailable, "%v", err)
	}
}

// checkInput converts the first error among those of a validation.
func checkInput(failures ...error) error {
	for _, err := range failures {
		if err != nil {
			return NewError(CodeInvalidRequest, "%v", err)
		}
	}
	return nil
}
