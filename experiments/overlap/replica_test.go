package main

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol/codec"
)

const testRoundTrip = 160 * time.Millisecond

type delivery struct {
	senderIndex, recipientIndex int
	payload                     []byte
}

// simulatedLinks delivers each message after half of testRoundTrip.
type simulatedLinks struct {
	index      int
	now        *time.Duration
	deliveries map[time.Duration][]delivery
}

func (l simulatedLinks) sendMessage(m *message, recipientIndexes ...int) {
	arrivesAt := *l.now + testRoundTrip/2
	for _, index := range recipientIndexes {
		l.deliveries[arrivesAt] = append(l.deliveries[arrivesAt], delivery{l.index, index, codec.Encode(m)})
	}
}

func (simulatedLinks) getLink(int) (roundTrip, clockOffset time.Duration) { return testRoundTrip, 0 }

func simulateVariant(t *testing.T, name string) loadgen.Percentiles {
	selected, err := parseVariant(name)
	require.NoError(t, err)
	load, deliveries := workload{validatorCount: 7, rate: 700, duration: 3 * time.Second}, map[time.Duration][]delivery{}
	var now time.Duration
	var replicas []*replica
	for index := range selected.countLive(load.validatorCount) {
		replicas = append(replicas, newReplica(selected, load, simulatedLinks{index, &now, deliveries}, index, time.Unix(1, 0)))
	}
	for ; now < load.duration+drainTime; now += time.Millisecond {
		for _, due := range deliveries[now] {
			m, err := decodeMessage(due.senderIndex, due.payload)
			require.NoError(t, err)
			replicas[due.recipientIndex].handleMessage(now, m)
		}
		for _, r := range replicas {
			r.advance(now)
		}
	}
	var results []result
	for _, r := range replicas {
		results = append(results, r.result)
	}
	merged, err := mergeResults(results)
	require.NoError(t, err)
	return merged[0].Latency.ComputePercentiles()
}

func TestEveryVariantCommitsAllTransfersInOneChain(t *testing.T) {
	for name := range designs {
		for _, fault := range []string{faultNone, faultSilent, faultPartial, faultOutage} {
			require.False(t, math.IsInf(float64(simulateVariant(t, name+"/100ms/"+fault).Max), 1), "%s with fault %s", name, fault)
		}
	}
}

func TestOverlapShortensOnlyIntervalsBelowTheDecisionTime(t *testing.T) {
	require.Less(t, simulateVariant(t, "full/100ms/none").P99, simulateVariant(t, "serial/100ms/none").P99-100)
	require.Equal(t, simulateVariant(t, "full/1s/none").P99, simulateVariant(t, "serial/1s/none").P99)
}

func TestMergeRejectsDifferentChains(t *testing.T) {
	_, err := mergeResults([]result{{SlotNumbers: []int{1, 2}}, {SlotNumbers: []int{1, 3, 4}}})
	require.ErrorContains(t, err, "different chains")
}
