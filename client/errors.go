package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

var (
	// ErrClosed ends the requests of a closed Client.
	ErrClosed = errors.New("client is closed")
	// ErrOutcomeUnknown means that no node reported whether the transaction
	// executed. Client.WaitForReceipt can ask again later.
	ErrOutcomeUnknown = errors.New("outcome of the transaction is unknown")
	// ErrExpiryUnconfirmed is an ErrOutcomeUnknown for a transaction that can no
	// longer commit. A node has stated that it never executed, but none supplied the blocks that prove it.
	ErrExpiryUnconfirmed = fmt.Errorf("%w: no blocks prove that it expired without executing", ErrOutcomeUnknown)
	// ErrConflictingCertificates means that two blocks of one height are both certified, or that a set
	// certified a block after its retirement. The Client then verifies nothing more, unless, in the
	// second case, a node supplies the transitions by which that set returned.
	ErrConflictingCertificates = errors.New("conflicting certificates")
	// ErrWrongNetwork means that a node has another genesis than Config.Genesis.
	ErrWrongNetwork = errors.New("node belongs to another network")
)

// InconclusiveRefusalError is the ErrOutcomeUnknown of a refusal that the client cannot prove to be final.
// The node may be faulty or behind, and a proxy may have passed the transaction to another node too.
type InconclusiveRefusalError struct {
	Code        protocol.RefusalCode
	description string
}

func (e *InconclusiveRefusalError) Error() string {
	return e.description + "; the refusal is not proven final and the outcome is unknown"
}

// Unwrap returns ErrExpiryUnconfirmed for the code "expired", and otherwise ErrOutcomeUnknown.
func (e *InconclusiveRefusalError) Unwrap() error {
	if e.Code == protocol.RefusalExpired {
		return ErrExpiryUnconfirmed
	}
	return ErrOutcomeUnknown
}

// GetRefusalCode returns the code of a *protocol.Refusal or an *InconclusiveRefusalError in err, or "".
func GetRefusalCode(err error) protocol.RefusalCode {
	if refusal, found := errors.AsType[*protocol.Refusal](err); found {
		return refusal.Code
	} else if inconclusive, found := errors.AsType[*InconclusiveRefusalError](err); found {
		return inconclusive.Code
	}
	return ""
}

// maxRetryAfter bounds the delay that a node can impose.
const maxRetryAfter = 5 * time.Second

func decodeRefusal(message *nerovav1.Refusal) *protocol.Refusal {
	return &protocol.Refusal{
		Code: protocol.RefusalCode(message.GetCode()), Message: message.GetMessage(),
		RetryAfter: min(time.Duration(message.GetRetryAfterMs())*time.Millisecond, maxRetryAfter), IsTransactionSpecific: message.GetIsTransactionSpecific(),
	}
}

// findRefusal returns the refusal among the details of a call's error, or nil.
func findRefusal(err error) *protocol.Refusal {
	if callError, found := errors.AsType[*connect.Error](err); found {
		for _, detail := range callError.Details() {
			value, _ := detail.Value() // An undecodable detail is nil.
			if message, isRefusal := value.(*nerovav1.Refusal); isRefusal {
				return decodeRefusal(message)
			}
		}
	}
	return nil
}

// wrapError names the endpoint, and converts an error detail to a *protocol.Refusal.
func (e *endpoint) wrapError(err error) error {
	if refusal := findRefusal(err); refusal != nil {
		err = refusal
	}
	return fmt.Errorf("node %s: %w", e.address, err)
}

// isPermanent reports whether retrying at the same endpoint cannot help.
func isPermanent(err error) bool {
	if refusal, found := errors.AsType[*protocol.Refusal](err); found {
		return refusal.Code != protocol.RefusalUnavailable && refusal.Code != protocol.RefusalOverloaded
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || connect.CodeOf(err) == connect.CodeUnauthenticated || isDenied(err) || isUnimplemented(err) ||
		errors.Is(err, ErrAbandonedBlock) || errors.Is(err, ErrAncestryUnknown) || errors.Is(err, errUnprovenState) ||
		errors.Is(err, ErrWrongNetwork) || errors.Is(err, ErrConflictingCertificates)
}

// isUnimplemented reports whether the node's release lacks the call.
func isUnimplemented(err error) bool { return connect.CodeOf(err) == connect.CodeUnimplemented }

// isDenied reports whether the token does not cover the request.
func isDenied(err error) bool { return connect.CodeOf(err) == connect.CodePermissionDenied }

// newUnavailableError reports that no endpoint served a request. cause is the last failure.
func newUnavailableError(cause error) error {
	if _, isRefusal := errors.AsType[*protocol.Refusal](cause); isRefusal || isPermanent(cause) {
		return cause
	}
	return protocol.NewRefusal(protocol.RefusalUnavailable, "%v", cause)
}

func hasRefusalCode(err error, codes ...protocol.RefusalCode) bool {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	return isRefusal && slices.Contains(codes, refusal.Code)
}

// convertLookupError gives the error of a read the meaning of those of Submit.
func convertLookupError(err error) error {
	switch _, isRefusal := errors.AsType[*protocol.Refusal](err); {
	case isUnimplemented(err):
		// A proxy's HTTP 404 and a node that has missed the upgrade give this error too.
		refusal := protocol.NewRefusal(protocol.RefusalFeatureNotActive, "a payment ID needs protocol version %d: %v", keyed.Version, err)
		err = &InconclusiveRefusalError{Code: refusal.Code, description: refusal.Error()}
	case isRefusal:
		// Wrapped, the refusal of a read would state that the payment has not executed.
		err = fmt.Errorf("%w: look up earlier payments: %s", ErrOutcomeUnknown, err.Error())
	case err != nil:
		err = fmt.Errorf("%w: look up earlier payments: %w", ErrOutcomeUnknown, err)
	}
	return err
}
