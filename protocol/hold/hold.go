// Package hold defines the holds and returns of protocol version 6. A hold reserves an amount
// for a payee, and ends exactly once: settled, rejected or expired.
package hold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
)

// Limits of a hold.
const (
	MinDurationMs = 1000
	MaxDurationMs = 30 * 24 * 60 * 60 * 1000
	// MaxDeadlineLeadMs is how far a deadline may lie after the block time plus the duration.
	MaxDeadlineLeadMs = protocol.MaxValidityMs
	// maxDeadlineMs fits the 48 bits that the key of a deadline entry has for it.
	maxDeadlineMs = 1<<48 - 1
)

// The bits of the options of Terms.
const (
	hasResolver = 1 << iota
	hasHashLock
)

// Terms are the conditions of a hold.
type Terms struct {
	// DeadlineMs is the last block time at which the hold can be settled or rejected. It is in the transaction, because
	// an execution that derived it from the block time could not begin before that time is known.
	DeadlineMs uint64 `json:"deadline_ms"`
	// DurationMs is the lifetime that the payer requested. A repetition has the same duration, and any deadline.
	DurationMs uint64           `json:"duration_ms"`
	Payee      protocol.Address `json:"payee"`
	Asset      protocol.AssetID `json:"asset"`
	Amount     protocol.Amount  `json:"amount"`
	// Resolver is zero if the payee resolves the hold.
	Resolver protocol.Address `json:"resolver,omitzero"`
	// HashLock is zero, or the plain SHA-256 of the preimage that a settlement must show.
	HashLock protocol.Hash `json:"hash_lock,omitzero"`
}

// GetResolver returns Resolver, or else Payee.
func (t *Terms) GetResolver() protocol.Address { return cmp.Or(t.Resolver, t.Payee) }

// HasHashLock reports whether a settlement needs a preimage.
func (t *Terms) HasHashLock() bool { return t.HashLock != protocol.Hash{} }

// Validate checks the terms of a hold of payer.
func (t *Terms) Validate(payer protocol.Address) error {
	switch {
	case t.DurationMs < MinDurationMs || t.DurationMs > MaxDurationMs:
		return fmt.Errorf("duration of the hold is %d ms, expected 1 s to 30 days", t.DurationMs)
	case t.DeadlineMs == 0 || t.DeadlineMs > maxDeadlineMs:
		return fmt.Errorf("deadline_ms is %d, expected 1 to %d", t.DeadlineMs, maxDeadlineMs)
	case t.Amount.IsZero():
		return errors.New("amount of the hold is 0")
	case t.Payee == payer || t.GetResolver() == payer:
		return fmt.Errorf("payer %s cannot be the payee or the resolver of its own hold", payer)
	case t.Resolver != protocol.Address{} && t.Resolver == t.Payee:
		return errors.New("resolver equals the payee, expected no resolver instead")
	default:
		return nil
	}
}

func (t *Terms) computeOptions() (options uint8) {
	if t.Resolver != (protocol.Address{}) {
		options |= hasResolver
	}
	if t.HasHashLock() {
		options |= hasHashLock
	}
	return options
}

func (t *Terms) encode(w *codec.Writer) {
	w.Uint64(t.DeadlineMs)
	w.Uint64(t.DurationMs)
	protocol.Transfer{To: t.Payee, Asset: t.Asset, Amount: t.Amount}.EncodeTo(w)
	options := t.computeOptions()
	w.Uint8(options)
	if options&hasResolver != 0 {
		t.Resolver.EncodeTo(w)
	}
	if options&hasHashLock != 0 {
		t.HashLock.EncodeTo(w)
	}
}

func readTerms(r *codec.Reader) Terms {
	terms := Terms{DeadlineMs: r.Uint64(), DurationMs: r.Uint64()}
	transfer, options := protocol.ReadTransfer(r), r.Uint8()
	terms.Payee, terms.Asset, terms.Amount = transfer.To, transfer.Asset, transfer.Amount
	if options&hasResolver != 0 {
		terms.Resolver = protocol.ReadAddress(r)
	}
	if options&hasHashLock != 0 {
		terms.HashLock = protocol.ReadHash(r)
	}
	if terms.computeOptions() != options {
		r.Failf("options %#x of the hold are undefined, or announce a field that is zero", options)
	}
	return terms
}

// Label is the part of record.Details that belongs to the contents of a payment with an ID.
type Label struct {
	ID            string        `json:"payment_id"`
	Reference     string        `json:"reference,omitempty"`
	MessageDigest protocol.Hash `json:"message_digest,omitzero"`
}

// NewLabel returns the label in details.
func NewLabel(details *record.Details) Label {
	return Label{ID: details.ID, Reference: details.Reference, MessageDigest: details.MessageDigest}
}

// BuildDetails returns the details that have only the fields of l.
func (l *Label) BuildDetails() record.Details {
	return record.Details{ID: l.ID, Reference: l.Reference, MessageDigest: l.MessageDigest}
}

func readLabel(r *codec.Reader) Label {
	details := readDetailsWithID(r)
	if details.CreatedMs != 0 || details.IsAccountExplicit {
		r.Failf("label of payment ID %q has a creation time or an explicit account", details.ID)
	}
	return NewLabel(&details)
}

func readDetailsWithID(r *codec.Reader) record.Details {
	details := record.ReadDetails(r, protocol.KindTransfer)
	if details.ID == "" {
		r.Failf("a hold or a return needs a payment ID")
	}
	return details
}

// Hold is what a reservation has fixed. Every operation that ends it repeats all of it, so
// that the transaction alone names its state keys and shows what it moves.
type Hold struct {
	Payer protocol.Address `json:"payer"`
	Terms
	Label
}

// Validate checks the terms and the label.
func (h *Hold) Validate() error {
	return cmp.Or(h.Terms.Validate(h.Payer), new(h.BuildDetails()).Validate())
}

// ListParties returns the payer, the payee and any other resolver.
func (h *Hold) ListParties() []protocol.Address {
	if h.GetResolver() == h.Payee {
		return []protocol.Address{h.Payer, h.Payee}
	}
	return []protocol.Address{h.Payer, h.Payee, h.Resolver}
}

// EncodeContents appends the value of record.Record.HoldContents, which is all but the payer.
func (h *Hold) EncodeContents(w *codec.Writer) {
	h.Terms.encode(w)
	h.BuildDetails().EncodeTo(w)
}

func (h *Hold) encode(w *codec.Writer) {
	h.Payer.EncodeTo(w)
	h.EncodeContents(w)
}

func readContents(r *codec.Reader, payer protocol.Address) Hold {
	decoded := Hold{Payer: payer, Terms: readTerms(r), Label: readLabel(r)}
	failOnError(r, decoded.Terms.Validate(payer))
	return decoded
}

// DecodeContents returns the hold of payer whose record has contents.
func DecodeContents(payer protocol.Address, contents []byte) (Hold, error) {
	return codec.Decode(contents, func(r *codec.Reader) Hold { return readContents(r, payer) })
}

// ReadHold decodes the Hold with which a Settle, a Reject or an Expire begins.
func ReadHold(r *codec.Reader) Hold { return readContents(r, protocol.ReadAddress(r)) }

// IsRepetition reports whether two results of EncodeContents differ at most in the deadline.
func IsRepetition(contents, other []byte) bool {
	const deadlineSize = 8
	return len(contents) > deadlineSize && len(other) > deadlineSize && bytes.Equal(contents[deadlineSize:], other[deadlineSize:])
}

func failOnError(r *codec.Reader, err error) {
	if err != nil {
		r.Failf("%v", err)
	}
}
