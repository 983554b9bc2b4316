package broadcast

import (
	"bytes"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Collector accumulates the shards of one segment. It is not safe for concurrent use.
type Collector struct {
	header SegmentHeader
	// shards has one element for each relay, nil where the shard is missing.
	shards     []*Shard
	shardCount int
}

// NewCollector returns an empty collector for the header of a shard that
// ReadShard or EncodeSegment returned.
func NewCollector(header SegmentHeader) *Collector {
	return &Collector{header: header, shards: make([]*Shard, len(header.Relays))}
}

// Header returns the segment's header. The caller must not modify it.
func (c *Collector) Header() *SegmentHeader { return &c.header }

// Add stores a shard that ReadShard or EncodeSegment returned, also once the
// collector is complete. It ignores a duplicate and a shard whose header differs
// in any field, so every stored shard carries the signature that the caller verified.
func (c *Collector) Add(shard *Shard) (isNew bool) {
	if !bytes.Equal(codec.Encode(&shard.Header), codec.Encode(&c.header)) || c.shards[shard.Index] != nil {
		return false
	}
	c.shards[shard.Index] = shard
	c.shardCount++
	return true
}

// IsComplete reports whether the collector holds enough shards for Decode.
func (c *Collector) IsComplete() bool { return c.shardCount >= int(c.header.DataShardCount) }

// Shards returns the stored shards in index order.
func (c *Collector) Shards() []*Shard {
	return slices.DeleteFunc(slices.Clone(c.shards), func(shard *Shard) bool { return shard == nil })
}

// Snapshot returns an independent copy, which another goroutine may decode
// while Add continues on c. It copies no shard data.
func (c *Collector) Snapshot() *Collector {
	return &Collector{header: c.header, shards: slices.Clone(c.shards), shardCount: c.shardCount}
}

// Decode returns the transactions of a complete collector. Every successful
// call for one segment ID returns the same list. If the proposer is faulty,
// some subsets of shards may succeed while others return ErrInconsistentShards.
func (c *Collector) Decode() (sigverify.HintedList, error) {
	payload, err := reconstructPayload(&c.header, c.shards)
	if err != nil {
		return nil, err
	}
	if hash := protocol.ComputeHash(protocol.DomainPayload, payload); hash != c.header.PayloadHash {
		return nil, fmt.Errorf("%w: payload hash is %s, expected %s", ErrInconsistentShards, hash, c.header.PayloadHash)
	}
	transactions, err := decodePayload(&c.header, payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInconsistentShards, err)
	}
	return transactions, nil
}

func decodePayload(header *SegmentHeader, payload []byte) (sigverify.HintedList, error) {
	if !header.IsPacked() {
		return codec.Decode(payload, sigverify.ReadHintedList)
	}
	transactions, err := UnpackTransactions(payload)
	if size := FormatPacked.ComputeListSize(transactions); err == nil && size != header.GetListSize() {
		err = fmt.Errorf("unpacked size is %d bytes, expected %d", size, header.UnpackedSize)
	}
	return transactions, err
}
