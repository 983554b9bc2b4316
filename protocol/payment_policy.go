package protocol

import (
	"cmp"
	"math"

	"nerova.example/ledger/protocol/codec"
)

// Limits of dated payments, from protocol version 6.
const (
	DefaultPaymentRetentionMs = 5 * dayMs
	MinPaymentRetentionMs     = 10_000
	MaxPaymentRetentionMs     = 3650 * dayMs
	// MaxCreationLeadMs is how far a creation time may lie after the block time.
	MaxCreationLeadMs = 5 * 60 * 1000
)

// PaymentPolicy is the state value of KeyPaymentPolicy. The zero value is an absent entry.
type PaymentPolicy struct {
	// RetentionMs is 0 only while the entry is absent; see GetRetentionMs.
	RetentionMs uint64
	// MinCreatedMs is the watermark at the last change of the retention. It keeps a longer
	// retention from accepting a time whose record has been pruned.
	MinCreatedMs uint64
	// HasOnlyRecords means that the network began at version 6 or later, so every account counts as migrated.
	HasOnlyRecords bool
}

// GetRetentionMs returns how long the record of a dated payment outlasts its creation time.
func (p PaymentPolicy) GetRetentionMs() uint64 {
	return cmp.Or(p.RetentionMs, DefaultPaymentRetentionMs)
}

// ComputeWatermarkMs returns the earliest creation time that a block with time timeMs accepts. It never decreases.
func (p PaymentPolicy) ComputeWatermarkMs(timeMs uint64) uint64 {
	return max(p.MinCreatedMs, timeMs-min(timeMs, p.GetRetentionMs()))
}

// IsTooOld reports whether a payment is dated, and below the watermark of a block with time timeMs.
func (p PaymentPolicy) IsTooOld(createdMs, timeMs uint64) bool {
	return createdMs != 0 && createdMs < p.ComputeWatermarkMs(timeMs)
}

// FindLastPayableMs returns the last block time at which createdMs is not below the watermark, or 0.
func (p PaymentPolicy) FindLastPayableMs(createdMs uint64) uint64 {
	if createdMs < p.MinCreatedMs {
		return 0
	}
	return createdMs + min(p.GetRetentionMs(), math.MaxUint64-createdMs)
}

// EncodeTo implements codec.Encoder.
func (p PaymentPolicy) EncodeTo(w *codec.Writer) {
	w.Uint64(p.RetentionMs)
	w.Uint64(p.MinCreatedMs)
	w.Bool(p.HasOnlyRecords)
}

// ReadPaymentPolicy decodes the state value of KeyPaymentPolicy, which may be absent.
func ReadPaymentPolicy(r *codec.Reader) PaymentPolicy {
	if r.Len() == 0 {
		return PaymentPolicy{}
	}
	policy := PaymentPolicy{RetentionMs: r.Uint64(), MinCreatedMs: r.Uint64(), HasOnlyRecords: r.Bool()}
	if err := ValidatePaymentRetention(policy.RetentionMs); err != nil {
		r.Failf("%v", err)
	}
	return policy
}

// ValidatePaymentRetention checks the range of a retention.
func ValidatePaymentRetention(retentionMs uint64) error {
	return Range{MinPaymentRetentionMs, MaxPaymentRetentionMs}.checkValue("payment_retention_ms", retentionMs)
}

// SetPaymentRetention changes the retention of later dated payments. Existing records keep theirs.
type SetPaymentRetention struct {
	RetentionMs uint64 `json:"payment_retention_ms"`
}

// Kind implements Action.
func (SetPaymentRetention) Kind() ActionKind { return ActionSetPaymentRetention }

// EncodeTo implements codec.Encoder.
func (a SetPaymentRetention) EncodeTo(w *codec.Writer) { w.Uint64(a.RetentionMs) }
