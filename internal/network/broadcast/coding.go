package broadcast

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// ErrInconsistentShards means that shards with valid Merkle paths do not decode
// to the transaction list that their header commits to. Only a faulty proposer
// causes it.
var ErrInconsistentShards = errors.New("inconsistent shards")

// encoders caches one encoder for each data shard count and total shard count.
var encoders [MaxRelays + 1][MaxRelays + 1]atomic.Pointer[reedsolomon.Encoder]

// getEncoder returns the shared encoder for a header that passed checkLimits.
func getEncoder(header *SegmentHeader) (reedsolomon.Encoder, error) {
	dataShardCount, shardCount := int(header.DataShardCount), len(header.Relays)
	cached := &encoders[dataShardCount][shardCount]
	if encoder := cached.Load(); encoder != nil {
		return *encoder, nil
	}
	// The inversion cache gains an entry for every subset of shards and never evicts.
	encoder, err := reedsolomon.New(dataShardCount, shardCount-dataShardCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create %d-of-%d encoder: %w", dataShardCount, shardCount, err)
	}
	cached.Store(&encoder)
	return encoder, nil
}

// EncodeSegment returns the ID and the signed shards of a segment. It sets the
// header's sizes, Root, PayloadHash and Signature; the caller sets the rest.
func EncodeSegment(genesis protocol.Hash, key votingkey.Key, header SegmentHeader, payload Payload) (id protocol.Hash, shards []*Shard, err error) {
	header.Size, header.UnpackedSize = uint32(len(payload.Data)), payload.unpackedSize
	if err := header.checkLimits(); err != nil {
		return id, nil, err
	}
	encoder, err := getEncoder(&header)
	if err != nil {
		return id, nil, err
	}
	shardSize := header.ComputeShardSize()
	codeword := make([]byte, len(header.Relays)*shardSize)
	// The code is systematic: the payload is the first shards.
	copy(codeword, payload.Data)
	header.PayloadHash = protocol.ComputeHash(protocol.DomainPayload, payload.Data)
	shardData := slices.Collect(slices.Chunk(codeword, shardSize))
	if err := encoder.Encode(shardData); err != nil {
		return id, nil, fmt.Errorf("encode segment of %d bytes: %w", header.Size, err)
	}
	return signShards(genesis, key, header, shardData)
}

func signShards(
	genesis protocol.Hash, key votingkey.Key, header SegmentHeader, shardData [][]byte,
) (id protocol.Hash, shards []*Shard, err error) {
	leaves := make([]protocol.Hash, len(shardData))
	protocol.ComputeHashes(protocol.DomainShard, shardData, leaves)
	tree := protocol.NewMerkleTree(leaves)
	header.Root = tree.Root()
	statement := header.BuildStatement(genesis)
	if header.Signature, err = votingkey.Sign(key, statement); err != nil {
		return id, nil, fmt.Errorf("sign segment %d of height %d: %w", header.Sequence, header.Height, err)
	}
	shards = make([]*Shard, len(shardData))
	for index, data := range shardData {
		shards[index] = &Shard{Header: header, Index: uint16(index), Path: tree.BuildPath(index), Data: data}
	}
	return statement.ComputeDigest(), shards, nil
}

// reconstructPayload decodes shards, which has nil at each missing index. It
// does not modify the shards.
func reconstructPayload(header *SegmentHeader, shards []*Shard) ([]byte, error) {
	encoder, err := getEncoder(header)
	if err != nil {
		return nil, err
	}
	shardSize := header.ComputeShardSize()
	payload := make([]byte, int(header.DataShardCount)*shardSize)
	shardData := make([][]byte, len(shards))
	for index, shard := range shards {
		if shard != nil {
			shardData[index] = shard.Data
		}
	}
	// The encoder writes a missing shard into the capacity of its empty slice.
	for index := range int(header.DataShardCount) {
		destination := payload[index*shardSize:]
		shardData[index] = destination[:copy(destination, shardData[index]):shardSize]
	}
	if err := encoder.ReconstructData(shardData); err != nil {
		return nil, fmt.Errorf("reconstruct segment %d of height %d: %w", header.Sequence, header.Height, err)
	}
	return payload[:header.Size], nil
}
