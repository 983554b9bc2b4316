package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestGreedyClientsLeaveCapacityForANewOne(t *testing.T) {
	shared := &budget{getCapacity: func() int { return 1024 }}
	for _, expected := range []int{512, 256, 128} {
		client := account{budget: shared}
		for client.acquire(1, bulkShare) {
			require.LessOrEqual(t, client.getUsed(), expected)
		}
		require.Equal(t, expected, client.getUsed())
		require.False(t, client.acquire(expected/2+1, fullShare))
		require.True(t, client.acquire(expected/2, fullShare))
		client.release(expected / 2)
	}
	require.Equal(t, 512+256+128, shared.getUsed())
}

func TestGrowthBudgetAdmitsPaymentFilesAfterUnfundedEntriesAreRefused(t *testing.T) {
	limits := NewDefaultLimits()
	limits.FundedGrowth.EntriesPerSecond, limits.UnfundedGrowth.EntriesPerSecond = 1, 1
	client := newQuota(limits, nil, nil, new(cpuLimiters))
	require.Nil(t, client.chargeGrowth(0, limits.UnfundedGrowth.BurstCount))
	require.Equal(t, protocol.RefusalOverloaded, client.chargeGrowth(1, 1000).Code)
	for range 1_000_000 {
		if refusal := client.chargeGrowth(2, 0); refusal != nil {
			t.Fatal(refusal)
		}
	}
	require.Equal(t, protocol.RefusalOverloaded, client.chargeGrowth(limits.FundedGrowth.BurstCount, 0).Code)
}

func TestEveryClientFindsCapacityAfterManyGreedyOnes(t *testing.T) {
	const clientCount, capacity = 40, 1 << 14
	shared := &budget{getCapacity: func() int { return capacity }}
	for range clientCount {
		shared.addClient()
	}
	for index := range clientCount {
		client := account{budget: shared}
		for isGranted := true; isGranted; {
			isGranted = client.acquire(1, fullShare)
		}
		require.GreaterOrEqual(t, client.getUsed(), 25, "client %d", index)
	}
	require.LessOrEqual(t, shared.getUsed(), capacity)
}
