package broadcast

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

var (
	testGenesis = protocol.Hash{1}
	testKey     = protocol.NewKeyFromSeed([protocol.SeedSize]byte{2})
)

// createTransactions returns transactions with random payloads and no valid signature.
func createTransactions(t require.TestingT, count, payloadSize int) sigverify.HintedList {
	random := rand.NewChaCha8([32]byte{})
	transactions := make(sigverify.HintedList, count)
	for index := range transactions {
		body := protocol.Body{Signers: []protocol.PublicKey{{}}, Payload: make([]byte, payloadSize)}
		_, _ = random.Read(body.Payload)
		var err error
		transactions[index].Hints = make(sigverify.Hints, sigverify.HintSize)
		_, _ = random.Read(transactions[index].Hints)
		transactions[index].Transaction, err = body.AttachSignatures(protocol.Signature{})
		require.NoError(t, err)
	}
	return transactions
}

func encodeShards(t require.TestingT, dataShardCount, relayCount int, transactions sigverify.HintedList) []*Shard {
	return encodePayloadShards(t, dataShardCount, relayCount, FormatPlain.EncodePayload(transactions))
}

func encodePayloadShards(t require.TestingT, dataShardCount, relayCount int, payload Payload) []*Shard {
	header := SegmentHeader{Height: 7, DataShardCount: uint16(dataShardCount), Relays: listIndexes(relayCount)}
	_, shards, err := EncodeSegment(testGenesis, testKey, header, payload)
	require.NoError(t, err)
	return shards
}

func decodeShards(shards ...*Shard) (sigverify.HintedList, error) {
	collector := NewCollector(shards[0].Header)
	for _, shard := range shards {
		collector.Add(shard)
	}
	return collector.Decode()
}

func isAuthentic(encoded []byte, genesis protocol.Hash) bool {
	shard, err := codec.Decode(encoded, ReadShard)
	return err == nil && testKey.PublicKey().Verify(shard.Header.ComputeID(genesis), shard.Header.Signature)
}

func TestAnySufficientSubsetRecoversTransactions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		relayCount := rapid.IntRange(1, MaxRelays).Draw(t, "relayCount")
		dataShardCount := rapid.IntRange(1, relayCount).Draw(t, "dataShardCount")
		expected := createTransactions(t, rapid.IntRange(0, 50).Draw(t, "count"), rapid.IntRange(0, 999).Draw(t, "size"))
		shards := rapid.Permutation(encodeShards(t, dataShardCount, relayCount, expected)).Draw(t, "shards")
		shards = shards[:rapid.IntRange(dataShardCount, relayCount).Draw(t, "receivedCount")]

		collector := NewCollector(shards[0].Header)
		for index, sent := range shards {
			received, err := codec.Decode(codec.Encode(sent), ReadShard)
			require.NoError(t, err)
			require.True(t, collector.Add(received))
			require.False(t, collector.Add(received))
			require.Equal(t, index+1 >= dataShardCount, collector.IsComplete())
		}
		actual, err := collector.Decode()
		require.NoError(t, err)
		require.Equal(t, codec.Encode(expected), codec.Encode(actual))
		slices.SortFunc(shards, func(a, b *Shard) int { return int(a.Index) - int(b.Index) })
		require.Len(t, collector.Shards(), len(shards))
		for index, stored := range collector.Shards() {
			require.Equal(t, codec.Encode(shards[index]), codec.Encode(stored))
		}
	})
}

func TestEveryByteOfShardIsAuthenticated(t *testing.T) {
	encoded := codec.Encode(encodeShards(t, 2, 5, createTransactions(t, 2, 10))[3])
	require.True(t, isAuthentic(encoded, testGenesis))
	require.False(t, isAuthentic(encoded, protocol.Hash{9}))
	for index := range encoded {
		corrupted := slices.Clone(encoded)
		corrupted[index] ^= 1
		require.False(t, isAuthentic(corrupted, testGenesis), "flipped byte %d", index)
		require.False(t, isAuthentic(encoded[:index], testGenesis), "truncated to %d bytes", index)
	}
}

func TestInconsistentShardsNeverDecodeToOtherTransactions(t *testing.T) {
	expected := createTransactions(t, 1, 1000)
	honest := encodeShards(t, 2, 5, expected)
	for corruptedIndex := range honest {
		var shardData [][]byte
		for _, shard := range honest {
			shardData = append(shardData, slices.Clone(shard.Data))
		}
		// Offset 300 of both data shards is in the payload, so the corrupted list still parses.
		shardData[corruptedIndex][300] ^= 1
		_, shards, err := signShards(testGenesis, testKey, honest[0].Header, shardData)
		require.NoError(t, err)
		for second := range shards {
			for first := range second {
				actual, err := decodeShards(shards[first], shards[second])
				if first == corruptedIndex || second == corruptedIndex {
					require.ErrorIs(t, err, ErrInconsistentShards)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
	}
}

func TestDecodeRejectsMalformedPayload(t *testing.T) {
	payload := []byte{0, 0, 0, 1}
	header := SegmentHeader{
		Size: 4, DataShardCount: 1, Relays: []uint16{0}, PayloadHash: protocol.ComputeHash(protocol.DomainPayload, payload),
	}
	_, shards, err := signShards(testGenesis, testKey, header, [][]byte{payload})
	require.NoError(t, err)
	_, err = decodeShards(shards...)
	require.ErrorIs(t, err, ErrInconsistentShards)
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func TestCollectorIgnoresShardWithOtherHeader(t *testing.T) {
	shard := encodeShards(t, 2, 3, nil)[0]
	collector := NewCollector(shard.Header)
	forged := *shard
	forged.Header.Signature[0] ^= 1
	require.False(t, collector.Add(&forged))
	require.False(t, collector.Add(encodeShards(t, 2, 9, nil)[8]))
	require.Empty(t, collector.Shards())
}

func TestSnapshotExcludesLaterShards(t *testing.T) {
	shards := encodeShards(t, 2, 3, nil)
	collector := NewCollector(shards[0].Header)
	collector.Add(shards[0])
	snapshot := collector.Snapshot()
	collector.Add(shards[2])
	require.Equal(t, shards[:1], snapshot.Shards())
	_, err := snapshot.Decode()
	require.ErrorContains(t, err, "too few shards")
}

func TestHeaderLimitsApplyToEncodingAndDecoding(t *testing.T) {
	for expected, header := range map[string]SegmentHeader{
		"sequence is 64":        {Size: 4, Sequence: MaxSegments, DataShardCount: 1, Relays: []uint16{0}},
		"relay count is 0":      {Size: 4, DataShardCount: 1},
		"65":                    {Size: 4, DataShardCount: 1, Relays: listIndexes(MaxRelays + 1)},
		"data shard count is 0": {Size: 4, Relays: []uint16{0}},
		"data shard count is 2": {Size: 4, DataShardCount: 2, Relays: []uint16{0}},
		"validator 3 is":        {Size: 4, DataShardCount: 1, Relays: []uint16{3, 3}},
	} {
		_, _, err := EncodeSegment(testGenesis, testKey, header, FormatPlain.EncodePayload(nil))
		require.ErrorContains(t, err, expected)
		_, err = codec.Decode(codec.Encode(&Shard{Header: header}), ReadShard)
		require.ErrorContains(t, err, expected)
	}
	header := SegmentHeader{DataShardCount: 1, Relays: []uint16{0}}
	_, _, err := EncodeSegment(testGenesis, testKey, header, FormatPlain.EncodePayload(createTransactions(t, 64, MaxSegmentSize/64)))
	require.ErrorContains(t, err, "segment size")
}

func FuzzReadShard(f *testing.F) {
	f.Add(codec.Encode(encodeShards(f, 1, 1, nil)[0]))
	f.Add(codec.Encode(encodeShards(f, 1, 5, createTransactions(f, 1, 1))[4]))
	f.Add(codec.Encode(encodeShards(f, 3, 7, createTransactions(f, 2, 1))[2]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shard, err := codec.Decode(encoded, ReadShard)
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.Equal(t, encoded, codec.Encode(shard))
		if transactions, err := decodeShards(shard); err == nil {
			require.Equal(t, shard.Header.PayloadHash, protocol.ComputeHash(protocol.DomainPayload, codec.Encode(transactions)))
		}
	})
}
