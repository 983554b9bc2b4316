package hold

import (
	"encoding/binary"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// DeadlineEntry is the state entry that exists while a hold is reserved. Within a
// shard, the keys are in the order of the deadlines, so any node finds the due holds in its state.
type DeadlineEntry struct {
	DeadlineMs uint64
	Payer      protocol.Address
	// Series is that of record.DeriveKey of the hold's ID.
	Series protocol.Series
}

func (e *DeadlineEntry) encodeDeadline() (encoded [8]byte) {
	binary.BigEndian.PutUint64(encoded[:], e.DeadlineMs)
	return encoded
}

// ComputeKey returns the state key.
func (e *DeadlineEntry) ComputeKey() protocol.Hash {
	deadline := e.encodeDeadline()
	return protocol.ComputeStateKey(protocol.KeyHoldDeadline, deadline[:], e.Payer[:], e.Series[:])
}

// AddKey adds ComputeKey() to keys.
func (e *DeadlineEntry) AddKey(keys *protocol.KeyList) {
	deadline := e.encodeDeadline()
	keys.AddKey(protocol.KeyHoldDeadline, deadline[:], e.Payer[:], e.Series[:])
}

// EncodeTo implements codec.Encoder. It writes the state value.
func (e *DeadlineEntry) EncodeTo(w *codec.Writer) {
	e.Payer.EncodeTo(w)
	w.Fixed(e.Series[:])
}

// DecodeDeadlineEntry reports whether stored is a deadline entry. One in 2^32 other keys has the same prefix.
func DecodeDeadlineEntry(stored trie.Entry) (entry DeadlineEntry, isDeadline bool) {
	if len(stored.Value) != len(entry.Payer)+len(entry.Series) {
		return entry, false
	}
	entry.DeadlineMs = protocol.ReadKeyDeadlineMs(&stored.Key)
	copy(entry.Series[:], stored.Value[copy(entry.Payer[:], stored.Value):])
	return entry, entry.ComputeKey() == stored.Key
}

// NewShardPrefix returns the prefix of the deadline entries of shard, which is below protocol.DeadlineShardCount.
func NewShardPrefix(shard int) trie.Prefix {
	var key protocol.Hash
	key[copy(key[:], protocol.DeadlineKeyPrefix)] = byte(shard)
	return trie.NewPrefix(key, 8*(len(protocol.DeadlineKeyPrefix)+1))
}
