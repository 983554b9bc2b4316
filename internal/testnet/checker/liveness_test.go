package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// checkStall checks blocks of version 2 that commit each second until 30 s, and
// next at 60 s. Validator 3 is stopped, so the quorum depends on validator 0.
func checkStall(t *testing.T, observations []Observation, partitions ...Partition) Violations {
	f := newGenesisFixture(t, 1)
	f.timeline.EndMs, f.timeline.Observations[3].Process = 61_000, ProcessStopped
	f.timeline.Observations = append(f.timeline.Observations, observations...)
	for _, partition := range partitions {
		f.timeline.AddPartition(partition)
	}
	blocks, commits := make([]BlockSummary, 32), make(commitTimes, 32)
	for height := range blocks {
		blocks[height].NextVersion, commits[height] = 2, int64(height)*1000
	}
	commits[31] = 60_000
	return checkLiveness(f.timeline, newPowerTable(f.genesis.Checkpoint().NextValidators), blocks, commits)
}

func TestExternalPartitionExemptsOnlyTheTimeWithoutAQuorum(t *testing.T) {
	require.Empty(t, checkStall(t, nil, Partition{35_000, 55_000, []int{0}}))
	require.Empty(t, checkStall(t, nil, Partition{35_000, 45_000, []int{0}}, Partition{40_000, 55_000, []int{1}}))
	require.NotEmpty(t, checkStall(t, nil, Partition{35_001, 55_000, []int{0}}))
	require.NotEmpty(t, checkStall(t, nil, Partition{35_000, 54_999, []int{0}}))
	require.NotEmpty(t, checkStall(t, nil, Partition{30_000, 60_000, []int{3}}))
}

func TestLivenessUsesTheValidatorSetOfEachHeight(t *testing.T) {
	f := newGenesisFixture(t, 1)
	f.timeline.EndMs, f.timeline.Observations[0].Process, f.timeline.Observations[1].Process = 60_000, ProcessStopped, ProcessStopped
	genesisValidators := f.genesis.Checkpoint().NextValidators
	for removedCount, expectedViolationCount := range []int{0, 0, 1} {
		remaining, err := protocol.NewValidatorSet(genesisValidators.Validators()[removedCount:])
		require.NoError(t, err)

		violations := checkLiveness(f.timeline, newPowerTable(genesisValidators), []BlockSummary{{}, {NextValidators: remaining}}, commitTimes{0, 30_000})

		require.Len(t, violations, expectedViolationCount, "removedCount is %d", removedCount)
	}
}

func TestLiveness(t *testing.T) {
	observe := func(atMs int64, process ProcessState, mode nodeinfo.Mode, edits ...func(*Observation)) Observation {
		observation := Observation{AtMs: atMs, Process: process, Release: 3, Mode: mode}
		for _, edit := range edits {
			edit(&observation)
		}
		return observation
	}
	run := func(atMs int64, mode nodeinfo.Mode, edits ...func(*Observation)) Observation {
		return observe(atMs, ProcessRunning, mode, edits...)
	}
	stop := func(atMs int64) Observation { return observe(atMs, ProcessStopped, "") }
	loseDisk := func(o *Observation) { o.HasLostDisk = true }
	partition := func(o *Observation) { o.Side = "minority" }
	downgrade := func(o *Observation) { o.Release = 1 }
	const voting, starting, fenced, catchingUp = nodeinfo.ModeVoting, nodeinfo.ModeStarting, nodeinfo.ModeFenced, nodeinfo.ModeCatchingUp

	for name, test := range map[string]struct {
		isViolation  bool
		observations []Observation
	}{
		"voting":                      {true, nil},
		"declared Byzantine":          {false, []Observation{run(1000, voting, func(o *Observation) { o.IsByzantine = true })}},
		"stopped within 5 s":          {false, []Observation{stop(35_000)}},
		"stopped after 5 s":           {true, []Observation{stop(35_001)}},
		"resumed 5 s before":          {false, []Observation{observe(30_000, ProcessPaused, voting), run(55_000, voting)}},
		"resumed 6 s before":          {true, []Observation{observe(30_000, ProcessPaused, voting), run(54_000, voting)}},
		"two short quorums":           {false, []Observation{run(34_000, voting, partition), run(56_000, voting)}},
		"healed 6 s before":           {true, []Observation{run(30_000, voting, partition), run(54_000, voting)}},
		"repeated observations":       {true, []Observation{run(33_000, voting), stop(36_000)}},
		"starting briefly":            {false, []Observation{stop(30_000), run(48_000, ""), run(50_000, starting), run(57_000, voting)}},
		"starting forever":            {true, []Observation{stop(30_000), run(40_000, ""), run(49_000, starting)}},
		"voting soon after a restart": {true, []Observation{stop(30_000), run(52_000, ""), run(53_000, voting)}},
		"catching up briefly":         {false, []Observation{stop(1000), run(43_000, catchingUp)}},
		"catching up forever":         {true, []Observation{stop(1000), run(35_000, catchingUp)}},
		"unsupported release":         {false, []Observation{stop(1000), run(2000, nodeinfo.ModeUnsupportedVersion, downgrade)}},
		"unsupported without reason":  {true, []Observation{stop(1000), run(2000, nodeinfo.ModeUnsupportedVersion)}},
		"wiped without a handshake":   {false, []Observation{stop(29_000), run(30_000, starting, loseDisk)}},
		"fenced after a wipe":         {false, []Observation{stop(28_000), run(29_000, fenced, loseDisk)}},
		"fenced across a restart":     {false, []Observation{stop(28_000), run(29_000, fenced, loseDisk), stop(31_000), run(32_000, fenced)}},
		"fenced without a wipe":       {true, []Observation{stop(28_000), run(29_000, fenced)}},
		"fence is never lifted":       {true, []Observation{stop(1000), run(2000, fenced, loseDisk)}},
		"fenced again after voting":   {true, []Observation{stop(1000), run(2000, voting, loseDisk), run(30_000, fenced, loseDisk)}},
	} {
		t.Run(name, func(t *testing.T) {
			violations := checkStall(t, test.observations)
			require.Equal(t, test.isViolation, len(violations) > 0, "%v", violations)
		})
	}
}

func TestEstimateCommitTimes(t *testing.T) {
	blocks := []BlockSummary{
		{HeaderSummary: HeaderSummary{TimeMs: -500, IsLeaderless: true}},
		{HeaderSummary: HeaderSummary{TimeMs: 1000}, ObservedMs: new(int64(1200))},
		// Observed only after the next block was proposed.
		{HeaderSummary: HeaderSummary{TimeMs: 2000}, ObservedMs: new(int64(9000))},
		// Proposed before an outage and committed after it.
		{HeaderSummary: HeaderSummary{TimeMs: 3000}, ObservedMs: new(int64(20_000))},
		{HeaderSummary: HeaderSummary{TimeMs: 3001, IsLeaderless: true}},
		{HeaderSummary: HeaderSummary{TimeMs: 24_000}},
	}
	require.Equal(t, commitTimes{-500, 1200, 3000, 20_000, 24_000, 24_000}, estimateCommitTimes(blocks, 0))
}
