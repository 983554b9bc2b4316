package broadcast

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var sizeClasses = []int{1, 80 << 10, 320 << 10, 1 << 20, MaxSegmentSize}

func listIndexes(count int) []uint16 {
	indexes := make([]uint16, count)
	for index := range indexes {
		indexes[index] = uint16(index)
	}
	return indexes
}

func TestSelectRelaysReturnsValidCodeForEveryValidatorCount(t *testing.T) {
	for liveCount := 1; liveCount < 1024; liveCount++ {
		for _, size := range sizeClasses {
			live := listIndexes(liveCount + 1)[1:]
			relays, dataShardCount := SelectRelays(live, uint64(size), size)
			header := SegmentHeader{Size: uint32(size), Relays: relays, DataShardCount: uint16(dataShardCount)}
			require.NoError(t, header.checkLimits())
			require.NotContains(t, relays, uint16(0))
			require.True(t, slices.IsSorted(live), "live was modified")
			repeated, _ := SelectRelays(live, uint64(size), size)
			require.Equal(t, relays, repeated)
		}
	}
}

func TestSelectRelaysToleratesFailureOfOneThird(t *testing.T) {
	const trialCount = 3000
	for _, validatorCount := range []int{4, 7, 16, 150} {
		live := listIndexes(validatorCount - 1)
		for _, size := range sizeClasses {
			pullCount := 0
			for seed := range uint64(trialCount) {
				relays, dataShardCount := SelectRelays(live, seed, size)
				survivors := slices.DeleteFunc(relays, func(relay uint16) bool { return int(relay) < validatorCount/3 })
				if len(survivors) < dataShardCount {
					pullCount++
				}
			}
			// The factor allows for sampling error.
			require.LessOrEqual(t, float64(pullCount), 2*maxPullProbability*trialCount,
				"validatorCount=%d size=%d", validatorCount, size)
		}
	}
}

func TestNearRelaysAloneRecoverSmallSegments(t *testing.T) {
	for _, size := range sizeClasses[:3] {
		relays, dataShardCount := SelectRelays(listIndexes(149), 1, size)
		near := slices.DeleteFunc(relays, func(relay uint16) bool { return relay >= 50 })
		require.GreaterOrEqual(t, len(near), dataShardCount)
	}
}

func TestOnlyASmallSetGetsASmallFinalSegmentWhole(t *testing.T) {
	for _, test := range []struct{ liveCount, size, expectedCount int }{{6, 50 << 10, 1}, {6, 1 << 20, 4}, {149, 50 << 10, 4}} {
		_, dataShardCount := SelectFinalRelays(listIndexes(test.liveCount), 1, test.size)
		require.Equal(t, test.expectedCount, dataShardCount, "%+v", test)
	}
}

func TestComputeDataShardCountAddsNoExcessRedundancy(t *testing.T) {
	require.Equal(t, 2, computeDataShardCount(3, 3))
	for relayCount, expected := range map[int]int{5: 1, 12: 4, 24: 10, 64: 35} {
		require.Equal(t, expected, computeDataShardCount(149, relayCount))
	}
}

func TestBalancedRelaysOfABlockShareItsShardsEvenly(t *testing.T) {
	const height, segmentCount = 9, 7
	live := listIndexes(149)
	shardCounts := make([]int, len(live))
	for sequence := range uint64(segmentCount) {
		relays, dataShardCount := SelectBalancedRelays(live, height*MaxSegments+sequence, 300<<10)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(relays))), MaxRelays)
		require.InDelta(t, ComputeRedundancy(len(live)), float64(len(relays))/float64(dataShardCount), 1e-9)
		for _, relay := range relays {
			shardCounts[relay]++
		}
	}
	require.Equal(t, 1, slices.Max(shardCounts)-slices.Min(shardCounts))
}
