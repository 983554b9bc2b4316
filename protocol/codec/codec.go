// Package codec provides the primitives of every canonical encoding: big-endian
// fixed-width integers and length-prefixed byte strings.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Writer appends encoded values to a byte slice.
type Writer []byte

// Uint8 appends one byte.
func (w *Writer) Uint8(value uint8) { *w = append(*w, value) }

// Uint16 appends a big-endian 16-bit integer.
func (w *Writer) Uint16(value uint16) { *w = binary.BigEndian.AppendUint16(*w, value) }

// Uint32 appends a big-endian 32-bit integer.
func (w *Writer) Uint32(value uint32) { *w = binary.BigEndian.AppendUint32(*w, value) }

// Uint64 appends a big-endian 64-bit integer.
func (w *Writer) Uint64(value uint64) { *w = binary.BigEndian.AppendUint64(*w, value) }

// Bool appends 1 for true and 0 for false.
func (w *Writer) Bool(value bool) {
	if value {
		w.Uint8(1)
	} else {
		w.Uint8(0)
	}
}

// Fixed appends data without a length prefix.
func (w *Writer) Fixed(data []byte) { *w = append(*w, data...) }

// Bytes appends data after its length as a 32-bit integer.
func (w *Writer) Bytes(data []byte) {
	w.Uint32(uint32(len(data)))
	w.Fixed(data)
}

// ShortBytes appends data after its length as one byte. The caller must have
// validated that data has at most 255 bytes.
func (w *Writer) ShortBytes(data []byte) {
	if len(data) > 255 {
		panic(fmt.Sprintf("codec: short byte string has %d bytes, maximum is 255", len(data)))
	}
	w.Uint8(uint8(len(data)))
	w.Fixed(data)
}

// Reader decodes values from a byte slice. After the first error every method
// returns a zero value, so a decoder checks for errors once, with Finish.
// Returned slices alias the input.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Decode applies read to data and requires that it consumes every byte.
func Decode[T any](data []byte, read func(*Reader) T) (T, error) {
	reader := NewReader(data)
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// Failf records a decoding error unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		r.data = nil
	}
}

// Err returns the first decoding error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Finish returns the first decoding error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Fixed reads exactly length bytes. It returns nil on error.
func (r *Reader) Fixed(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Failf("expected %d bytes, %d remain", length, len(r.data))
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// Fill reads len(destination) bytes into destination.
func (r *Reader) Fill(destination []byte) { copy(destination, r.Fixed(len(destination))) }

// Uint8 reads one byte.
func (r *Reader) Uint8() uint8 {
	if data := r.Fixed(1); data != nil {
		return data[0]
	}
	return 0
}

// Uint16 reads a big-endian 16-bit integer.
func (r *Reader) Uint16() uint16 {
	if data := r.Fixed(2); data != nil {
		return binary.BigEndian.Uint16(data)
	}
	return 0
}

// Uint32 reads a big-endian 32-bit integer.
func (r *Reader) Uint32() uint32 {
	if data := r.Fixed(4); data != nil {
		return binary.BigEndian.Uint32(data)
	}
	return 0
}

// Uint64 reads a big-endian 64-bit integer.
func (r *Reader) Uint64() uint64 {
	if data := r.Fixed(8); data != nil {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

// Bool reads one byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	value := r.Uint8()
	if value > 1 {
		r.Failf("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// Count reads a 32-bit element count of at most maxCount. It fails if the
// remaining input cannot hold that many elements of minElementSize bytes, so
// the result is safe to allocate.
func (r *Reader) Count(maxCount, minElementSize int) int {
	count := int64(r.Uint32())
	if count > int64(maxCount) || count*int64(minElementSize) > int64(len(r.data)) {
		r.Failf("count %d exceeds the maximum of %d or the %d remaining bytes", count, maxCount, len(r.data))
		return 0
	}
	return int(count)
}

// Bytes reads a byte string with a 32-bit length of at most maxLength.
func (r *Reader) Bytes(maxLength int) []byte { return r.Fixed(r.Count(maxLength, 1)) }

// ShortBytes reads a byte string with a one-byte length.
func (r *Reader) ShortBytes() []byte { return r.Fixed(int(r.Uint8())) }

// ReadList reads a count as Count does, then that many elements.
func ReadList[T any](r *Reader, maxCount, minElementSize int, read func(*Reader) T) []T {
	count := r.Count(maxCount, minElementSize)
	if count == 0 {
		return nil
	}
	elements := make([]T, count)
	for index := range elements {
		if elements[index] = read(r); r.err != nil {
			return nil
		}
	}
	return elements
}

// Encoder is a value with a canonical encoding.
type Encoder interface{ EncodeTo(w *Writer) }

// Encode returns the canonical encoding of value.
func Encode(value Encoder) []byte {
	var w Writer
	value.EncodeTo(&w)
	return w
}

// EncodeSized is Encode, and allocates only once if the result has at most capacity bytes.
func EncodeSized[T Encoder](value T, capacity int) []byte {
	w := make(Writer, 0, capacity)
	value.EncodeTo(&w)
	return w
}

// WriteList appends a 32-bit count, then each element.
func WriteList[T Encoder](w *Writer, elements []T) {
	w.Uint32(uint32(len(elements)))
	for _, element := range elements {
		element.EncodeTo(w)
	}
}
