package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

const prunedSeedIndex, secondLaggingIndex, archiveIndex = 1, 2, 3

// startLaggingPair starts two validators that have missed changes of the set.
// They reach only each other, and a quarter of the genesis power that has pruned their next block.
// That node admits the removed ones as followers.
func startLaggingPair(t *testing.T, removedIndexes ...int) *agedNetwork {
	t.Helper()
	network := createNetworkWithRemovals(t, testAccounts, generatedBlockCount, 100<<10, removedIndexes)
	home := network.getHome(secondLaggingIndex)
	for _, directory := range []string{config.StateDirectory(home), config.BlocksDirectory(home)} {
		require.NoError(t, os.RemoveAll(directory))
	}
	network.editConfig(prunedSeedIndex, func(settings *config.Config) { settings.History.RetainedBlocks = 10 })
	network.applyAction(scenario.Kill, secondLaggingIndex, archiveIndex)
	require.NoError(t, network.Start())
	var err error
	network.client, err = network.NewClient()
	require.NoError(t, err)
	network.waitForStorage(func(storage *nerovav1.Storage) bool { return storage.GetEarliestHeight() > 1 }, prunedSeedIndex)
	network.editConfig(prunedSeedIndex, func(settings *config.Config) {
		for _, index := range removedIndexes {
			settings.Peer.Nodes = append(settings.Peer.Nodes, config.PeerNode{PublicKey: network.Genesis.Validators[index].PublicKey})
		}
	})
	network.applyAction(scenario.Start, returning, secondLaggingIndex)
	return network
}

func TestValidatorsThatWereRemovedTogetherLoadASnapshot(t *testing.T) {
	t.Parallel()
	network := startLaggingPair(t, returning, secondLaggingIndex)
	network.waitForHeight(generatedBlockCount, returning, secondLaggingIndex)
}

func TestNeededValidatorsThatMissedATransitionTogetherCatchUp(t *testing.T) {
	t.Parallel()
	network := startLaggingPair(t)
	const message = "the validators have not caught up from the pruned node"
	knownissue.ExpectFailure(t, message, func(check require.TestingT) {
		for _, index := range []int{returning, secondLaggingIndex} {
			require.Eventually(check, func() bool {
				status, err := network.client.GetStatus(t.Context(), index)
				return err == nil && status.GetHeight() >= generatedBlockCount
			}, waitTimeout, pollInterval, message)
		}
	})

	// The generated certificates fence the second validator, so no block commits if a snapshot has fenced the first.
	network.applyAction(scenario.Start, archiveIndex)
	network.waitForHeight(generatedBlockCount+3, returning, secondLaggingIndex, archiveIndex)
}
