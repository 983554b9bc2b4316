package flowcontrol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/peers"
)

// modeledNetwork decides blocks whose size a Controller limits. Its proposers differ by up to 200 ms.
type modeledNetwork struct {
	controller *Controller
	random     *rand.Rand
	height     uint64
	// cost applies to the quorum, and executionCost to this node. Both are per unit.
	fixedDelay, cost, executionCost, timeout time.Duration
	// hasSlowVoters means that half of the power prevotes even in a round that fails.
	hasSlowVoters bool
	backlogUnits  int
}

// loopResult covers one call of runLoad.
type loopResult struct{ unitsPerSecond, maxLeftBehindUnits, failedRoundCount int }

func newModeledNetwork(validators *peers.View, seed uint64, cost, executionCost time.Duration) *modeledNetwork {
	controller := NewController()
	controller.BeginHeight(validators)
	return &modeledNetwork{
		controller: controller, random: rand.New(rand.NewPCG(seed, 0)),
		fixedDelay: 200 * time.Millisecond, cost: cost, executionCost: executionCost, timeout: 1700 * time.Millisecond,
	}
}

func (n *modeledNetwork) runLoad(unitsPerSecond, roundCount int) (result loopResult) {
	var elapsed time.Duration
	committedUnits, period := 0, time.Second
	for range roundCount {
		n.backlogUnits += int(float64(unitsPerSecond) * period.Seconds())
		units := min(n.backlogUnits, n.controller.GetBlockLimit(n.height, time.Second))
		duration := n.fixedDelay + time.Duration(units)*n.cost + time.Duration(n.random.IntN(200))*time.Millisecond
		period = max(time.Second, min(duration, n.timeout))
		if elapsed += period; duration > n.timeout {
			n.controller.HandleFailedRound(units, n.hasSlowVoters)
			result.failedRoundCount++
			continue
		}
		n.backlogUnits, committedUnits = n.backlogUnits-units, committedUnits+units
		n.height++
		n.controller.HandleCommit(Commit{
			Units: units, OwnUnits: units, LeftBehindUnits: n.backlogUnits,
			DecisionDuration: duration, ExecutionDuration: time.Duration(units) * n.executionCost,
		})
		result.maxLeftBehindUnits = max(result.maxLeftBehindUnits, n.backlogUnits)
	}
	result.unitsPerSecond = int(float64(committedUnits) / elapsed.Seconds())
	return result
}

const seedCount = 50

func TestFixedDelayLeavesNoLastingBacklog(t *testing.T) {
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for _, unitsPerSecond := range []int{3000, 10_000, 20_000} {
		for seed := range uint64(seedCount) {
			network := newModeledNetwork(validators, seed, 10*time.Microsecond, 5*time.Microsecond)
			network.runLoad(unitsPerSecond, 20)
			network.fixedDelay, network.timeout = time.Duration(600+20*seed)*time.Millisecond, 3*time.Second
			require.Less(t, network.runLoad(unitsPerSecond, 200).maxLeftBehindUnits, unitsPerSecond, "seed %d", seed)
		}
	}
}

func TestStepToTwentyTimesTheLoadLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(validators, seed, 8*time.Microsecond, 4*time.Microsecond)
		network.runLoad(3000, 5)
		require.Equal(t, loopResult{unitsPerSecond: 60_000}, network.runLoad(60_000, 100), "seed %d", seed)
	}
}

func TestOverloadKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for name, costs := range map[string][2]time.Duration{
		"cached state": {10 * time.Microsecond, 5 * time.Microsecond},
		"cold state":   {60 * time.Microsecond, 55 * time.Microsecond},
		"slow quorum":  {40 * time.Microsecond, 5 * time.Microsecond},
		"slow links":   {400 * time.Microsecond, 5 * time.Microsecond},
	} {
		for seed := range uint64(seedCount) {
			network := newModeledNetwork(validators, seed, costs[0], costs[1])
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
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(validators, seed, 10*time.Microsecond, 5*time.Microsecond)
		network.runLoad(3000, 20)
		network.fixedDelay = 1800 * time.Millisecond
		network.runLoad(3000, 9)
		require.Equal(t, minCapacity, network.controller.GetCapacity())
		network.timeout = 3 * time.Second
		network.runLoad(3000, 10)
		require.Zero(t, network.backlogUnits, "seed %d", seed)
	}
}

// The segments of a block take one more hop than the proposal of an empty one.
func TestDelayOfTheFirstTransactionsIsNoCost(t *testing.T) {
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(validators, seed, 8*time.Microsecond, 4*time.Microsecond)
		network.runLoad(0, 60)
		network.fixedDelay += 150 * time.Millisecond
		network.runLoad(3000, 10)
		require.Equal(t, maxExtrapolatedCount, network.controller.GetCapacity(), "seed %d", seed)
	}
}

func TestSlowVotersFailOnlyOneRound(t *testing.T) {
	t.Parallel()
	validators := consensustest.NewNode(t).Next
	for seed := range uint64(seedCount) {
		network := newModeledNetwork(validators, seed, 10*time.Microsecond, 5*time.Microsecond)
		network.runLoad(10_000, 20)
		network.cost, network.hasSlowVoters = 25*network.cost, true
		require.Equal(t, 1, network.runLoad(10_000, 10).failedRoundCount, "seed %d", seed)
		require.Zero(t, network.runLoad(10_000, 50).failedRoundCount, "seed %d", seed)
	}
}
