package sim

import (
	"hash/crc32"
	"math/rand/v2"
	"time"
)

// random uses integer arithmetic only, so a seed means the same on every CPU.
type random struct{ *rand.Rand }

func newRandom(seed uint64) random { return random{rand.New(rand.NewPCG(seed, hashValues(seed)))} }

// streamKey names a random stream by its purpose, and by the indexes of the hosts, lane or request that own it.
type streamKey struct {
	purpose string
	indexes [3]int
}

// newStream returns a generator that depends only on seed, purpose and up to three indexes.
func newStream(seed uint64, purpose string, indexes ...int) random {
	hash := hashValues(seed, uint64(crc32.ChecksumIEEE([]byte(purpose))))
	for _, index := range indexes {
		hash = hashValues(hash, uint64(index))
	}
	return newRandom(hash)
}

// getStream returns the stream of purpose and indexes, which continues across calls. Each link, host,
// disk, client and kind of fault has its own, so an added or reordered draw changes no other's values.
func (s *simulation) getStream(purpose string, indexes ...int) random {
	key := streamKey{purpose: purpose}
	copy(key.indexes[:], indexes)
	stream, exists := s.streams[key]
	if !exists {
		stream = newStream(s.options.Seed, purpose, indexes...)
		s.streams[key] = stream
	}
	return stream
}

// getStream returns the stream of purpose that belongs to the host of p.
func (p *process) getStream(purpose string) random {
	return p.simulation.getStream(purpose, p.host.index)
}

// drawBool returns true with a probability of percent in 100.
func (r random) drawBool(percent int) bool { return r.IntN(100) < percent }

func (r random) drawDuration(minDuration, maxDuration time.Duration) time.Duration {
	return minDuration + time.Duration(r.Int64N(int64(maxDuration-minDuration)+1))
}

func drawElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }

// hashValues makes a choice that stays the same when a message is sent again.
func hashValues(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash = rand.NewPCG(hash, value).Uint64()
	}
	return hash
}
