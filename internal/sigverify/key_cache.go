package sigverify

import (
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"nerova.example/ledger/protocol"
)

const (
	// keyCacheSize entries take 13 MB, which become resident only when used.
	keyCacheSize = 1 << 16
	// maxUseCount is the number of consecutive misses that evict the most used key.
	maxUseCount = 4
)

// keyCache is a direct-mapped cache of decoded public keys; decoding costs a
// square root, a third of a batched verification. It memoizes a pure function,
// so all verifiers of a process share it.
var keyCache [keyCacheSize]keyCacheEntry

type keyCacheEntry struct {
	mutex sync.Mutex
	// useCount rises with each hit and falls with each miss, so that one-time
	// senders do not evict a frequent one. At 0 the entry is empty.
	useCount int
	key      protocol.PublicKey
	point    curve.EdwardsPoint
}

// decodeKey is decodePoint through keyCache.
func decodeKey(point *curve.EdwardsPoint, key protocol.PublicKey) bool {
	entry := &keyCache[binary.LittleEndian.Uint64(key[:])%keyCacheSize]
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.useCount > 0 && entry.key == key {
		entry.useCount = min(entry.useCount+1, maxUseCount)
		*point = entry.point
		return true
	}
	if !decodePoint(point, key) {
		return false
	}
	if entry.useCount > 1 {
		entry.useCount--
	} else {
		entry.useCount, entry.key, entry.point = 1, key, *point
	}
	return true
}
