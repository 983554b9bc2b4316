package flowcontrol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modeledNetwork decides blocks whose size a capacityEstimator limits. Its proposers differ by up to 200 ms.
type modeledNetwork struct {
	estimator capacityEstimator
	random    *rand.Rand
	// cost applies to the quorum, and executionCost to this node. Both are per unit.
	fixedDelay, cost, executionCost, timeout time.Duration
	backlogUnits                             int
}

// loopResult covers one call of runLoad.
type loopResult struct{ unitsPerSecond, maxLeftBehindUnits, failedRoundCount int }

func newModeledNetwork(seed uint64, cost, executionCost time.Duration) *modeledNetwork {
	return &modeledNetwork{
		estimator: newCapacityEstimator(), random: rand.New(rand.NewPCG(seed, 0)),
		fixedDelay: 200 * time.Millisecond, cost: cost, executionCost: executionCost, timeout: 1700 * time.Millisecond,
	}
}

func (n *modeledNetwork) runLoad(unitsPerSecond, roundCount int) (result loopResult) {
	var elapsed time.Duration
	committedUnits, period := 0, time.Second
	for range roundCount {
		n.backlogUnits += int(float64(unitsPerSecond) * period.Seconds())
		units := min(n.backlogUnits, n.estimator.applyProbe(n.estimator.capacity))
		duration := n.fixedDelay + time.Duration(units)*n.cost + time.Duration(n.random.IntN(200))*time.Millisecond
		period = max(time.Second, min(duration, n.timeout))
		if elapsed += period; duration > n.timeout {
			n.estimator.addFailure(units, false)
			result.failedRoundCount++
			continue
		}
		n.backlogUnits, committedUnits = n.backlogUnits-units, committedUnits+units
		n.estimator.addBlock(measurement{units, duration, time.Duration(units) * n.executionCost}, n.backlogUnits > 0)
		result.maxLeftBehindUnits = max(result.maxLeftBehindUnits, n.backlogUnits)
	}
	result.unitsPerSecond = int(float64(committedUnits) / elapsed.Seconds())
	return result
}

const seedCount = 50

func TestFixedDelayLeavesNoLastingBacklog(t *testing.T) {
	for _, unitsPerSecond := range []int{3000, 10_000, 20_000} {
		for seed := range uint64(seedCount) {
			network := newModeledNetwork(seed, 10*time.Microsecond, 5*time.Microsecond)
			network.runLoad(unitsPerSecond, 20)
			network.fixedDelay, network.timeout = time.Duration(600+20*seed)*time.Millisecond, 3*time.Second
			require.Less(t, network.runLoad(unitsPerSecond, 200).maxLeftBehindUnits, unitsPerSecond, "seed %d", seed)
		}
	}
}

func TestStepToTwentyTimesTheLoadLeavesNothingBehind(t *testing.T) {
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(seed, 8*time.Microsecond, 4*time.Microsecond)
		network.runLoad(3000, 5)
		require.Equal(t, loopResult{unitsPerSecond: 60_000}, network.runLoad(60_000, 100), "seed %d", seed)
	}
}

func TestOverloadKeepsTheThroughput(t *testing.T) {
	for name, costs := range map[string][2]time.Duration{
		"cached state": {10 * time.Microsecond, 5 * time.Microsecond},
		"cold state":   {60 * time.Microsecond, 55 * time.Microsecond},
		"slow quorum":  {40 * time.Microsecond, 5 * time.Microsecond},
		"slow links":   {400 * time.Microsecond, 5 * time.Microsecond},
	} {
		for seed := range uint64(seedCount) {
			network := newModeledNetwork(seed, costs[0], costs[1])
			// The peak is the highest rate at which the mean block is decided within its interval.
			peak := int(700 * time.Millisecond / network.cost)
			network.runLoad(peak/10, 10)
			network.runLoad(10*peak, 10)
			result, description := network.runLoad(10*peak, 300), fmt.Sprint(name, ", seed ", seed)
			require.Greater(t, result.unitsPerSecond, peak*9/10, description)
			require.Zero(t, result.failedRoundCount, description)
		}
	}
}

func TestCapacityRecoversFromFailuresThatAFixedDelayCaused(t *testing.T) {
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(seed, 10*time.Microsecond, 5*time.Microsecond)
		network.runLoad(3000, 20)
		network.fixedDelay = 1800 * time.Millisecond
		network.runLoad(3000, 9)
		require.Equal(t, minCapacity, network.estimator.capacity)
		network.timeout = 3 * time.Second
		network.runLoad(3000, 10)
		require.Zero(t, network.backlogUnits, "seed %d", seed)
	}
}
