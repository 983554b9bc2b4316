package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/protocol"
)

// observeReplay samples 10 s of a replay from height 1.
func observeReplay(gap, replayRate, networkRate uint64) *recovery.Monitor {
	var monitor recovery.Monitor
	for second := range uint64(11) {
		monitor.AddSample(recovery.Sample{Time: time.Duration(second) * time.Second, Height: 1 + second*replayRate, NetworkHeight: 1 + gap + second*networkRate})
	}
	return &monitor
}

func TestRemainingTimeIncludesGrowthOfChain(t *testing.T) {
	require.Equal(t, "replaying_blocks, 10.9% at 11.0 blocks/s, 1m30s remaining", observeReplay(1000, 11, 1).GetProgress().String())
}

func TestSnapshotIsChosenOnlyIfNeededOrClearlyFaster(t *testing.T) {
	complete := nodeinfo.Peer{IsConnected: true, Height: 1_000_000, EarliestHeight: 1}
	pruned := nodeinfo.Peer{IsConnected: true, Height: 1_000_000, EarliestHeight: 900}
	for name, testCase := range map[string]struct {
		monitor    *recovery.Monitor
		peers      []nodeinfo.Peer
		stateSize  int64
		isExpected bool
	}{
		"short gap":                  {observeReplay(20_000, 30, 1), nil, 0, false},
		"long gap":                   {observeReplay(100_000, 30, 1), nil, 1e9, true},
		"long gap and large state":   {observeReplay(100_000, 30, 1), nil, 400e9, false},
		"replay never finishes":      {observeReplay(100_000, 1, 1), nil, 400e9, true},
		"network waits for the node": {observeReplay(100_000, 30, 0), nil, 0, false},
		"most peers have pruned":     {observeReplay(1000, 0, 1), []nodeinfo.Peer{pruned, pruned, complete}, 0, true},
		"an archive peer delivers":   {observeReplay(1000, 30, 1), []nodeinfo.Peer{pruned, pruned, complete}, 0, false},
		"one peer has pruned":        {observeReplay(1000, 0, 1), []nodeinfo.Peer{pruned, complete, complete}, 0, false},
	} {
		need := testCase.monitor.Plan(config.Default().Sync, testCase.peers, testCase.stateSize)
		require.Equal(t, testCase.isExpected, need != nil, name)
		require.Empty(t, testCase.monitor.Plan(config.Sync{AllowSnapshots: false}, testCase.peers, testCase.stateSize), name)
	}
}

func TestSlowArchiveDoesNotFenceAValidatorForWhichTheNetworkWaits(t *testing.T) {
	pruned := nodeinfo.Peer{IsConnected: true, Height: 1000, EarliestHeight: 900}
	archive := nodeinfo.Peer{IsConnected: true, Height: 1000, EarliestHeight: 1}
	var monitor recovery.Monitor
	findNeed := func(elapsed time.Duration, height uint64, peers ...nodeinfo.Peer) *recovery.Need {
		monitor.AddSample(recovery.Sample{Time: time.Hour + elapsed, Height: height, NetworkHeight: 1000})
		return monitor.Plan(config.Default().Sync, peers, 0)
	}
	require.Empty(t, findNeed(0, 1, pruned, pruned, archive))
	require.Empty(t, findNeed(time.Minute, 1, pruned, pruned, archive))
	require.NotEmpty(t, findNeed(2*time.Minute, 1, pruned, pruned), "no peer has the block")
	require.Empty(t, findNeed(3*time.Minute, 2, pruned, pruned, archive))
	require.Empty(t, findNeed(7*time.Minute, 2, pruned, pruned, archive))
	require.NotEmpty(t, findNeed(9*time.Minute, 2, pruned, pruned, archive), "the archive never sends the block")
}

func TestEmptyArchiveLoadsASnapshotOnlyIfPeersHavePruned(t *testing.T) {
	var monitor recovery.Monitor
	for second := range 11 {
		monitor.AddSample(recovery.Sample{Time: time.Duration(second) * time.Second, NetworkHeight: 1000 + uint64(second)})
	}
	require.NotEmpty(t, monitor.Plan(config.Sync{}, []nodeinfo.Peer{{IsConnected: true, Height: 1000, EarliestHeight: 900}}, 0))
	require.Empty(t, monitor.Plan(config.Sync{}, []nodeinfo.Peer{{IsConnected: true, Height: 1000, EarliestHeight: 1}}, 0))
}

func TestReplayOfOneThirdRaisesNoQuorumHeight(t *testing.T) {
	var members []protocol.Validator
	var peers []nodeinfo.Peer
	for index, height := range []uint64{361, 331, 9, 361} {
		key := protocol.NewKeyFromSeed([32]byte{byte(index)}).PublicKey()
		members = append(members, protocol.Validator{PublicKey: key, Power: 1, Operator: "operator"})
		peers = append(peers, nodeinfo.Peer{PublicKey: key, Height: height, IsConnected: index < 3})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	require.Zero(t, recovery.FindQuorumHeight(validators, peers[:2]))
	require.EqualValues(t, 9, recovery.FindQuorumHeight(validators, peers))
	peers[3].IsConnected = true
	require.EqualValues(t, 331, recovery.FindQuorumHeight(validators, peers))
}

func TestReplayOfAPeerDoesNotEndAStall(t *testing.T) {
	var monitor recovery.Monitor
	for index, networkHeight := range []uint64{361, 361, 331, 340, 350, 361, 362} {
		if networkHeight == 331 {
			monitor.Reset()
		}
		monitor.AddSample(recovery.Sample{Time: time.Duration(index) * 5 * time.Second, Height: 9, NetworkHeight: networkHeight})
		require.Equal(t, networkHeight <= 361, monitor.IsNetworkStalled(), "sample %d", index)
	}
}
