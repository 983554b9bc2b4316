package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestStateOnlyBackupOnOneValidatorResumesTheChain(t *testing.T) {
	t.Parallel()
	n, backup := createAgedNetwork(t, testAccounts), t.TempDir()
	n.startWithoutLoad()
	n.applyAction(scenario.Kill, 1, 2, 3)
	holder := 1
	for _, index := range []int{2, 3} {
		if readStoredHeight(t, n.getHome(index)) > readStoredHeight(t, n.getHome(holder)) {
			holder = index
		}
	}
	height := readStoredHeight(t, n.getHome(holder))
	n.applyAction(scenario.Start, holder)
	n.waitForHeight(height, holder)
	n.runCommand(holder, "backup", "--state-only", backup)
	require.Greater(t, verifyBackup(t, backup).EarliestHeight, uint64(1))
	n.applyAction(scenario.Kill, holder)
	for _, index := range []int{1, 2, 3} {
		require.NoError(t, vfs.RemoveContents(vfs.OS, config.BlocksDirectory(n.getHome(index))))
		require.NoError(t, vfs.RemoveContents(vfs.OS, config.StateDirectory(n.getHome(index))))
	}
	// The others first confirm each other's height, so that the holder is a minority of their peers.
	others := []int{(holder + 1) % 4, (holder + 2) % 4, (holder + 3) % 4}
	n.applyAction(scenario.Start, others...)
	n.waitForReason("that no connected validator stores", others...)

	n.runCommand(holder, "restore", backup)
	n.applyAction(scenario.Start, holder)
	n.waitForHeight(height+3, 1, 2, 3)
}

// startValidatorsAheadOfAnOldBackup starts validators 1 and 2, which prune the next block of the returning one.
// They serve it from unarchived/, unless usesArchiveDirectory.
func startValidatorsAheadOfAnOldBackup(t *testing.T, usesArchiveDirectory bool) *agedNetwork {
	t.Helper()
	network := createAgedNetwork(t, testAccounts)
	copyFirstBlockFile(t, network, &member{home: network.getHome(returning)})
	returningHeight := openBlockLog(t, network.getHome(returning)).Height()
	for _, index := range []int{1, 2} {
		network.editConfig(index, func(settings *config.Config) {
			if settings.History.RetainedBlocks = 10; usesArchiveDirectory {
				settings.History.ArchiveDirectory = filepath.Join(network.getHome(index), "pruned")
			}
		})
	}
	network.applyAction(scenario.Kill, 3)
	require.NoError(t, network.Start())
	var err error
	network.client, err = network.NewClient()
	require.NoError(t, err)
	network.waitForStorage(func(storage *nerovav1.Storage) bool { return storage.GetEarliestHeight() > returningHeight+1 }, 1, 2)
	return network
}

func TestNeededValidatorReplaysTheUnarchivedBlocksOfItsPeers(t *testing.T) {
	t.Parallel()
	network := startValidatorsAheadOfAnOldBackup(t, false)
	network.applyAction(scenario.Start, returning)
	network.waitForHeight(generatedBlockCount+3, returning)
}

func TestNeededValidatorWaitsForAStoppedHolderOfItsBlocks(t *testing.T) {
	t.Parallel()
	// It exceeds the 30 s in which a node that does not wait has loaded a snapshot.
	const holderDowntime = 45 * time.Second
	network := startValidatorsAheadOfAnOldBackup(t, true)
	network.applyAction(scenario.Start, returning)
	network.waitForMode(nodeinfo.ModeCatchingUp, returning)
	time.Sleep(holderDowntime)

	network.applyAction(scenario.Kill, 2)
	network.applyAction(scenario.Start, 3)
	network.waitForHeight(generatedBlockCount+3, returning)
}

func TestRestoredValidatorWaitsForAStoppedHolderOfItsBlocks(t *testing.T) {
	t.Parallel()
	const lastVoteHeight, message = 100, "the validator has not waited for the holder"
	network := startValidatorsAheadOfAnOldBackup(t, true)
	opened := openSigner(t, network.getHome(returning))
	_, err := opened.Execute(signer.Request{Ballots: []protocol.Ballot{{Version: 1, Height: lastVoteHeight, Type: protocol.VotePrevote, BlockHash: protocol.Hash{1}}}})
	require.NoError(t, errors.Join(err, opened.Close()))
	network.applyAction(scenario.Start, returning)
	knownissue.ExpectFailure(t, message, func(check require.TestingT) {
		require.Never(check, func() bool {
			return len(network.findLogEntries(returning, "loading a snapshot")) > 0
		}, waitTimeout, pollInterval, message)
	})
}

func TestOldBackupCatchesUpFromValidatorsWithDamagedStates(t *testing.T) {
	t.Parallel()
	const catchUpTimeout, message = 25 * time.Second, "the only intact state has not caught up"
	network := startValidatorsAheadOfAnOldBackup(t, false)
	network.applyAction(scenario.Kill, 1, 2)
	for _, index := range []int{1, 2} {
		require.NoError(t, os.WriteFile(filepath.Join(config.StateDirectory(network.getHome(index)), "manifest"), []byte("damaged"), 0o600))
	}
	network.applyAction(scenario.Start, returning, 1, 2)
	network.waitForStatus(returning, func(status *nerovav1.GetStatusResponse) bool { return countConnectedPeers(status) == 2 })
	knownissue.ExpectFailure(t, message, func(check require.TestingT) {
		require.Eventually(check, func() bool {
			status, err := network.client.GetStatus(t.Context(), returning)
			return err == nil && status.GetHeight() >= generatedBlockCount
		}, catchUpTimeout, pollInterval, message)
	})
}
