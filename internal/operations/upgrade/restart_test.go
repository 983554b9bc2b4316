package upgrade

import (
	"fmt"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestRestartRequiresMoreThanTwoThirdsToRemainLive(t *testing.T) {
	// The node and 11 peers, of which one is not live, each have power 1. Each operator has two validators.
	status := &nerovav1.GetStatusResponse{
		PublicKey: protocol.PublicKey{0}.String(), Operator: "operator-0", Power: 1, TotalPower: 12, Mode: "voting", IsCurrent: true,
	}
	for index := byte(1); index < 12; index++ {
		status.Peers = append(status.Peers, &nerovav1.Peer{
			PublicKey: protocol.PublicKey{index}.String(), Operator: fmt.Sprintf("operator-%d", index/2), Power: 1, IsLive: index != 11,
		})
	}
	requireVerdict := func(expected bool, reservePercent uint64, selectors ...string) {
		t.Helper()
		verdict, err := EvaluateRestart(status, selectors, &reservePercent)
		require.NoError(t, err)
		require.Equal(t, expected, verdict.CanRestart, verdict.Reason)
	}
	requireVerdict(true, 8)
	requireVerdict(false, 9)
	requireVerdict(true, 0, "operator-0", protocol.PublicKey{1}.String())
	requireVerdict(true, 0, "Operator-0", protocol.PublicKey{11}.String()[:16])
	requireVerdict(false, 0, "operator-0", "operator-5")
	_, err := EvaluateRestart(status, []string{"operator-6"}, nil)
	require.ErrorContains(t, err, "matches no operator")

	status.IsCurrent = false
	requireVerdict(false, 0)
	status.Mode = "diverged"
	requireVerdict(true, 0)
	requireVerdict(false, 0, "operator-1")
}

func TestRestartByDefaultLeavesAQuorumWithoutAnyOtherOperator(t *testing.T) {
	for _, test := range []struct {
		name string
		// operators has a letter for each validator of power 1, in upper case if it is not live. The first one stops.
		operators           string
		canRestart, isFinal bool
	}{
		{"bare quorum", "abcd", false, true},
		{"one operator to spare", "abcdefg", true, false},
		{"the spare operator is offline", "abcdefG", false, false},
		{"another operator is larger than the spare power", "abbcdef", false, true},
		{"only the own operator is larger", "aabcdef", true, false},
		{"the stopped validator is not live", "Abcd", true, false},
	} {
		status := &nerovav1.GetStatusResponse{Power: 1, TotalPower: uint64(len(test.operators)), Mode: "fenced", IsCurrent: true}
		for index, letter := range test.operators {
			status.Peers = append(status.Peers, &nerovav1.Peer{
				PublicKey: protocol.PublicKey{byte(index)}.String(), Operator: string(unicode.ToLower(letter)), Power: 1, IsLive: unicode.IsLower(letter),
			})
		}
		if status.Peers[0].IsLive {
			status.Mode = "voting"
		}
		status.PublicKey, status.Operator, status.Peers = status.Peers[0].PublicKey, status.Peers[0].Operator, status.Peers[1:]

		verdict, err := EvaluateRestart(status, nil, nil)

		require.NoError(t, err)
		require.Equal(t, []bool{test.canRestart, test.isFinal}, []bool{verdict.CanRestart, verdict.IsFinal}, "%s: %s", test.name, verdict.Reason)
	}
}

func TestRestartCountsOnlyValidatorsThatStayConnected(t *testing.T) {
	// The node and nine peers each have power 1. Peers 0 to 2 reach the others only through peers 3 and 4.
	status := &nerovav1.GetStatusResponse{PublicKey: protocol.PublicKey{9}.String(), Operator: "operator-9", Power: 1, TotalPower: 10, Mode: "voting", IsCurrent: true}
	for index := range byte(9) {
		peer := &nerovav1.Peer{PublicKey: protocol.PublicKey{index}.String(), Operator: fmt.Sprint("operator-", index), Power: 1, IsLive: true, CanRelay: true}
		if index < 3 {
			peer.Relays, peer.MissingLinks = []string{protocol.PublicKey{3}.String()}, []uint32{5, 6, 7, 8}
		}
		status.Peers = append(status.Peers, peer)
	}
	requireVerdict := func(expected bool, expectedReason string, selectors ...string) {
		t.Helper()
		verdict, err := EvaluateRestart(status, selectors, nil)
		require.NoError(t, err)
		require.Equal(t, RestartVerdict{CanRestart: expected, Reason: expectedReason, StoppingOperators: verdict.StoppingOperators, QuorumStatus: verdict.QuorumStatus}, *verdict)
	}
	requireVerdict(true, "power 9 of 10 would remain live, and 8 is required to keep a quorum if operator operator-0 stops too")
	requireVerdict(false, "power 9 of 10 would remain live, and 11 is required to keep a quorum if operator operator-4 stops too", "operator-3")
	requireVerdict(false, "power 5 of 10 would remain live, and 7 is required; missing links would disconnect another 3", "operator-3", "operator-4")

	// Two units of power are spare, but the last relay of three validators is critical.
	status.Peers[3].IsLive = false
	topology, err := governance.DecodeTopology(status)
	require.NoError(t, err)
	require.Equal(t, []nodeinfo.OperatorPower{{Name: "operator-4", ValidatorCount: 1, Power: 4}}, topology.ComputeQuorumStatus().CriticalOperators)
}

// newEqualOperatorsStatus returns the status of the last of seven live operators of power 10.
func newEqualOperatorsStatus() *nerovav1.GetStatusResponse {
	status := &nerovav1.GetStatusResponse{PublicKey: protocol.PublicKey{6}.String(), Operator: "operator-6", Power: 10, TotalPower: 70, Mode: "voting", IsCurrent: true}
	for index := range byte(6) {
		status.Peers = append(status.Peers, &nerovav1.Peer{
			PublicKey: protocol.PublicKey{index}.String(), Operator: fmt.Sprint("operator-", index), Power: 10, IsLive: true, CanRelay: true,
		})
	}
	return status
}

func TestRestartCountsMissingLinksOfValidatorsThatCannotRelay(t *testing.T) {
	status := newEqualOperatorsStatus()
	status.Peers[0].CanRelay = false
	canRestart := func(selectors ...string) bool {
		verdict, err := EvaluateRestart(status, selectors, nil)
		require.NoError(t, err)
		return verdict.CanRestart
	}
	require.True(t, canRestart())

	status.Peers[1].MissingLinks = []uint32{0}
	require.False(t, canRestart())
	require.True(t, canRestart("operator-0"), "the validator without relays can still be upgraded")
	require.True(t, canRestart("operator-1"))
}

// A command without a voting key cannot reserve a restart, and has only EvaluateRestart.
func TestThreeOperatorsWithoutKeysAreNotToldToRestartAtOnce(t *testing.T) {
	approvedCount := 0
	for _, operator := range []string{"operator-0", "operator-1", "operator-2"} {
		verdict, err := EvaluateRestart(newEqualOperatorsStatus(), []string{operator}, nil)
		require.NoError(t, err)
		if verdict.CanRestart {
			approvedCount++
		}
	}
	knownissue.ExpectFailure(t, "the approved restarts leave no quorum", func(t require.TestingT) {
		require.LessOrEqual(t, approvedCount, 2, "the approved restarts leave no quorum")
	})
}

func TestRestartOfAnUnreachableValidatorKeepsTheReserve(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		status := newEqualOperatorsStatus()
		status.Peers[0].IsLive, status.Peers[0].IsConnected, status.Peers[1].IsLive = false, isConnected, false
		verdict, err := EvaluateRestart(status, []string{"operator-0"}, nil)
		require.NoError(t, err)
		require.Equal(t, isConnected, verdict.CanRestart, verdict.Reason)
	}
}
