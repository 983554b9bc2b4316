package protocol

import "encoding/binary"

// heldKeySuffix replaces the second half of a balance's key in the key of its held amount. Both
// are thus in one leaf, and a proof of the balance covers the held amount.
const heldKeySuffix = "held amount\x00\x00\x00\x00\x06"

// FindHeldKey returns the state key of the held amount beside the balance at balanceKey; see DecodeBalance.
func FindHeldKey(balanceKey Hash) Hash {
	copy(balanceKey[HashSize-len(heldKeySuffix):], heldKeySuffix)
	return balanceKey
}

// AddHeldKey adds FindHeldKey of ComputeBalanceKey(address, asset).
func (l *KeyList) AddHeldKey(address *Address, asset AssetID) {
	l.AddBalanceKey(address, asset)
	l.preimages[len(l.preimages)-1].isHeld = true
}

// A key of KeyHoldDeadline is DeadlineKeyPrefix, one byte with the shard, 6 bytes with the deadline, and the rest of its hash.
const (
	DeadlineKeyPrefix  = "\xff\xff\xff\xfd"
	DeadlineShardCount = 64

	deadlineShardOffset = len(DeadlineKeyPrefix)
	deadlineKeyEnd      = deadlineShardOffset + 1 + 6
)

// convertToDeadlineKey takes the deadline from the first 8 bytes of identifier.
func convertToDeadlineKey(hash *Hash, identifier []byte) {
	copy(hash[:], DeadlineKeyPrefix)
	hash[deadlineShardOffset] %= DeadlineShardCount
	copy(hash[deadlineShardOffset+1:deadlineKeyEnd], identifier[2:8])
}

// ReadKeyDeadlineMs returns the deadline in a key of KeyHoldDeadline.
func ReadKeyDeadlineMs(key *Hash) uint64 {
	return binary.BigEndian.Uint64(key[deadlineKeyEnd-8:]) & (1<<48 - 1)
}
