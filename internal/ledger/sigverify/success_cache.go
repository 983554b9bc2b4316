package sigverify

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
)

const (
	// cacheSetCount sets take 8 MB. An entry survives 80,000 later successes with a
	// probability of 99.6%, and 200,000 with 93%.
	cacheSetCount = 1 << 17
	// cacheSetSize fingerprints fill one cache line of the processor.
	cacheSetSize = 4
)

// fingerprint identifies the full bytes of a transaction, signatures included.
// The zero value is an empty entry, and as hard to match as any other.
type fingerprint struct{ high, low uint64 }

type cacheMiss struct {
	fingerprint      fingerprint
	transactionIndex int
}

// successCache is a set-associative cache of verified transactions. A full set
// evicts its oldest entry.
type successCache struct {
	// salt is secret. Without it, 2^64 offline hashes would find a valid and an
	// invalid transaction with the same fingerprint.
	salt [16]byte

	mutex sync.RWMutex
	sets  [][cacheSetSize]fingerprint
}

// newSuccessCache requires setCount to be a power of two.
func newSuccessCache(setCount int) *successCache {
	cache := &successCache{sets: make([][cacheSetSize]fingerprint, setCount)}
	rand.Read(cache.salt[:])
	return cache
}

// computeFingerprint hashes the signatures and the digest, which covers every other byte.
func (c *successCache) computeFingerprint(transaction *protocol.Transaction) fingerprint {
	digest, encoded := transaction.ID().Digest(), transaction.Bytes()
	input := make([]byte, 0, len(c.salt)+protocol.HashSize+protocol.SignatureSize)
	input = append(append(input, c.salt[:]...), digest[:]...)
	hash := sha256.Sum256(append(input, encoded[len(encoded)-transaction.SignerCount()*protocol.SignatureSize:]...))
	return fingerprint{binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])}
}

func (c *successCache) getSet(entry fingerprint) []fingerprint {
	return c.sets[entry.low&uint64(len(c.sets)-1)][:]
}

// findMisses returns the transactions that the cache does not hold. The lookups
// have their own loop so that their memory accesses overlap.
func (c *successCache) findMisses(transactions protocol.Transactions) []cacheMiss {
	candidates := make([]cacheMiss, len(transactions))
	for index, transaction := range transactions {
		candidates[index] = cacheMiss{fingerprint: c.computeFingerprint(transaction), transactionIndex: index}
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(candidates, func(candidate cacheMiss) bool {
		return slices.Contains(c.getSet(candidate.fingerprint), candidate.fingerprint)
	})
}

// add records misses whose signatures are all valid.
func (c *successCache) add(verified []cacheMiss) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, miss := range verified {
		entry, set := miss.fingerprint, c.getSet(miss.fingerprint)
		for index := range set {
			entry, set[index] = set[index], entry
		}
	}
}
