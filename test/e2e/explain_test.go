package e2e

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/dashboard/browsertest"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func (n *testNetwork) explainHeight(index int, height uint64) *nerovav1.GetTimelineResponse {
	n.t.Helper()
	timeline := new(nerovav1.GetTimelineResponse)
	require.NoError(n.t, json.Unmarshal([]byte(n.runCommand(index, "explain", strconv.FormatUint(height, 10), "--json")), timeline))
	return timeline
}

func (n *testNetwork) requireExplainError(index int, height, expected string) {
	n.t.Helper()
	output, err := captureCommand(n.t, "explain", height, "--home", n.getHome(index))
	require.Error(n.t, err)
	require.Contains(n.t, output, expected)
}

func TestExplainNamesTheValidatorsThatDoNotVote(t *testing.T) {
	t.Parallel()
	network, connection := startNetwork(t, newMonitoredScenario(previousRelease))
	n := &testNetwork{Network: network, t: t, client: connection}
	n.requireExplainError(1, "1", "records no timelines: they need release 6 or later")
	n.requireExplainError(0, "999,999", "height 999999 has not begun")
	n.requireExplainError(0, "latest", "expected an integer of at least 1")

	n.applyAction(scenario.Kill, 3)
	height := n.getStatus(0).GetHeight() + 3
	n.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > height+2 })
	rounds := n.explainHeight(0, height).GetRounds()
	decided := rounds[len(rounds)-1]
	require.Equal(t, "committed", decided.GetOutcome())
	require.Contains(t, decided.GetLateVoters(), uint32(3))
	var stageNames []string
	for _, stage := range decided.GetStages() {
		stageNames = append(stageNames, stage.GetName())
	}
	// Without validator 3, every vote of validator 0 is necessary.
	require.Subset(t, stageNames, []string{"started", "prevote", "prevote_certificate", "precommit", "commit_certificate", "receipts", "committed"})
	require.Contains(t, n.runCommand(0, "explain", strconv.FormatUint(height, 10)), "validator 3 (operator-3): no prevote")

	page := browsertest.OpenPage(t, network.ListEndpoints()[0]+"/#"+strconv.FormatUint(height, 10))
	page.WaitForText("#search-result", "validator 3 (operator-3): no prevote")
	page.WaitForText("#search-result", "Commit certificate")
	page.CheckLayout("timeline")

	n.applyAction(scenario.Kill, 2)
	waitUntil(t, func() bool {
		stalled := n.explainHeight(0, n.getStatus(0).GetHeight()+1)
		return !stalled.GetIsCommitted() && slices.ContainsFunc(stalled.GetRounds(), func(round *nerovav1.TimelineRound) bool {
			return round.GetOutcome() == "in_progress" && slices.Equal(round.GetLateVoters(), []uint32{2, 3})
		})
	})

	n.applyAction(scenario.Start, 2, 3)
	n.switchRelease(latestRelease, 0)
	n.requireExplainError(0, "1", "holds no timeline of height 1, only of heights")
	page.SubmitText("#query", "1")
	page.WaitForText("#search-result", "No timeline: this node holds no timeline of height 1")
}

func TestExplainNeedsATokenWithoutAnAccountLimit(t *testing.T) {
	t.Parallel()
	_, validators := foundConsortium(t, 1, latestRelease)
	node := validators[0]
	node.stop()
	monitorPath := writeLines(t, node.runCommand(0, "token", "create", "--scope", "monitor", "prometheus"))
	limitedPath := writeLines(t, node.runCommand(0, "token", "create", "--account", loadgen.DeriveKey(0).PublicKey().Address().String(), "bank"))
	node.start(latestRelease)
	waitUntilCurrent("voting", node)
	var reports []struct{ Status struct{ Height uint64 } }
	require.NoError(t, json.Unmarshal([]byte(node.runCommand(0, "status", "--json")), &reports))
	height := strconv.FormatUint(reports[0].Status.Height+1, 10)

	require.Contains(t, node.runCommand(0, "explain", height, "--token-file", monitorPath), "Round 0:")
	_, stderr := node.captureStreams(1, "explain", height, "--token-file", limitedPath)
	require.Contains(t, stderr, "token is limited to its accounts")
	_, stderr = node.captureStreams(1, "explain", height, "--token-file", writeLines(t, "unknown"))
	require.Contains(t, stderr, "unauthenticated")
}
