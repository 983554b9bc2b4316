package record

import (
	"errors"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
)

// The bits of the first byte of Details.
const (
	hasID = 1 << iota
	hasKey
	hasReference
	hasMessageDigest
	hasCreationTime
	hasExplicitAccount
	flagsEnd
)

// Details identifies and describes a payment. Exactly one of ID and Key is set.
type Details struct {
	// ID is the payer's name for the payment, in the syntax of ValidateID.
	ID string `json:"payment_id,omitempty"`
	// Key is a numbered key. It shares its state entry with the formats of version 4.
	Key       protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	Reference string                  `json:"reference,omitempty"`
	// MessageDigest is the hash of a message that is not on the ledger, or zero.
	MessageDigest protocol.Hash `json:"message_digest,omitzero"`
	// CreatedMs is the creation time in the payer's data, or 0 for a permanent record. It needs an ID.
	CreatedMs uint64 `json:"created_ms,omitzero"`
	// IsAccountExplicit states that the payer chose the signer's own account, and did not omit the
	// account. A key that has signed for another account must state that.
	IsAccountExplicit bool `json:"is_account_explicit,omitzero"`
}

// Validate checks each field that is set, and their combination.
func (d *Details) Validate() error {
	var err error
	switch {
	case d.ID != "" && !d.Key.IsZero():
		return errors.New("payment has both a payment ID and an idempotency key")
	case d.ID != "" || d.Key.IsZero():
		err = ValidateID(d.ID)
	case d.CreatedMs != 0:
		return errors.New("a creation time needs a payment ID")
	default:
		err = d.Key.Validate()
	}
	if err == nil && d.Reference != "" {
		err = reference.Validate(d.Reference)
	}
	return err
}

// SelectKey returns Key, or else the key of ID.
func (d *Details) SelectKey() protocol.IdempotencyKey {
	if d.ID != "" {
		return DeriveKey(d.ID)
	}
	return d.Key
}

func (d *Details) computeFlags() (flags uint8) {
	for bit, isSet := range [...]bool{d.ID != "", !d.Key.IsZero(), d.Reference != "", d.MessageDigest != protocol.Hash{}, d.CreatedMs != 0, d.IsAccountExplicit} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// EncodeTo implements codec.Encoder. ID and Reference must pass Validate.
func (d Details) EncodeTo(w *codec.Writer) {
	flags := d.computeFlags()
	w.Uint8(flags)
	if flags&hasID != 0 {
		w.ShortBytes([]byte(d.ID))
	}
	if flags&hasKey != 0 {
		d.Key.EncodeTo(w)
	}
	if flags&hasReference != 0 {
		w.ShortBytes([]byte(d.Reference))
	}
	if flags&hasMessageDigest != 0 {
		d.MessageDigest.EncodeTo(w)
	}
	if flags&hasCreationTime != 0 {
		w.Uint64(d.CreatedMs)
	}
}

// ReadDetails decodes the Details of an operation of kind.
func ReadDetails(r *codec.Reader, kind protocol.Kind) (details Details) {
	flags := r.Uint8()
	if flags&hasID != 0 {
		details.ID = string(r.ShortBytes())
	}
	if flags&hasKey != 0 {
		details.Key = protocol.ReadIdempotencyKey(r)
	}
	if flags&hasReference != 0 {
		details.Reference = string(r.ShortBytes())
	}
	if flags&hasMessageDigest != 0 {
		details.MessageDigest = protocol.ReadHash(r)
	}
	if flags&hasCreationTime != 0 {
		details.CreatedMs = r.Uint64()
	}
	details.IsAccountExplicit = flags&hasExplicitAccount != 0
	if undefined := flags &^ getPermittedFlags(kind); undefined != 0 {
		r.Failf("flags %#x are not defined for kind %d", undefined, kind)
	} else if details.computeFlags() != flags {
		r.Failf("flags %#x announce a field that is empty or zero", flags)
	} else if err := details.Validate(); err != nil {
		r.Failf("%v", err)
	}
	return details
}
