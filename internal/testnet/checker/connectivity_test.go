package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// stalledNetwork commits no block. Its validators have equal power.
type stalledNetwork struct {
	// releases has 0 for a validator that is stopped.
	releases []int
	// isCut is called with first < second.
	isCut   func(first, second int) bool
	stallMs int64
}

func (n stalledNetwork) checkLiveness(tb testing.TB) Violations {
	timeline := Timeline{EndMs: n.stallMs, Observations: make([]Observation, len(n.releases))}
	var members []protocol.Validator
	for index, release := range n.releases {
		members = append(members, protocol.Validator{PublicKey: loadgen.DeriveKey(uint64(index)).PublicKey(), Power: 1, Operator: "operator"})
		observation := Observation{AtMs: int64(index), Validator: index, Process: ProcessRunning, Release: release, Mode: nodeinfo.ModeVoting}
		if release == 0 {
			observation.Process = ProcessStopped
		}
		for peer := range index {
			if n.isCut(peer, index) {
				observation.CutPeers = append(observation.CutPeers, peer)
			}
		}
		timeline.Observations[index] = observation
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(tb, err)
	return checkLiveness(timeline, newPowerTable(validators), make([]BlockSummary, 1), commitTimes{0})
}

func cutRandomLinks(share float64) func(first, second int) bool {
	random := rand.New(rand.NewPCG(1, 0))
	return func(_, _ int) bool { return random.Float64() < share }
}

func TestLivenessCountsPathsThroughRoutingReleases(t *testing.T) {
	isFirstLink := func(first, second int) bool { return first == 0 && second == 1 }
	isOutsideChain := func(first, second int) bool { return second != first+1 }
	for name, test := range map[string]struct {
		isViolation bool
		network     stalledNetwork
	}{
		"one intermediary":                    {true, stalledNetwork{[]int{4, 4, 4, 0}, isFirstLink, 6000}},
		"intermediary on release 3":           {false, stalledNetwork{[]int{4, 4, 3, 0}, isFirstLink, 60_000}},
		"end on release 3":                    {false, stalledNetwork{[]int{3, 4, 4, 0}, isFirstLink, 60_000}},
		"direct quorum on release 3":          {true, stalledNetwork{[]int{3, 3, 3, 3}, isFirstLink, 6000}},
		"release 3 beside a routed link":      {true, stalledNetwork{[]int{4, 4, 4, 3, 0}, isFirstLink, 6000}},
		"stopped intermediary":                {false, stalledNetwork{[]int{4, 0, 4, 4}, isOutsideChain, 60_000}},
		"two intermediaries":                  {true, stalledNetwork{[]int{4, 4, 4, 4, 0}, isOutsideChain, 6000}},
		"three intermediaries, short stall":   {false, stalledNetwork{[]int{4, 4, 4, 4, 4, 0}, isOutsideChain, 20_000}},
		"three intermediaries, long stall":    {true, stalledNetwork{[]int{4, 4, 4, 4, 4, 0}, isOutsideChain, 21_000}},
		"150 on release 4, 10% of links cut":  {true, stalledNetwork{slices.Repeat([]int{4}, 150), cutRandomLinks(0.1), 6000}},
		"150 on release 3, 10% of links cut":  {false, stalledNetwork{slices.Repeat([]int{3}, 150), cutRandomLinks(0.1), 6000}},
		"150 on release 3, 0.5% of links cut": {true, stalledNetwork{slices.Repeat([]int{3}, 150), cutRandomLinks(0.005), 6000}},
	} {
		t.Run(name, func(t *testing.T) {
			violations := test.network.checkLiveness(t)
			require.Equal(t, test.isViolation, len(violations) > 0, "%v", violations)
		})
	}
}

func TestReplacedBinaryRoutesByItsReportedRelease(t *testing.T) {
	require.True(t, hasRoutingLink(&Observation{Release: 1, ReportedRelease: 4}, &Observation{Validator: 1, Release: 3, ReportedRelease: 6}))
	require.False(t, hasRoutingLink(&Observation{Release: 4, ReportedRelease: 3}, &Observation{Validator: 1, Release: 4}))
}
