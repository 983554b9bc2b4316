package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"nerova.example/ledger/protocol/codec"
)

// Series names a sequence of idempotency keys of one account. It is never zero.
type Series [16]byte

// IdempotencyKey identifies one payment of an account, however often that
// payment is signed. The zero value means no key. Its text form is the series in
// hexadecimal, a colon and the decimal index.
type IdempotencyKey struct {
	Series Series
	Index  uint64
}

// IsZero reports whether k means no key.
func (k IdempotencyKey) IsZero() bool { return k == IdempotencyKey{} }

// Validate checks that the series is not zero.
func (k IdempotencyKey) Validate() error {
	if k.Series == (Series{}) {
		return errors.New("series of the idempotency key is zero")
	}
	return nil
}

// EncodeTo implements codec.Encoder.
func (k IdempotencyKey) EncodeTo(w *codec.Writer) {
	w.Fixed(k.Series[:])
	w.Uint64(k.Index)
}

// ReadIdempotencyKey decodes an IdempotencyKey that passes Validate.
func ReadIdempotencyKey(r *codec.Reader) (key IdempotencyKey) {
	r.Fill(key.Series[:])
	key.Index = r.Uint64()
	if err := key.Validate(); err != nil {
		r.Failf("%v", err)
	}
	return key
}

func (k IdempotencyKey) String() string { return fmt.Sprintf("%x:%d", k.Series[:], k.Index) }

// MarshalText implements encoding.TextMarshaler.
func (k IdempotencyKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *IdempotencyKey) UnmarshalText(text []byte) (err error) {
	series, index, hasIndex := bytes.Cut(text, []byte(":"))
	if !hasIndex {
		return fmt.Errorf("idempotency key %q is not SERIES:INDEX", text)
	}
	if err := decodeHex("series of the idempotency key", k.Series[:], series); err != nil {
		return err
	}
	if k.Index, err = strconv.ParseUint(string(index), 10, 64); err != nil {
		return fmt.Errorf("index %q of the idempotency key is not an integer from 0 to 2^64-1", index)
	}
	return k.Validate()
}
