package broadcast

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var formatNames = [...]string{FormatPlain: "plain", FormatPackedWithHints: "packed_with_hints", FormatPacked: "packed"}

// createTransfers returns transfers between distinct accounts, with random nonces, signatures and hints.
func createTransfers(t require.TestingT, count int) sigverify.HintedList {
	source, transfers := rand.NewChaCha8([32]byte{}), make(sigverify.HintedList, count)
	for index := range transfers {
		var fields [192]byte
		_, _ = source.Read(fields[:])
		transfer := protocol.Transfer{To: protocol.Address(fields[:]), Amount: protocol.NewAmount(1 + source.Uint64()%1e7)}
		body := protocol.NewBody(sha256.Sum256(nil), 1.8e12+source.Uint64()%1000, source.Uint64(), transfer, protocol.PublicKey(fields[32:]))
		transaction, err := body.AttachSignatures(protocol.Signature(fields[64:]))
		require.NoError(t, err)
		transfers[index] = sigverify.Hinted{Transaction: transaction, Hints: fields[128:]}
	}
	return transfers
}

func TestPackedSegmentKeepsTheSignedBytes(t *testing.T) {
	const count = 500
	for format, maxTransferSize := range map[Format]int{FormatPackedWithHints: 225, FormatPacked: 160} {
		expected := createTransfers(t, count)
		payload := format.EncodePayload(expected)
		require.Less(t, len(payload.Data), count*maxTransferSize)
		var received []*Shard
		for _, sent := range encodePayloadShards(t, 2, 5, payload)[3:] {
			shard, err := codec.Decode(codec.Encode(sent), ReadPackedShard)
			require.NoError(t, err)
			received = append(received, shard)
		}
		actual, err := decodeShards(received...)
		require.NoError(t, err)
		for index := 0; index < count && format == FormatPacked; index++ {
			expected[index].Hints = nil
		}
		require.Equal(t, codec.Encode(expected), codec.Encode(actual))
	}
}

func TestUnpackedSizeIsSignedAndChecked(t *testing.T) {
	payload := FormatPacked.EncodePayload(createTransfers(t, 3))
	honestID := encodePayloadShards(t, 1, 1, payload)[0].Header.ComputeID(testGenesis)
	payload.unpackedSize--
	shards := encodePayloadShards(t, 1, 1, payload)
	require.NotEqual(t, honestID, shards[0].Header.ComputeID(testGenesis))
	_, err := decodeShards(shards...)
	require.ErrorIs(t, err, ErrInconsistentShards)
}

func TestRepetitiveListIsAcceptedOnlyWithItsPadding(t *testing.T) {
	packed := FormatPacked.EncodePayload(slices.Repeat(createTransfers(t, 1), 1000)).Data
	transactions, err := UnpackTransactions(packed)
	require.NoError(t, err)
	require.Len(t, transactions, 1000)
	_, err = UnpackTransactions(packed[:len(packed)-1])
	require.ErrorContains(t, err, "expand to")
}

func FuzzUnpackTransactions(f *testing.F) {
	f.Add(FormatPacked.EncodePayload(createTransfers(f, 3)).Data)
	f.Add(FormatPackedWithHints.EncodePayload(createTransfers(f, 1)).Data)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if transactions, err := UnpackTransactions(packed); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.LessOrEqual(t, FormatPacked.ComputeListSize(transactions)/maxExpansion, len(packed))
		}
	})
}

// BenchmarkSegment decodes from the fewest data shards possible. Its wire size is for 150 validators.
func BenchmarkSegment(b *testing.B) {
	for _, count := range []int{1, 700, 3000, 15_000} {
		transfers := createTransfers(b, count)
		for format, name := range formatNames {
			encodeSegment := func() []*Shard {
				payload := Format(format).EncodePayload(transfers)
				relays, dataShardCount := SelectRelays(listIndexes(149), 0, len(payload.Data))
				return encodePayloadShards(b, dataShardCount, len(relays), payload)
			}
			shards := encodeSegment()
			b.Run(fmt.Sprintf("encode/%s/count=%d", name, count), func(b *testing.B) {
				for b.Loop() {
					encodeSegment()
				}
				b.ReportMetric(float64(len(shards)*len(codec.Encode(shards[0]))/count), "wire-bytes/transfer")
			})
			b.Run(fmt.Sprintf("decode/%s/count=%d", name, count), func(b *testing.B) {
				for b.Loop() {
					_, err := decodeShards(shards[len(shards)-int(shards[0].Header.DataShardCount):]...)
					require.NoError(b, err)
				}
			})
		}
	}
}
