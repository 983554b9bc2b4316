package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// followUpgradeManual runs a section of the runbook, and acts as the service manager of nodes.
func followUpgradeManual(o *signerOperator, section string, nodes map[string]*member) (output string) {
	for line := range strings.Lines(extractShellBlocks(o.t, "runbooks/upgrade.md#"+section)) {
		switch words := strings.Fields(line); words[0] {
		case "stop_node":
			nodes[words[1]].stop()
		case "start_node":
			nodes[words[1]].start(latestRelease)
		default:
			output += o.runScript(0, line)
		}
	}
	return output
}

// The network needs both validators, so every block shows that the pair votes.
func TestOperatorSetsUpAStandbyAndUpgradesThroughIt(t *testing.T) {
	t.Parallel()
	network, members := foundConsortium(t, 2, latestRelease)
	primary, standby := members[0], network.createMember("standby", members[0].Operator)
	require.Contains(t, primary.captureFailure("promote"), "embedded signer")
	o := newSignerOperator(t, primary)
	o.variables = append(o.variables,
		"STANDBY="+standby.home, "STANDBY_ADDRESS="+standby.PeerAddress, "GENESIS_HASH="+network.genesis.Hash().String(), "GENESIS_DIRECTORY="+network.getGenesisDirectory())
	o.followManual("Move a validator")
	o.runScript(0, `nerova signer authorize --home "$SIGNER" standby --output standby.toml && nerova signer connect --home "$STANDBY" standby.toml`)
	nodes := map[string]*member{`"$NODE"`: primary, `"$STANDBY"`: standby}
	followUpgradeManual(o, "Set up a standby", nodes)
	follower := primary.startFollower("follower")
	require.Regexp(t, `Role: +active node\nPartner: +standby is ready`, primary.runCommand(0, "status"))
	settleTransfer(t, network.newClient(nil, standby), protocol.Address{1})

	require.Contains(t, followUpgradeManual(o, "Upgrade through the standby", nodes), "This node is now the active node")
	require.Contains(t, standby.runCommand(0, "promote"), "was already")
	waitUntilCurrent("following", follower)
	settleTransfer(t, network.newClient(nil, follower), protocol.Address{2})
	require.Contains(t, o.fetchNodeMetrics(), "\nnerova_active_node 0\n")

	// The signer restarts while the active node is paused, which then wakes and still counts as active.
	standby.process.Pause()
	o.process.Kill()
	o.startSigner()
	waitUntilCurrent("voting", primary)
	standby.process.Resume()
	waitUntilCurrent("standby", standby)
	standby.runCommand(0, "promote")
	waitUntilCurrent("standby", primary)

	// A standby loads a snapshot from its partner, without a fence.
	primary.runCommand(0, "repair")
	waitUntil(t, func() bool {
		log, _ := os.ReadFile(primary.home + ".log")
		_, afterRepair, _ := strings.Cut(string(log), "recovering the data directory")
		return strings.Contains(afterRepair, `"status":"standby"`)
	})
	standby.process.Kill()
	waitUntilCurrent("voting", primary)
	require.Zero(t, o.waitForVotes(o.home).FenceHeight)
	primary.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetPair().GetPartnerState() == "missing" })
	require.Contains(t, o.fetchNodeMetrics(), "\nnerova_partner{state=\"missing\"} 1\n")
	require.Contains(t, standby.captureFailure("promote"), "start the standby first")
	requireNoEvidence(t, members)
}

func (m *member) captureFailure(arguments ...string) (standardError string) {
	m.tb.Helper()
	_, standardError = m.captureStreams(1, arguments...)
	return standardError
}
