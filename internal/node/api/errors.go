package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// maxRefusalMessageSize keeps a message that quotes input within the 8 KiB of
// trailers that gRPC clients accept.
const maxRefusalMessageSize = 1 << 10

var errInternal = errors.New("internal error; the node's log has the cause")

// statusCodes omits the refusals that are connect.CodeFailedPrecondition.
var statusCodes = map[protocol.RefusalCode]connect.Code{
	protocol.RefusalMalformed:        connect.CodeInvalidArgument,
	protocol.RefusalOversized:        connect.CodeInvalidArgument,
	protocol.RefusalInvalidSignature: connect.CodeInvalidArgument,
	protocol.RefusalWrongNetwork:     connect.CodeInvalidArgument,
	protocol.RefusalOverloaded:       connect.CodeResourceExhausted,
	protocol.RefusalUnavailable:      connect.CodeUnavailable,
	protocol.RefusalUnknown:          connect.CodeNotFound,
	protocol.RefusalPruned:           connect.CodeNotFound,
	protocol.RefusalPermissionDenied: connect.CodePermissionDenied,
}

// sanitizeMessage also replaces invalid UTF-8, which protobuf cannot encode.
// It returns a copy, which does not retain the rest of a long message.
func sanitizeMessage(message string) string {
	return strings.ToValidUTF8(strings.Clone(message[:min(len(message), maxRefusalMessageSize)]), "?")
}

func encodeRefusal(refusal *protocol.Refusal) *nerovav1.Refusal {
	return &nerovav1.Refusal{
		Code: string(refusal.Code), Message: sanitizeMessage(refusal.Message),
		IsRetryable: refusal.Code.IsRetryable(), RetryAfterMs: uint32(refusal.RetryAfter.Milliseconds()),
		IsOutcomeOpen: refusal.Code.LeavesOutcomeOpen(), IsTransactionSpecific: refusal.IsTransactionSpecific,
	}
}

// newRefusalError returns the error of a call that is refused as a whole. Whatever
// its code, that decides nothing about a transaction that the call contained.
func newRefusalError(refusal *protocol.Refusal) error {
	encoded := encodeRefusal(refusal)
	encoded.IsOutcomeOpen = true
	return newErrorWithDetail(refusal, encoded)
}

// markAdmitted adds to the error of a stream that its unanswered transactions may still commit.
func markAdmitted(err error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	if callError, isCallError := errors.AsType[*connect.Error](err); !isRefusal && isCallError && callError.Code() == connect.CodeInvalidArgument {
		refusal = protocol.NewRefusal(protocol.RefusalMalformed, "%s", callError.Message())
	} else if !isRefusal {
		return err
	}
	refusal = new(*refusal)
	refusal.Message += "; the stream's unanswered transactions may still commit"
	encoded := encodeRefusal(refusal)
	encoded.WasAdmitted, encoded.IsOutcomeOpen = true, true
	return newErrorWithDetail(refusal, encoded)
}

func newErrorWithDetail(refusal *protocol.Refusal, encoded *nerovav1.Refusal) error {
	refusal = new(*refusal)
	refusal.Message = encoded.GetMessage()
	callError := connect.NewError(cmp.Or(statusCodes[refusal.Code], connect.CodeFailedPrecondition), refusal)
	detail, err := connect.NewErrorDetail(encoded)
	if err != nil {
		return err
	}
	callError.AddDetail(detail)
	if refusal.RetryAfter > 0 {
		callError.Meta().Set("Retry-After", strconv.Itoa(int(math.Ceil(refusal.RetryAfter.Seconds()))))
	}
	return callError
}

// convertError returns what the client may see of err, which can be nil.
func (s *service) convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if _, isCallError := errors.AsType[*connect.Error](err); isCallError {
		return err
	}
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return newRefusalError(refusal)
	}
	// Connect assigns these codes only to the errors of a handler, and a call can end before its handler starts.
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	} else if ctx.Err() != nil {
		return connect.NewError(connect.CodeCanceled, ctx.Err())
	}
	s.logger.Error("API call failed", "error", err)
	return connect.NewError(connect.CodeInternal, errInternal)
}

func (s *service) reportPanic(_ context.Context, spec connect.Spec, _ http.Header, value any) error {
	s.logger.Error("API handler panicked", "procedure", spec.Procedure, "value", value, "stack", string(debug.Stack()))
	return connect.NewError(connect.CodeInternal, errInternal)
}
