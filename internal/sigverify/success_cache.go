package sigverify

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
)

// cacheGenerationSize is the number of most recent successes that the cache
// always holds: ten seconds at 40,000 transactions a second. It holds at most
// twice as many, in about 20 MB.
const cacheGenerationSize = 400_000

// fingerprint identifies the full bytes of a transaction, signatures included.
type fingerprint [16]byte

type cacheMiss struct {
	fingerprint      fingerprint
	transactionIndex int
}

// successCache is the set of recently verified transactions. When the current
// generation is full, it replaces the previous one. The maps contain no
// pointers, so the garbage collector does not scan their entries.
type successCache struct {
	// salt is secret. Without it, 2^64 offline hashes would find a valid and an
	// invalid transaction with the same fingerprint.
	salt           [16]byte
	generationSize int

	mutex             sync.RWMutex
	current, previous map[fingerprint]bool
}

func newSuccessCache(generationSize int) *successCache {
	cache := &successCache{
		generationSize: generationSize,
		current:        map[fingerprint]bool{},
		previous:       map[fingerprint]bool{},
	}
	rand.Read(cache.salt[:])
	return cache
}

// computeFingerprint hashes the signatures and the digest, which covers every other byte.
func (c *successCache) computeFingerprint(transaction *protocol.Transaction) fingerprint {
	digest, encoded := transaction.ID().Digest(), transaction.Bytes()
	input := make([]byte, 0, len(c.salt)+protocol.HashSize+protocol.MaxSigners*protocol.SignatureSize)
	input = append(append(input, c.salt[:]...), digest[:]...)
	hash := sha256.Sum256(append(input, encoded[len(encoded)-transaction.SignerCount()*protocol.SignatureSize:]...))
	return fingerprint(hash[:])
}

// findMisses returns the transactions that the cache does not hold.
func (c *successCache) findMisses(transactions protocol.Transactions) []cacheMiss {
	candidates := make([]cacheMiss, len(transactions))
	for index, transaction := range transactions {
		candidates[index] = cacheMiss{fingerprint: c.computeFingerprint(transaction), transactionIndex: index}
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(candidates, func(candidate cacheMiss) bool {
		return c.current[candidate.fingerprint] || c.previous[candidate.fingerprint]
	})
}

// add records misses whose signatures are all valid.
func (c *successCache) add(verified []cacheMiss) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, miss := range verified {
		if len(c.current) == c.generationSize {
			clear(c.previous)
			c.current, c.previous = c.previous, c.current
		}
		c.current[miss.fingerprint] = true
	}
}
