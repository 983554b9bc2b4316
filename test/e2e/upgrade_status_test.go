package e2e

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestUpgradeStatusShowsBuildsAnOfflineValidatorAndTheSlipThatItCauses(t *testing.T) {
	t.Parallel()
	plan := newScenarioBeforeActivation(4)
	plan.ActivationDelay = 24
	network, ledger := startNetwork(t, plan)
	var status *nerovav1.GetUpgradeStatusResponse
	waitForUpgradeStatus := func(isExpected func() bool) {
		waitUntil(t, func() bool {
			status, _ = ledger.GetUpgradeStatus(t.Context(), client.WithOnlyEndpoint(0))
			return status != nil && isExpected()
		})
	}
	waitForUpgradeStatus(func() bool { return status.GetScheduledHeight() != 0 && status.GetValidators()[3].GetVoteShare() > 0 })
	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 3)))
	waitForUpgradeStatus(func() bool {
		// Validator 1 may have missed votes too, such as the first ones.
		return status.GetSlip() != nil && status.GetValidators()[3].GetVoteShare() < status.GetValidators()[1].GetVoteShare()
	})

	require.Equal(t, "missing_power", status.GetSlip().GetCause())
	self, online, offline := status.GetValidators()[0], status.GetValidators()[1], status.GetValidators()[3]
	version, err := captureCommand(t, "version")
	require.NoError(t, err)
	require.Regexp(t, "Commit: +"+cmp.Or(strings.TrimSuffix(self.GetBuild(), "+modified"), "unknown"), version)
	require.Equal(t, []string{self.GetBuild(), self.GetBuild()}, []string{online.GetBuild(), offline.GetBuild()})
	require.Equal(t, "offline", offline.GetState())
	require.Less(t, offline.GetVoteShare(), online.GetVoteShare())
	require.Positive(t, offline.GetLastSeenMs())
	require.Less(t, offline.GetLastSeenMs(), online.GetLastSeenMs())
	output, err := captureCommand(t, "upgrade", "status", "--home", devnet.GetHomeDirectory(network.Directory, 0))
	require.NoError(t, err)
	require.Regexp(t, `(?s)Slips: .*offline: operator-3.*operator-3 .* ready +offline `, output)

	require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Start, 3)))
	waitForUpgradeStatus(func() bool { return status.GetActiveVersion() == latestRelease && status.GetSlip() == nil })
}

func TestGovernanceShowsHowProposalsEndedAndHoldsTheNextVersion(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 3, latestRelease)
	first := founders[0]
	readOutcome := func(id string) string {
		var shown struct{ Outcome string }
		require.NoError(t, json.Unmarshal([]byte(first.runCommand(0, "governance", "show", "--json", id)), &shown))
		return shown.Outcome
	}
	withdrawnID := first.runGovernance(0, "propose", "--set-parameter", "network_name=other").ProposalID
	require.Equal(t, "closed", first.runGovernance(0, "withdraw", withdrawnID).Status)
	enactedID := first.runGovernance(0, "propose", "--activate-not-before", "2040-01-02 03:00:00+01:00").ProposalID
	require.Contains(t, first.runCommand(0, "governance", "show", enactedID), "do not activate protocol version 7 before 2040-01-02T02:00:00Z")
	for _, founder := range founders[1:] {
		founder.runGovernance(0, "approve", enactedID)
	}
	settleTransfer(t, network.newClient(nil, first), protocol.Address{1})

	require.Equal(t, []string{"withdrawn", "enacted"}, []string{readOutcome(withdrawnID), readOutcome(enactedID)})
	_, message := first.captureStreams(1, "governance", "approve", withdrawnID)
	require.Contains(t, message, "its proposer withdrew it")
	require.Regexp(t, `Not before: +2040-01-02T02:00:00Z`, first.runCommand(0, "upgrade", "status"))

	// Until it has a session with its seed, the follower also dials the validators that do not admit it.
	follower := first.startFollower("follower")
	log, err := os.ReadFile(follower.home + ".log")
	require.NoError(t, err)
	for _, founder := range founders[1:] {
		require.NotContains(t, string(log), `"peer handshake failed","peer":"`+founder.PublicKey.String())
	}
}
