package e2e

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestWholeValidatorSetIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease)
	offline := founders[0].startFollower("offline")
	offline.stop()
	var successors []*member
	flags := []string{"propose"}
	for _, founder := range founders {
		successor := founder.startFollower("successor-of-" + founder.Operator)
		for _, other := range founders[:3] {
			if other != founder {
				other.runCommand(0, "peer", "add", successor.getDescriptorPath())
			}
		}
		successors, flags = append(successors, successor), append(flags, "--rotate-key", founder.Operator+"="+successor.getDescriptorPath())
	}
	earlyCheckpoint, err := network.newClient(nil, founders...).GetCheckpoint(t.Context())
	require.NoError(t, err)
	proposalID := founders[0].runGovernance(0, flags...).ProposalID
	founders[1].runGovernance(0, "approve", proposalID)

	var enactedHeight uint64
	verdict := network.runCheckedLoad(slices.Concat(founders, successors), func() {
		enactedHeight = founders[2].runGovernance(0, "approve", proposalID).Height
		waitUntilAllLive(successors...)
		waitUntilCurrent("following", founders...)
		for _, founder := range founders {
			founder.process.Kill()
		}
	})
	require.Empty(t, verdict.Violations)
	hasTransactions := func(block checker.BlockReport) bool { return block.TransactionCount > 1 }
	require.True(t, slices.ContainsFunc(verdict.Blocks[:enactedHeight], hasTransactions), "the founders certified no load")
	require.True(t, slices.ContainsFunc(verdict.Blocks[enactedHeight+1:], hasTransactions), "the successors certified no load")
	t.Logf("blocks around the change: %+v", verdict.Blocks[enactedHeight-1:enactedHeight+3])

	// No genesis address answers now. Two validators move at once, so each knows
	// only the other's old address.
	for _, moved := range successors[:2] {
		address, _ := reserveAddresses(t)
		editConfig(t, moved.home, func(settings *config.Config) {
			settings.Peer = config.Peer{ListenAddress: address, AdvertisedAddress: address}
		})
	}
	for _, successor := range successors {
		successor.start(latestRelease)
	}
	waitUntilAllLive(successors...)

	// A node that knows only retired validators returns through a seed, and finds that it is a validator.
	enactProposal(successors[:3], "--add-validator", offline.getDescriptorPath()+"=1")
	offline.start(latestRelease)
	offline.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return status.GetMode() == "starting" && !status.GetIsCurrent()
	})
	offline.runCommand(0, "peer", "add", successors[3].getDescriptorPath())
	waitUntilAllLive(append(successors, offline)...)

	lateCheckpoint, err := network.newClient(nil, offline).GetCheckpoint(t.Context())
	require.NoError(t, err)
	require.Equal(t, 5, lateCheckpoint.NextValidators.Len())
	for _, checkpoint := range []*protocol.Checkpoint{nil, earlyCheckpoint, lateCheckpoint} {
		receipt := settleTransfer(t, network.newClient(checkpoint, offline), protocol.Address{1})
		require.Equal(t, lateCheckpoint.NextValidators.Hash(), receipt.Block.Header.ValidatorsHash)
	}
}

// runCheckedLoad calls change during a load on all members, stops them and
// checks the history. The liveness check covers every gap between blocks.
func (c *consortium) runCheckedLoad(members []*member, change func()) *checker.Verdict {
	trace, err := loadgen.GenerateTrace(newWorkload(len(members), 10_000, 100))
	require.NoError(c.tb, err)
	load := loadgen.Config{
		Trace: trace, Client: c.newClient(nil, members...), NodeCount: len(members), Genesis: c.genesis.Hash(), ReadsBalances: true,
		StartTime: time.Now().Add(time.Second), HistoryPath: filepath.Join(c.directory, "history.jsonl"), Progress: &loadgen.Progress{},
	}
	var result *loadgen.Result
	var group errgroup.Group
	group.Go(func() (err error) {
		result, err = loadgen.Run(c.tb.Context(), load)
		return err
	})
	waitUntil(c.tb, func() bool { return load.Progress.Succeeded.Load() >= 50 })
	change()
	require.NoError(c.tb, group.Wait())
	require.Equal(c.tb, trace.OperationCount, load.Progress.Succeeded.Load())

	run := checker.Run{Genesis: c.genesis, StartTime: load.StartTime, Timeline: checker.Timeline{EndMs: time.Since(load.StartTime).Milliseconds()}}
	for _, added := range members[len(c.genesis.Validators):] {
		run.AddedValidators = append(run.AddedValidators, added.PublicKey)
	}
	for index := range members {
		run.Timeline.Observations = append(run.Timeline.Observations,
			checker.Observation{Validator: index, Process: checker.ProcessRunning, Release: latestRelease, Mode: nodeinfo.ModeVoting})
	}
	var homes []string
	for index, m := range members {
		if !m.process.HasExited() {
			m.stop()
		}
		homes = append(homes, m.home)
		run.Nodes = append(run.Nodes, checker.SummarizeNode(checker.NodeInput{Index: index, Home: m.home, Genesis: c.genesis, ScanState: true}))
	}
	history, err := checker.NewChecker(checker.Config{
		Genesis: c.genesis, BalancesPath: filepath.Join(c.getGenesisDirectory(), setup.BalancesFileName), StartTime: load.StartTime,
	})
	require.NoError(c.tb, err)
	blocksErr := history.AddBlocksFromHomes(c.tb.Context(), homes)
	summary, err := history.CheckHistory(load.HistoryPath, result.Reads)
	require.NoError(c.tb, cmp.Or(blocksErr, err))
	run.Histories = append(run.Histories, summary)
	verdict := checker.EvaluateRun(run)
	require.Equal(c.tb, trace.OperationCount, verdict.Checked.HistoryLines)
	return verdict
}

// Cosmos Hub halted when replacing a member of its full set briefly exceeded the limit.
func TestMemberOfFullValidatorSetIsReplacedInOneBlock(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease, func(document *genesis.Document) {
		for index := range document.Validators {
			document.Validators[index].Power = 1_000_000
		}
		for len(document.Validators) < protocol.MaxValidators {
			document.AddValidator(protocol.GenerateKey().PublicKey(), 1, "offline", "")
		}
	})
	joining := founders[3].startFollower("joining")
	addition := joining.getDescriptorPath() + "=1000000"
	require.Equal(t, "invalid_validator_set", founders[0].runGovernance(exitCodeTransactionFailed, "propose", "--add-validator", addition).ResultCode)

	height := enactProposal(founders[:3], "--add-validator", addition, "--remove-validator", founders[3].PublicKey.String())
	waitUntilAllLive(founders[0], founders[1], founders[2], joining)
	for _, m := range append(founders, joining) {
		connection := network.newClient(nil, m)
		var hashes []protocol.Hash
		for block, err := range connection.StreamBlocks(t.Context(), client.BlockRange{From: height + 1, To: height + 2, HeadersOnly: true}) {
			require.NoError(t, err)
			hashes = append(hashes, block.Header.ValidatorsHash)
		}
		validators, err := connection.GetValidators(t.Context())
		require.NoError(t, err)
		require.Equal(t, joining.PublicKey, validators.At(protocol.MaxValidators-1).PublicKey)
		require.Equal(t, []protocol.Hash{network.genesis.Checkpoint().NextValidators.Hash(), validators.Hash()}, hashes)
	}
}

// Two validators with one key halted a Penumbra testnet.
func TestInvalidValidatorSetsFailWithReceipts(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 2, latestRelease)
	first, second, nonmember := founders[0], founders[1], network.createMember("nonmember", "operator-0")
	for name, flags := range map[string][]string{
		"duplicate key":  {"--add-validator", second.getDescriptorPath() + "=1"},
		"added twice":    {"--add-validator", nonmember.getDescriptorPath() + "=1", "--rotate-key", "operator-0=" + nonmember.getDescriptorPath()},
		"unknown member": {"--remove-validator", nonmember.PublicKey.String()},
		"empty set":      {"--remove-validator", "operator-0", "--remove-validator", "operator-1"},
		"zero power":     {"--set-power", "operator-1=0"},
	} {
		output := first.runGovernance(exitCodeTransactionFailed, append([]string{"propose"}, flags...)...)
		require.Equal(t, []string{"invalid_validator_set", "closed"}, []string{output.ResultCode, output.Status}, name)
		require.NotEmpty(t, output.Receipt, name)
	}
	first.requireUnknownSender("is not a validator", "governance", "propose", "--set-power", "operator-1=2", "--key", config.KeyPath(nonmember.home))

	// A proposal that another has made invalid fails at its last approval.
	enactProposal(founders, "--set-power", "operator-0=10", "--set-power", "operator-1=10")
	staleID := first.runGovernance(0, "propose", "--add-validator", nonmember.getDescriptorPath()+"=1").ProposalID
	first.runCommand(1, "governance", "propose", "--add-validator", nonmember.getDescriptorPath()+"=1")
	enactProposal(founders, "--add-validator", nonmember.getDescriptorPath()+"=2")
	require.Contains(t, second.runCommand(0, "governance", "show", staleID), "would fail now with invalid_validator_set")
	require.Equal(t, "invalid_validator_set", second.runGovernance(exitCodeTransactionFailed, "approve", staleID).ResultCode)
	require.JSONEq(t, "[]", second.runCommand(0, "governance", "list", "--json"))
	settleTransfer(t, network.newClient(nil, founders...), protocol.Address{1})
}

func TestReadinessAndRestartSafetyFollowTheValidatorSet(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease-1, func(document *genesis.Document) { document.Parameters.ActivationDelay = 1_000_000 })
	ready, unready := founders[:3], founders[3]
	for _, validator := range ready {
		validator.runCommand(0, "upgrade", "can-restart", "--wait", "--reserve-percent", "0")
		require.Contains(t, validator.runCommand(1, "upgrade", "can-restart", "--wait"), "stops too")
		validator.stop()
		require.Regexp(t, "Not live: .*"+validator.Operator, unready.runCommand(1, "upgrade", "can-restart"))
		validator.start(latestRelease)
		waitUntilAllLive(founders...)
	}
	connection := network.newClient(nil, ready...)
	waitForReadiness := func(readyPower, totalPower uint64, isScheduled bool) {
		t.Helper()
		waitUntil(t, func() bool {
			status, err := connection.GetUpgradeStatus(t.Context())
			return err == nil && status.GetReadyPower() == readyPower && status.GetTotalPower() == totalPower && (status.GetScheduledHeight() != 0) == isScheduled
		})
	}
	waitForReadiness(3, 4, false)
	enactProposal(ready, "--remove-validator", unready.Operator)
	waitForReadiness(3, 3, true)
	enactProposal(ready, "--add-validator", unready.getDescriptorPath()+"=1")
	waitForReadiness(3, 4, false)
	enactProposal(ready, "--set-power", "operator-0=2", "--set-power", "operator-1=2", "--set-parameter", "activation_delay=5")
	unready.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetMode() == "unsupported_version" })
	require.Regexp(t, fmt.Sprintf("Reason: .*protocol version %d.*\nNext step: +restart on a release", latestRelease), unready.runCommand(0, "status"))
	unready.runCommand(0, "upgrade", "can-restart")
	require.EqualValues(t, latestRelease, settleTransfer(t, connection, protocol.Address{1}).Block.Header.Version)
}
