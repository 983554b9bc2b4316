package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func encodeFrames(tb testing.TB, frames ...frame) []byte {
	var encoded bytes.Buffer
	writer := bufio.NewWriterSize(&encoded, 16)
	for _, f := range frames {
		f.writeTo(writer)
	}
	require.NoError(tb, writer.Flush())
	return encoded.Bytes()
}

func TestTruncatedFrameIsNotEndOfStream(t *testing.T) {
	encoded := encodeFrames(t, frame{kind: 7, payload: []byte("ab")})
	require.Equal(t, []byte{0, 7, 0, 0, 0, 2, 'a', 'b'}, encoded)
	for length := 1; length < len(encoded); length++ {
		_, err := readFrame(bytes.NewReader(encoded[:length]), 2)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestDeclaredLengthIsNotAllocatedInAdvance(t *testing.T) {
	header := binary.BigEndian.AppendUint32([]byte{0, 0}, uint32(LaneSync.MaxPayloadBytes()))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := readFrame(bytes.NewReader(header), LaneSync.MaxPayloadBytes())
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
}

func TestWireVersionRangesMustOverlap(t *testing.T) {
	later := preface{minVersion: maxWireVersion, maxVersion: maxWireVersion + 1}
	actual, err := codec.Decode(append(codec.Encode(later), "new field"...), readPreface)
	require.NoError(t, err)
	require.NoError(t, actual.checkCompatibility(protocol.Hash{}))

	later.minVersion++
	require.ErrorContains(t, later.checkCompatibility(protocol.Hash{}), "peer supports wire versions 2 to 2")
	require.ErrorContains(t, preface{}.checkCompatibility(protocol.Hash{}), "peer supports wire versions 0 to 0")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrames(f, frame{kind: 1, payload: []byte("payload")},
		newControlFrame(framePing, timestamp(1)), newControlFrame(framePong, newPong(1, 1))))
	f.Fuzz(func(t *testing.T, data []byte) {
		const maxMessageBytes = 1000
		s := session{writers: []*writer{{uplink: &uplink{}, isClosed: true}}}
		var frames []frame
		for reader := iotest.HalfReader(bytes.NewReader(data)); ; {
			decoded, err := readFrame(reader, maxMessageBytes)
			if err != nil || s.handleControlFrame(decoded) != nil {
				break
			}
			require.LessOrEqual(t, len(decoded.payload), maxMessageBytes)
			frames = append(frames, decoded)
		}
		require.True(t, bytes.HasPrefix(data, encodeFrames(t, frames...)))
		require.LessOrEqual(t, len(s.path.samples), maxSampleCount)
	})
}

func FuzzDecodeHandshake(f *testing.F) {
	f.Add(codec.Encode(preface{minVersion: 1, maxVersion: 1, lane: LaneSync}))
	f.Add(codec.Encode(verdict{decision: decisionRedundant, pong: newPong(1, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := codec.Decode(data, readPreface); err == nil {
			require.Less(t, decoded.lane, Lane(LaneCount))
			withoutCapabilities := append(bytes.Clone(data), make([]byte, 8)...)
			require.True(t, bytes.HasPrefix(data, codec.Encode(decoded)) || bytes.Equal(withoutCapabilities, codec.Encode(decoded)))
		}
		if decoded, err := codec.Decode(data, readVerdict); err == nil {
			require.Equal(t, data, codec.Encode(decoded))
		}
	})
}

func FuzzParseServerName(f *testing.F) {
	f.Add(ServerNameForDialer([32]byte{1}))
	f.Fuzz(func(t *testing.T, serverName string) {
		if key, err := parseServerName(serverName); err == nil {
			require.Equal(t, serverName, ServerNameForDialer(key))
		}
	})
}

func FuzzRecordSplitter(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 2, 1, 2, 23, 3, 3, 0, 0, 23}, uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, readSize uint8) {
		splitData := func(readSize int) (splitter recordSplitter) {
			for chunk := range slices.Chunk(data, readSize) {
				for len(chunk) > 0 {
					prefix := splitter.takePrefix(chunk)
					require.NotEmpty(t, prefix)
					chunk = chunk[len(prefix):]
				}
			}
			return splitter
		}
		require.Equal(t, splitData(1), splitData(1+int(readSize)))
	})
}
