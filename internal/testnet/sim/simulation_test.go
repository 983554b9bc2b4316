package sim

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func requireNoViolation(t *testing.T, result Result, err error) {
	t.Helper()
	require.NoError(t, err)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	requireFullSchedule(t, result)
}

func requireFullSchedule(t testing.TB, result Result) {
	t.Helper()
	require.GreaterOrEqual(t, result.Height, uint64(MinHeight))
	require.Positive(t, result.Counters["branch/activation"])
}

// runRandomSchedules runs check in parallel on scheduleCount seeds for each seed that the flags select.
func runRandomSchedules(t *testing.T, scheduleCount uint64, check func(t *testing.T, seed uint64)) {
	t.Parallel()
	for index := range scheduleCount * *seedCountFlag {
		seed := scheduleCount**firstSeedFlag + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testing.Short() && index > 0 {
				t.Skip("one schedule suffices for the race detector")
			}
			t.Parallel()
			check(t, seed)
		})
	}
}

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	seedCount := 25 * *seedCountFlag
	if testing.Short() {
		seedCount = 2
	}
	var mutex sync.Mutex
	var summary Summary
	t.Run("seed", func(t *testing.T) {
		for seed := range seedCount {
			seed += 25 * *firstSeedFlag
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				result, err := Run(t.Context(), Options{Seed: seed})
				requireNoViolation(t, result, err)
				mutex.Lock()
				defer mutex.Unlock()
				summary.AddResult(result)
			})
		}
	})
	// Fewer schedules can miss a fault or a behavior by chance.
	if summary.ScheduleCount < 100 {
		return
	}
	for _, expected := range faults {
		require.Positive(t, summary.Counters["fault/"+expected.name], expected.name)
	}
	require.Positive(t, summary.Counters["branch/key_already_consumed"])
	require.Positive(t, summary.Counters["branch/key_already_canceled"])
	for _, branch := range []string{"unauthorized", "frozen", "paused", "under_new_issuer"} {
		require.Positive(t, summary.Counters["branch/account_"+branch], branch)
	}
	for _, branch := range []string{"settle_succeeded", "reject_succeeded", "expire_succeeded", "settle_hold_expired", "reject_hold_settled"} {
		require.Positive(t, summary.Counters["branch/hold_"+branch], branch)
	}
	for _, expected := range behaviors {
		require.Positive(t, summary.Counters["byzantine/"+expected.name], expected.name)
	}
}

func TestSeedDeterminesEveryMessage(t *testing.T) {
	runSchedule := func(options Options) Result {
		random := newRandom(options.Seed)
		plan := drawFaultlessPlan(random, MinValidatorCount)
		plan.faults, plan.behaviors, plan.hasTwins = faults, behaviors, true
		result, err := newSimulation(options, plan).run(t.Context())
		requireNoViolation(t, result, err)
		return result
	}
	var trace bytes.Buffer
	expected := runSchedule(Options{Seed: 1})
	require.Equal(t, expected, runSchedule(Options{Seed: 1, Trace: &trace, TracesMessages: true}))
	require.Contains(t, trace.String(), "precommit of height 50")
	require.NotEqual(t, expected.Fingerprint, runSchedule(Options{Seed: 2}).Fingerprint)
}

func TestRunStopsWhenContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, Options{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestSummariesMergeLikeTheirResults(t *testing.T) {
	results := []Result{
		{ValidatorCount: 4, Height: 50, MaxBlockGap: 3e9, Counters: map[string]int{"fault/kill": 2}},
		{ValidatorCount: 7, Height: 9, MaxBlockGap: 1e9, Counters: map[string]int{"fault/kill": 1}, Violation: &Violation{Property: "agreement"}},
	}
	var actual Summary
	for _, result := range results {
		var part Summary
		part.AddResult(result)
		actual.Merge(part)
	}
	require.Equal(t, Summary{
		ScheduleCount: 2, ViolationCount: 1, HeightCount: 59, MaxBlockGapMs: 3000, Violations: []Violation{{Property: "agreement"}},
		Counters: map[string]int{"fault/kill": 3, "validators/004": 1, "validators/007": 1, "violation/agreement": 1},
	}, actual)
}

func TestAddedMessageChangesOnlyTheDelaysOfItsLink(t *testing.T) {
	listArrivals := func(addedCount int) map[int][]time.Duration {
		s := newSimulation(Options{}, drawFaultlessPlan(newRandom(0), MinValidatorCount))
		s.startStoppedHosts()
		source, arrivals := s.hosts[0].process, map[int][]time.Duration{}
		for _, destination := range s.hosts[1:] {
			s.connectProcesses(source, destination.process)
		}
		for range addedCount {
			s.sendMessage(source, wire.Hello{}, []protocol.PublicKey{s.hosts[1].key.PublicKey()})
		}
		for range 10 {
			s.now += time.Second
			s.sendMessage(source, wire.Hello{}, s.listKeys())
			for _, destination := range s.hosts[1:] {
				arrivals[destination.index] = append(arrivals[destination.index], source.links[destination.index].lastArrivals[wire.KindHello.Lane()])
			}
		}
		return arrivals
	}
	expected, actual := listArrivals(0), listArrivals(1)
	require.NotEqual(t, expected[1], actual[1])
	actual[1] = expected[1]
	require.Equal(t, expected, actual)
}
