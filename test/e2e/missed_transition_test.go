package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const prunedSeedIndex, secondLaggingIndex, archiveIndex = 1, 2, 3

func getGenesisValidatorKey(index int) protocol.PublicKey {
	return devnet.DeriveValidatorKey(0, index).PublicKey()
}

// startLaggingPair starts two validators that have missed changes of the set.
// They reach only each other, and a quarter of the genesis power that has pruned their next block.
// That node admits the removed ones as followers.
func startLaggingPair(t *testing.T, finalActions ...protocol.Action) *agedNetwork {
	t.Helper()
	network := createNetworkWithFinalActions(t, testAccounts, generatedBlockCount, 100<<10, finalActions)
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
		for _, action := range finalActions {
			if removal, isRemoval := action.(protocol.RemoveValidator); isRemoval {
				settings.Peer.Nodes = append(settings.Peer.Nodes, config.PeerNode{PublicKey: removal.PublicKey})
			}
		}
	})
	network.applyAction(scenario.Start, returning, secondLaggingIndex)
	return network
}

func TestValidatorsThatWereRemovedTogetherLoadASnapshot(t *testing.T) {
	t.Parallel()
	network := startLaggingPair(t, protocol.RemoveValidator{PublicKey: getGenesisValidatorKey(returning)},
		protocol.RemoveValidator{PublicKey: getGenesisValidatorKey(secondLaggingIndex)})
	network.waitForHeight(generatedBlockCount, returning, secondLaggingIndex)
}

func TestValidatorsThatMissedATransitionTogetherLoadASnapshotWhileBlocksCommit(t *testing.T) {
	t.Parallel()
	network := startLaggingPair(t, protocol.SetPower{PublicKey: getGenesisValidatorKey(prunedSeedIndex), Power: 100})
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
