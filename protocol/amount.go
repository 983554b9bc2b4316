package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"nerova.example/ledger/protocol/codec"
)

// AmountSize is the length of an encoded Amount in bytes.
const AmountSize = 16

// Amount is an unsigned 128-bit count of an asset's smallest unit. Its text
// form is decimal.
type Amount struct{ high, low uint64 }

// NewAmount converts value to an Amount.
func NewAmount(value uint64) Amount { return Amount{low: value} }

// MaxAmount returns 2^128 - 1.
func MaxAmount() Amount { return Amount{high: 1<<64 - 1, low: 1<<64 - 1} }

// NewAmountFromBytes converts a big-endian integer to an Amount.
func NewAmountFromBytes(encoded [AmountSize]byte) Amount {
	return Amount{high: binary.BigEndian.Uint64(encoded[:]), low: binary.BigEndian.Uint64(encoded[8:])}
}

// ParseAmount parses a decimal count of smallest units.
func ParseAmount(text string) (Amount, error) { return ParseDecimal(text, 0) }

// ParseDecimal parses a number such as "12.50" of an asset with scale decimal
// places. It never rounds, and rejects signs, exponents and group separators.
func ParseDecimal(text string, scale uint8) (Amount, error) {
	trimmed := strings.TrimSpace(text)
	integer, fraction, hasPoint := strings.Cut(trimmed, ".")
	if !isDigitRun(integer) || hasPoint && !isDigitRun(fraction) {
		return Amount{}, fmt.Errorf("amount %.80q is not digits with an optional decimal point", text)
	}
	if len(fraction) > int(scale) {
		return Amount{}, fmt.Errorf("amount %q has %d decimal places, maximum is %d", trimmed, len(fraction), scale)
	}
	digits := integer + fraction + strings.Repeat("0", int(scale)-len(fraction))
	if small, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return NewAmount(small), nil
	}
	value, _ := new(big.Int).SetString(digits, 10)
	if value.BitLen() > 8*AmountSize {
		return Amount{}, fmt.Errorf("amount %q exceeds 128 bits", trimmed)
	}
	return NewAmountFromBytes([AmountSize]byte(value.FillBytes(make([]byte, AmountSize)))), nil
}

// isDigitRun avoids a regular expression, because a file has a million amounts.
func isDigitRun(text string) bool {
	const maxDigitCount = 64
	return text != "" && len(text) <= maxDigitCount && strings.Trim(text, "0123456789") == ""
}

// Add returns the sum modulo 2^128, and false if it overflowed.
func (a Amount) Add(b Amount) (sum Amount, ok bool) {
	low, carry := bits.Add64(a.low, b.low, 0)
	high, carry := bits.Add64(a.high, b.high, carry)
	return Amount{high: high, low: low}, carry == 0
}

// Sub returns the difference modulo 2^128, and false if b exceeds a.
func (a Amount) Sub(b Amount) (difference Amount, ok bool) {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	high, borrow := bits.Sub64(a.high, b.high, borrow)
	return Amount{high: high, low: low}, borrow == 0
}

// Mul returns the product modulo 2^128, and false if it overflowed.
func (a Amount) Mul(factor uint64) (product Amount, ok bool) {
	middle, low := bits.Mul64(a.low, factor)
	overflow, high := bits.Mul64(a.high, factor)
	high, carry := bits.Add64(high, middle, 0)
	return Amount{high: high, low: low}, overflow == 0 && carry == 0
}

// Compare returns -1, 0 or 1 if a is less than, equal to or greater than b.
func (a Amount) Compare(b Amount) int {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low))
}

// IsZero reports whether the amount is 0.
func (a Amount) IsZero() bool { return a == Amount{} }

// BigInt converts the amount to a new big.Int.
func (a Amount) BigInt() *big.Int { return new(big.Int).SetBytes(codec.Encode(a)) }

func (a Amount) String() string {
	if a.high == 0 {
		return strconv.FormatUint(a.low, 10)
	}
	return a.BigInt().String()
}

// FormatDecimal is the inverse of ParseDecimal.
func (a Amount) FormatDecimal(scale uint8) string { return insertPoint(a.String(), scale) }

// FormatUnits is FormatDecimal for a sum, which may exceed 128 bits and must not be negative.
func FormatUnits(units *big.Int, scale uint8) string { return insertPoint(units.String(), scale) }

func insertPoint(digits string, scale uint8) string {
	digits = strings.Repeat("0", max(0, int(scale)+1-len(digits))) + digits
	if scale == 0 {
		return digits
	}
	pointIndex := len(digits) - int(scale)
	return digits[:pointIndex] + "." + digits[pointIndex:]
}

// EncodeTo implements codec.Encoder.
func (a Amount) EncodeTo(w *codec.Writer) {
	w.Uint64(a.high)
	w.Uint64(a.low)
}

// ReadAmount decodes an Amount.
func ReadAmount(r *codec.Reader) Amount { return Amount{high: r.Uint64(), low: r.Uint64()} }

// ReadPositiveAmount decodes the amount of an operation, which must not be 0.
func ReadPositiveAmount(r *codec.Reader) Amount {
	amount := ReadAmount(r)
	if amount.IsZero() {
		r.Failf("amount is 0, expected at least 1")
	}
	return amount
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAmount(string(text))
	return err
}
