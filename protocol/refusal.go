package protocol

import (
	"fmt"
	"time"
)

// RefusalCode names the reason for which a node refused a request.
type RefusalCode string

// The refusal codes.
const (
	RefusalMalformed        RefusalCode = "malformed"
	RefusalOversized        RefusalCode = "oversized"
	RefusalInvalidSignature RefusalCode = "invalid_signature"
	RefusalWrongNetwork     RefusalCode = "wrong_network"
	// RefusalExpired means that the transaction never executed and never will.
	RefusalExpired          RefusalCode = "expired"
	RefusalExpiryTooFar     RefusalCode = "expiry_too_far"
	RefusalFeatureNotActive RefusalCode = "feature_not_active"
	RefusalUnknownSender    RefusalCode = "unknown_sender"
	RefusalUnknownAsset     RefusalCode = "unknown_asset"
	RefusalOverloaded       RefusalCode = "overloaded"
	// RefusalUnavailable means that this node cannot answer now; another may.
	RefusalUnavailable RefusalCode = "unavailable"
	// RefusalUnknown means that this node cannot tell whether the transaction executed.
	RefusalUnknown RefusalCode = "unknown"
	// RefusalPruned means that this node no longer holds the requested height.
	RefusalPruned RefusalCode = "pruned"
	// RefusalNotIndexed means that this node keeps no statement index.
	RefusalNotIndexed RefusalCode = "not_indexed"
	// RefusalPermissionDenied means that the caller's token at this node excludes the transaction.
	RefusalPermissionDenied RefusalCode = "permission_denied"
)

// IsRetryable reports whether the same bytes can succeed later or at another node.
func (c RefusalCode) IsRetryable() bool {
	switch c {
	case RefusalMalformed, RefusalOversized, RefusalInvalidSignature, RefusalWrongNetwork, RefusalExpired:
		return false
	default:
		return true
	}
}

// LeavesOutcomeOpen reports whether the code depends on the node or on its state, so that
// an earlier submission of the refused transaction may have executed or may still execute.
func (c RefusalCode) LeavesOutcomeOpen() bool { return c.IsRetryable() }

// Refusal is one node's explicit rejection of a request. It is not committed,
// and proves nothing about copies of a transaction submitted elsewhere.
type Refusal struct {
	Code    RefusalCode
	Message string
	// RetryAfter is the suggested delay before a retry, or zero.
	RetryAfter time.Duration
	// IsTransactionSpecific means that RetryAfter applies only to the refused transaction, and not to the node.
	IsTransactionSpecific bool
}

// NewRefusal returns a Refusal with a formatted message.
func NewRefusal(code RefusalCode, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (r *Refusal) Error() string { return string(r.Code) + ": " + r.Message }
