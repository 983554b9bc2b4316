package e2e

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// newByzantineScenario runs validator i with the fault faultByIndex[i].
func newByzantineScenario(validatorCount, initialRelease int, faultByIndex map[int]string) *scenario.Scenario {
	plan := newFastScenario(validatorCount, initialRelease)
	plan.InitialBinaries, plan.Byzantine = faultByIndex, slices.Sorted(maps.Keys(faultByIndex))
	return plan
}

// The faulty builds behave as an old backup and a stale release would without
// the fence and the version check.
func TestVotesForAnotherBlockNeverEnterACertificate(t *testing.T) {
	t.Parallel()
	plan := newByzantineScenario(5, latestRelease, map[int]string{3: faultOtherBlock, 4: faultStaleVersion})
	plan.Power.List = []uint64{2, 2, 2, 1, 1}
	run := startBackgroundLoad(t, plan)
	for _, index := range plan.Byzantine {
		run.waitForLogEntries(index, injectionMessage, 40)
	}

	run.requirePromises()

	for index := range 3 {
		for _, block := range run.readHeaders(index) {
			for _, signature := range block.Certificate.Signatures {
				require.NotContains(t, plan.Byzantine, int(signature.ValidatorIndex), "validator %d, height %d", index, block.Header.Height)
			}
		}
	}
}

func TestProposalWithInactiveFormatIsRejectedByEveryRelease(t *testing.T) {
	t.Parallel()
	plan := replaceRefusedReleases(t, newByzantineScenario(7, 1, map[int]string{6: faultInactiveFormat}))
	// Validators 2 to 6 are the upgraded 40%.
	plan.Power.List = []uint64{6, 6, 1, 1, 1, 1, 4}
	run := startBackgroundLoad(t, plan)
	run.switchRelease(2, 2)
	run.switchRelease(oldestRelease, 3)
	run.switchRelease(previousRelease, 4)
	run.switchRelease(latestRelease, 5)

	for _, index := range []int{0, 2, 3, 4, 5} {
		const message = "rejected a block"
		for _, entry := range run.waitForLogEntries(index, message, len(run.findLogEntries(index, message))+1) {
			require.Contains(t, entry.Error, string(protocol.RefusalFeatureNotActive))
		}
	}

	result := run.requirePromises()
	requireVoting(t, result.Report, 1, 1, 2, oldestRelease, previousRelease, latestRelease, 1)
	require.Empty(t, result.Activations)
}

// The proposer of the next round reuses the payload of a disputed proposal.
func TestInvalidDisputedProposalDoesNotStopTheNextProposer(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newByzantineScenario(4, latestRelease, map[int]string{3: faultDisputedDuplicate}))
	run.waitForLogEntries(3, injectionMessage, 2)
	requireAllVotingOnLatestRelease(t, run.requirePromises().Report)
}

func TestConflictingVotesAreKeptAndShown(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newByzantineScenario(4, latestRelease, map[int]string{3: faultConflictingVotes}))
	expectedCount := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetEvidenceCount() > 1 }).GetEvidenceCount()
	run.applyAction(scenario.Kill, 0, 3)
	run.applyAction(scenario.Start, 0)
	require.GreaterOrEqual(t, run.waitForMode(nodeinfo.ModeVoting, 0).GetEvidenceCount(), expectedCount)
	run.waitForBlocks(2)

	output, err := captureCommand(t, "evidence", "--home", run.getHome(0))
	require.NoError(t, err, output)
	require.Contains(t, output, run.Genesis.Validators[3].PublicKey.String())
	run.requirePromises(`^conflicting_votes: validator \d has evidence that validator 3 signed`)
}

func TestClockErrorOfHoursOnAMinorityChangesNoResult(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(5, latestRelease)
	plan.InitialBinaries, plan.Power.List = map[int]string{3: faultClockAhead, 4: faultClockBehind}, []uint64{2, 2, 2, 1, 1}
	run := startBackgroundLoad(t, plan)
	run.waitForBlocks(12)
	for index, expected := range map[int]time.Duration{3: 4 * time.Hour, 4: -4 * time.Hour} {
		require.InDelta(t, expected.Milliseconds(), run.getStatus(index).GetClockSkewMs(), 10_000)
		// Expiry follows block time. The load shows that no valid transfer expires here.
		expired, err := protocol.NewBody(run.Genesis.Hash(), run.getStatus(index).GetBlockTimeMs()-1, 0, validTransfer, senderKey.PublicKey()).Sign(senderKey)
		require.NoError(t, err)
		require.Equal(t, protocol.RefusalExpired, submitForRefusal(t, run.ListEndpoints()[index], expired.Bytes()))
	}
	run.switchRelease(latestRelease, 3, 4)

	requireAllVotingOnLatestRelease(t, run.requirePromises().Report)
	headers := run.readHeaders(0)
	require.WithinDuration(t, time.Now(), time.UnixMilli(int64(headers[len(headers)-1].Header.TimeMs)), waitTimeout)
}
