package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// Two validators have missed changes of the set. They reach only each other, and a quarter of the power that has pruned their next block.
func TestValidatorsThatMissedATransitionTogetherLoadASnapshot(t *testing.T) {
	t.Parallel()
	const seedIndex, laggingIndex = 1, 2
	network := createAgedNetwork(t, testAccounts)
	for _, directory := range []string{config.StateDirectory(network.getHome(laggingIndex)), config.BlocksDirectory(network.getHome(laggingIndex))} {
		require.NoError(t, os.RemoveAll(directory))
	}
	network.editConfig(seedIndex, func(settings *config.Config) { settings.History.RetainedBlocks = 10 })
	network.applyAction(scenario.Start, seedIndex)
	var err error
	network.client, err = network.NewClient()
	require.NoError(t, err)
	network.waitForStorage(func(storage *nerovav1.Storage) bool { return storage.GetEarliestHeight() > 1 }, seedIndex)

	network.applyAction(scenario.Start, returning, laggingIndex)
	network.waitForHeight(generatedBlockCount, returning, laggingIndex)
}
