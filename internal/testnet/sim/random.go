package sim

import (
	"math/rand/v2"
	"time"
)

// random uses integer arithmetic only, so a seed means the same on every CPU.
type random struct{ *rand.Rand }

func newRandom(seed uint64) random { return random{rand.New(rand.NewPCG(seed, hashValues(seed)))} }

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
