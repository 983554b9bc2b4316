package broadcast

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Shard is one erasure-coded part of a segment. It is immutable.
type Shard struct {
	Header SegmentHeader
	Index  uint16
	// Path proves that Data is leaf Index under Header.Root.
	Path []protocol.Hash
	Data []byte
}

// EncodeTo implements codec.Encoder.
func (s *Shard) EncodeTo(w *codec.Writer) {
	s.Header.EncodeTo(w)
	w.Uint16(s.Index)
	codec.WriteList(w, s.Path)
	w.Fixed(s.Data)
}

// ReadShard decodes a shard and checks its limits and Merkle path. The caller
// verifies the header's signature. Data aliases the input.
func ReadShard(r *codec.Reader) *Shard { return readShard(r, false) }

// ReadPackedShard is ReadShard for a packed segment.
func ReadPackedShard(r *codec.Reader) *Shard { return readShard(r, true) }

func readShard(r *codec.Reader, isPacked bool) *Shard {
	shard := &Shard{
		Header: readSegmentHeader(r, isPacked),
		Index:  r.Uint16(),
		Path:   codec.ReadList(r, protocol.MaxMerklePathLength, protocol.HashSize, protocol.ReadHash),
	}
	if r.Err() != nil {
		return shard
	}
	header := &shard.Header
	shard.Data = r.Fixed(header.ComputeShardSize())
	leaf := protocol.ComputeHash(protocol.DomainShard, shard.Data)
	if !protocol.VerifyMerklePath(header.Root, leaf, int(shard.Index), len(header.Relays), shard.Path) {
		r.Failf("shard %d of %d does not match root %s", shard.Index, len(header.Relays), header.Root)
	}
	return shard
}
