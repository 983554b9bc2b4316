// Package broadcast erasure-codes the segments of a block for two-hop
// dissemination. The proposer sends shard i of a segment to validator
// Relays[i], which sends it to every other validator. Any DataShardCount shards
// recover the segment, so no node sends more than a small multiple of the
// block, and failed relays cost no timeout. The package performs no I/O.
package broadcast

import (
	"cmp"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// MaxSegmentSize bounds the encoded transaction list of one segment, in bytes.
	MaxSegmentSize = 4 << 20
	// MaxSegments bounds the number of segments of one block.
	MaxSegments = 64
	// MaxRelays bounds the number of shards of one segment.
	MaxRelays = 64
	// maxPackingOverhead bounds what packing adds to a short list. Hints add less than its size.
	maxPackingOverhead = 64
)

// SegmentHeader is the proposer's signed commitment to one segment. Every shard
// carries it, so a shard can be verified and relayed without any other message.
type SegmentHeader struct {
	Height        uint64
	Round         uint32
	ProposerIndex uint16
	// Sequence is the index of the segment in its block, below MaxSegments.
	Sequence uint16
	// Size is the length of the Payload in bytes.
	Size uint32
	// UnpackedSize is the length of a packed segment's transaction list without hints, or zero in FormatPlain.
	UnpackedSize uint32
	// DataShardCount is the number of shards that recover the segment.
	DataShardCount uint16
	// Relays holds, for each shard, the index of the validator that relays it.
	// The indexes are distinct; the caller checks them against the validator set.
	Relays []uint16
	// Root is the Merkle root of the shards.
	Root protocol.Hash
	// PayloadHash is the hash of the encoded transaction list. Root alone does
	// not determine the list, because the shards need not form a codeword.
	PayloadHash protocol.Hash
	// Signature is the proposer's signature of ComputeID.
	Signature protocol.Signature
}

// ComputeID returns the digest that identifies the segment and that Signature signs.
func (h *SegmentHeader) ComputeID(genesis protocol.Hash) protocol.Hash {
	return h.BuildStatement(genesis).ComputeDigest()
}

// BuildStatement returns the value whose digest is signed.
func (h *SegmentHeader) BuildStatement(genesis protocol.Hash) votingkey.Statement {
	w := make(codec.Writer, 0, 256)
	genesis.EncodeTo(&w)
	h.encodeUnsignedTo(&w)
	return votingkey.Statement{Domain: protocol.DomainSegment, Value: w}
}

func (h *SegmentHeader) encodeUnsignedTo(w *codec.Writer) {
	w.Uint64(h.Height)
	w.Uint32(h.Round)
	w.Uint16(h.ProposerIndex)
	w.Uint16(h.Sequence)
	w.Uint32(h.Size)
	w.Uint16(h.DataShardCount)
	w.Uint32(uint32(len(h.Relays)))
	for _, relay := range h.Relays {
		w.Uint16(relay)
	}
	h.Root.EncodeTo(w)
	h.PayloadHash.EncodeTo(w)
	if h.IsPacked() {
		w.Uint32(h.UnpackedSize)
	}
}

// IsPacked reports whether the segment has a Format other than FormatPlain.
func (h *SegmentHeader) IsPacked() bool { return h.UnpackedSize != 0 }

// GetListSize returns the bytes that the segment counts toward the size limit of its block.
func (h *SegmentHeader) GetListSize() int { return int(cmp.Or(h.UnpackedSize, h.Size)) }

// EncodeTo implements codec.Encoder.
func (h *SegmentHeader) EncodeTo(w *codec.Writer) {
	h.encodeUnsignedTo(w)
	w.Fixed(h.Signature[:])
}

// readSegmentHeader decodes a header and checks its limits, but not its signature.
func readSegmentHeader(r *codec.Reader, isPacked bool) SegmentHeader {
	header := SegmentHeader{
		Height:         r.Uint64(),
		Round:          r.Uint32(),
		ProposerIndex:  r.Uint16(),
		Sequence:       r.Uint16(),
		Size:           r.Uint32(),
		DataShardCount: r.Uint16(),
		Relays:         codec.ReadList(r, MaxRelays, 2, (*codec.Reader).Uint16),
		Root:           protocol.ReadHash(r),
		PayloadHash:    protocol.ReadHash(r),
	}
	if isPacked {
		if header.UnpackedSize = r.Uint32(); header.UnpackedSize == 0 {
			r.Failf("unpacked size is 0, expected at least 1")
		}
	}
	r.Fill(header.Signature[:])
	if err := header.checkLimits(); err != nil {
		r.Failf("%v", err)
	}
	return header
}

func (h *SegmentHeader) checkLimits() error {
	switch {
	case h.Sequence >= MaxSegments:
		return fmt.Errorf("segment sequence is %d, expected less than %d", h.Sequence, MaxSegments)
	case h.GetListSize() > MaxSegmentSize:
		return fmt.Errorf("segment size is %d bytes, expected at most %d", h.GetListSize(), MaxSegmentSize)
	case h.Size == 0 || int(h.Size) > 2*h.GetListSize()+maxPackingOverhead:
		return fmt.Errorf("payload has %d bytes for a list of %d", h.Size, h.GetListSize())
	case len(h.Relays) == 0 || len(h.Relays) > MaxRelays:
		return fmt.Errorf("relay count is %d, expected 1 to %d", len(h.Relays), MaxRelays)
	case h.DataShardCount == 0 || int(h.DataShardCount) > len(h.Relays):
		return fmt.Errorf("data shard count is %d, expected 1 to %d", h.DataShardCount, len(h.Relays))
	}
	for index, relay := range h.Relays {
		if slices.Contains(h.Relays[:index], relay) {
			return fmt.Errorf("validator %d is the relay of more than one shard", relay)
		}
	}
	return nil
}

// ComputeShardSize returns the length of each shard's data in bytes.
func (h *SegmentHeader) ComputeShardSize() int {
	return (int(h.Size) + int(h.DataShardCount) - 1) / int(h.DataShardCount)
}
