package loadgen

import (
	"encoding/binary"
	"sync/atomic"

	"nerova.example/ledger/protocol"
)

// DeriveKey returns the key of a trace account. It depends on nothing else, so
// opening balances can be cached across runs. Anyone can derive these keys: they
// are for test networks only.
func DeriveKey(account uint64) *protocol.PrivateKey {
	var seed [protocol.SeedSize]byte
	copy(seed[:], "nerova loadgen account")
	binary.BigEndian.PutUint64(seed[protocol.SeedSize-8:], account)
	return protocol.NewKeyFromSeed(seed)
}

// maxCachedKeys bounds a keyCache to about 55 MB.
const maxCachedKeys = 1 << 19

type accountKey struct {
	account uint64
	key     *protocol.PrivateKey
	address protocol.Address
}

// keyCache is a lock-free, direct-mapped cache: a miss replaces the slot's entry.
type keyCache [maxCachedKeys]atomic.Pointer[accountKey]

func (c *keyCache) getKey(account uint64) *accountKey {
	slot := &c[account%maxCachedKeys]
	entry := slot.Load()
	if entry == nil || entry.account != account {
		key := DeriveKey(account)
		entry = &accountKey{account: account, key: key, address: key.PublicKey().Address()}
		slot.Store(entry)
	}
	return entry
}
