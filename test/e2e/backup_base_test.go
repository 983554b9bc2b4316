package e2e

import (
	"testing"

	"nerova.example/ledger/internal/config"
)

func TestBackupLinksNoDamagedBlockFileOfItsBase(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	n.startWithoutLoad()
	base, incremental := t.TempDir(), t.TempDir()
	n.runCommand(1, "backup", base)
	flipBit(t, listBlockFiles(t, config.BlocksDirectory(base))[0])
	n.runCommand(1, "backup", "--base", base, incremental)
	verifyBackup(t, incremental)
}
