package e2e

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// newScenarioBeforeActivation runs the latest release on a genesis of the previous version.
func newScenarioBeforeActivation(validatorCount int, events ...scenario.Event) *scenario.Scenario {
	plan := newFastScenario(validatorCount, previousRelease, events...)
	plan.InitialBinaries = map[int]string{}
	for index := range plan.Validators {
		plan.InitialBinaries[index] = plan.GetBinary(latestRelease)
	}
	return plan
}

// The network begins at version 5, so the runner proposes the regions after the activation.
func TestRunRecordsRegionsAndChangesTheIntervalInBothDirections(t *testing.T) {
	t.Parallel()
	plan := newScenarioBeforeActivation(4,
		scenario.Event{AtMs: 5000, Action: scenario.SetBlockInterval, BlockIntervalMs: 1000},
		scenario.Event{AtMs: 10_000, Action: scenario.SetBlockInterval, BlockIntervalMs: 100})
	plan.Regions = []string{"east", "west"}
	result := runScenario(t, plan, writeTrace(t, newWorkload(4, 18_000, 100)))

	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: uint64(len(result.history))}, result.Outcomes)
	require.Len(t, result.Enactments, 3)
	changes := slices.DeleteFunc(result.Enactments, func(enactment devnet.Enactment) bool { return enactment.BlockIntervalMs == 0 })
	computeMedianGapMs := func(firstHeight, lastHeight uint64) int64 {
		var gapsMs []int64
		for index, block := range result.Blocks[1:] {
			if block.Height > firstHeight && block.Height <= lastHeight {
				gapsMs = append(gapsMs, block.AtMs-result.Blocks[index].AtMs)
			}
		}
		require.NotEmpty(t, gapsMs)
		return slices.Sorted(slices.Values(gapsMs))[len(gapsMs)/2]
	}
	slowGapMs := computeMedianGapMs(changes[0].Height+1, changes[1].Height)
	require.Greater(t, slowGapMs, int64(700))
	require.Less(t, computeMedianGapMs(changes[1].Height+1, changes[1].Height+20), slowGapMs)
}

func TestGovernanceMovesTheProposersToAnotherRegion(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, latestRelease)
	plan.Regions = []string{"east", "west"}
	network, ledger := startNetwork(t, plan)
	runGovernance := func(validatorIndex int, arguments ...string) []byte {
		home := devnet.GetHomeDirectory(network.Directory, validatorIndex)
		command := newCommand(t, slices.Concat([]string{"governance"}, arguments, []string{"--json", "--genesis", config.GenesisPath(home), "--node", network.ListEndpoints()[0]})...)
		command.Stdout = nil
		output, err := command.Output()
		require.NoError(t, err)
		return output
	}
	getKeyPath := func(validatorIndex int) string {
		return config.KeyPath(devnet.GetHomeDirectory(network.Directory, validatorIndex))
	}
	// A node that the machine delays loses its turn to a lower rank, so this requires only a majority.
	requireProposers := func(firstHeight uint64, expected ...uint16) {
		const blockCount = 7
		expectedCount := 0
		for block, err := range ledger.StreamBlocks(t.Context(), client.BlockRange{From: firstHeight, To: firstHeight + blockCount - 1, HeadersOnly: true}) {
			require.NoError(t, err)
			if slices.Contains(expected, block.Header.ProposerIndex) {
				expectedCount++
			}
		}
		require.GreaterOrEqual(t, expectedCount, blockCount-2)
	}

	var result struct {
		ProposalID protocol.Hash `json:"proposal_id"`
		Height     uint64        `json:"height"`
		Status     string        `json:"status"`
	}
	require.NoError(t, json.Unmarshal(runGovernance(0, "propose", "--key", getKeyPath(0),
		"--set-region", "operator-0=North", "--set-region", "operator-3=north", "--prefer-regions", "north, west"), &result))
	for index := 1; index <= 2; index++ {
		require.NoError(t, json.Unmarshal(runGovernance(index, "approve", "--key", getKeyPath(index), result.ProposalID.String()), &result))
	}
	require.Equal(t, "enacted", result.Status)
	requireProposers(result.Height+2, 0, 3)

	var state struct {
		Regions protocol.Regions `json:"regions"`
	}
	require.NoError(t, json.Unmarshal(runGovernance(0, "state"), &state))
	require.Equal(t, protocol.Regions{Names: []string{"north", "west", "east", "north"}, Preferred: []string{"north", "west"}}, state.Regions)
}
