package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var everyPrimitive = []byte{1, 0, 2, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 2, 'a', 'b', 1, 'c', 'd'}

// copyPrimitives reads one value of each primitive type and writes it back.
func copyPrimitives(r *Reader) (w Writer) {
	w.Uint8(r.Uint8())
	w.Uint16(r.Uint16())
	w.Uint32(r.Uint32())
	w.Uint64(r.Uint64())
	w.Bool(r.Bool())
	w.Bytes(r.Bytes(4))
	w.ShortBytes(r.ShortBytes())
	w.Fixed(r.Fixed(1))
	return w
}

func TestReaderDecodesBigEndianValues(t *testing.T) {
	r := NewReader(everyPrimitive)
	expected := []any{uint8(1), uint16(2), uint32(3), uint64(4), true, []byte("ab"), []byte("c"), []byte("d")}
	require.Equal(t, expected, []any{r.Uint8(), r.Uint16(), r.Uint32(), r.Uint64(), r.Bool(), r.Bytes(2), r.ShortBytes(), r.Fixed(1)})
	require.NoError(t, r.Finish())
}

func TestDecodeRejectsTruncationAndTrailingBytes(t *testing.T) {
	for length := range len(everyPrimitive) {
		_, err := Decode(everyPrimitive[:length], copyPrimitives)
		require.ErrorIs(t, err, ErrMalformed)
	}
	_, err := Decode([]byte{1, 0}, (*Reader).Bool)
	require.ErrorContains(t, err, "1 trailing bytes")
}

func TestFirstErrorIsKeptAndLaterReadsAreZero(t *testing.T) {
	r := NewReader([]byte{2, 7})
	r.Bool()
	require.Zero(t, r.Uint8())
	require.ErrorContains(t, r.Finish(), "boolean is 2")
}

func TestReadListBoundsCountByMaximumAndInput(t *testing.T) {
	require.Equal(t, []uint8{7, 8}, ReadList(NewReader([]byte{0, 0, 0, 2, 7, 8}), 2, 1, (*Reader).Uint8))
	for maxCount, data := range map[int][]byte{1: {0, 0, 0, 2, 7, 8}, 1 << 30: {0x20, 0, 0, 0, 7}} {
		r := NewReader(data)
		require.Nil(t, ReadList(r, maxCount, 1, (*Reader).Uint8))
		require.ErrorContains(t, r.Err(), "exceeds the maximum")
	}
}

func FuzzPrimitivesAreCanonical(f *testing.F) {
	f.Add(everyPrimitive)
	f.Fuzz(func(t *testing.T, data []byte) {
		if encoded, err := Decode(data, copyPrimitives); err == nil {
			require.Equal(t, data, []byte(encoded))
		}
	})
}
