package sigverify

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/prefetch"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/sha256batch"
)

const (
	// cacheSetCount sets take 8 MB. An entry survives 80,000 later successes with a
	// probability of 99.6%, and 200,000 with 93%.
	cacheSetCount = 1 << 17
	// cacheSetSize fingerprints fill one cache line of the processor.
	cacheSetSize = 4
	// Hashing minFingerprintRangeSize transactions outweighs starting a goroutine.
	minFingerprintRangeSize = 2048
	// prefetchDistance is the number of lookups by which a prefetch precedes the use.
	prefetchDistance = 16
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

// computeFingerprints hashes the signatures and the digest, which covers every other byte.
func (c *successCache) computeFingerprints(transactions protocol.Transactions, candidates []cacheMiss, start, end int) {
	const groupSize = 32
	var inputs [groupSize][]byte
	var hashes [groupSize]protocol.Hash
	buffer := make([]byte, 0, groupSize*(len(c.salt)+protocol.HashSize+protocol.SignatureSize))
	for ; start < end; start += groupSize {
		group := transactions[start:min(start+groupSize, end)]
		buffer = buffer[:0]
		for index, transaction := range group {
			offset, digest, encoded := len(buffer), transaction.ID().Digest(), transaction.Bytes()
			buffer = append(append(buffer, c.salt[:]...), digest[:]...)
			buffer = append(buffer, encoded[len(encoded)-transaction.SignerCount()*protocol.SignatureSize:]...)
			inputs[index] = buffer[offset:]
		}
		sha256batch.HashMessages(0, inputs[:len(group)], hashes[:])
		for index, hash := range hashes[:len(group)] {
			candidates[start+index] = cacheMiss{fingerprint{binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])}, start + index}
		}
	}
}

func (c *successCache) getSet(entry fingerprint) []fingerprint {
	return c.sets[entry.low&uint64(len(c.sets)-1)][:]
}

// findMisses returns the transactions that the cache does not hold.
func (c *successCache) findMisses(transactions protocol.Transactions) []cacheMiss {
	candidates := make([]cacheMiss, len(transactions))
	_ = parallel.ForEachRange(len(transactions), minFingerprintRangeSize, func(start, end int) error {
		c.computeFingerprints(transactions, candidates, start, end)
		return nil
	})
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	misses := candidates[:0]
	for index, candidate := range candidates {
		c.prefetchSet(candidates, index+prefetchDistance)
		if !slices.Contains(c.getSet(candidate.fingerprint), candidate.fingerprint) {
			misses = append(misses, candidate)
		}
	}
	return misses
}

func (c *successCache) prefetchSet(misses []cacheMiss, index int) {
	if index < len(misses) {
		prefetch.Value(&c.getSet(misses[index].fingerprint)[0])
	}
}

// add records misses whose signatures are all valid.
func (c *successCache) add(verified []cacheMiss) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, miss := range verified {
		c.prefetchSet(verified, position+prefetchDistance)
		entry, set := miss.fingerprint, c.getSet(miss.fingerprint)
		for index := range set {
			entry, set[index] = set[index], entry
		}
	}
}
