package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestRestoreOnAnEmptyDiskRefusesAShortAbandonedChain(t *testing.T) {
	plan := restorePlan{home: createForkedArchive(t, 0, false), backupDirectory: createForkedArchive(t, 6, true)}
	err := plan.compareBackupWithCheckpoint()
	knownissue.ExpectFailure(t, "the abandoned chain is accepted", func(t require.TestingT) {
		require.Error(t, err, "the abandoned chain is accepted")
	})
}
