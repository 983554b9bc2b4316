package catchup

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// A block is requested once one in validatorsPerSource has claimed it, or maxSourceCount peers have. If a third
	// of the set downloads it, each source then sends four copies. That takes maxClaimDelay at most.
	validatorsPerSource = 12
	maxSourceCount      = 12
	maxClaimDelay       = 250 * time.Millisecond
	// claimPollInterval separates the counts of those claims.
	claimPollInterval = 20 * time.Millisecond
	// A peer's first latency estimate exceeds its round trip by one to two times biasPerValidator for each validator, or maxBias.
	// The random part separates the choices of validators, and the fixed part keeps a near peer from getting a whole window.
	biasPerValidator = 2 * time.Millisecond
	maxBias          = 150 * time.Millisecond
)

// spreader keeps validators that return together from choosing the same sources. They all see the same
// round trips, and the same first claim of each new block: that of the next proposer, whose link the round needs.
type spreader struct {
	// validatorCount is zero on a follower, which has few peers.
	validatorCount int
	nonce          uint64
	// deadlines holds when each height is requested however few peers claim it.
	deadlines map[uint64]time.Duration
	isWaiting bool
}

// computeBias returns the addition to the first latency estimate of key, which differs for each process.
func (s *spreader) computeBias(key protocol.PublicKey) time.Duration {
	if s.validatorCount < validatorsPerSource {
		return 0
	}
	random := rand.New(rand.NewPCG(s.nonce, binary.BigEndian.Uint64(key[:])))
	bias := min(maxBias, time.Duration(s.validatorCount)*biasPerValidator)
	return bias + time.Duration(random.Int64N(int64(bias)))
}

// awaitsClaims reports whether the first request for height must wait. A peer that has pruned
// the block counts as a claim, so that a download from a single archive never waits.
func (s *spreader) awaitsClaims(now time.Duration, height uint64, ranges map[protocol.PublicKey]heightRange) bool {
	requiredCount := min(maxSourceCount, s.validatorCount/validatorsPerSource)
	if requiredCount <= 1 {
		return false
	}
	claimCount := 0
	for _, claimed := range ranges {
		if claimed.latest >= height {
			claimCount++
		}
		if claimCount == requiredCount {
			return false
		}
	}
	if claimCount == 0 {
		return false
	}
	if s.deadlines[height] == 0 {
		s.deadlines[height] = now + maxClaimDelay
	}
	s.isWaiting = s.isWaiting || now < s.deadlines[height]
	return now < s.deadlines[height]
}
