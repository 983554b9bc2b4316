package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// The manual for integrators reads statements from validator 0 of `devnet up`.
func TestUpServesStatementsAtTheFirstValidator(t *testing.T) {
	t.Parallel()
	directory := prepareDirectory(t)
	up := startDevnetUp(t, directory, "--validators", "1", "--block-interval-ms", "250")
	up.requireTransfer(t)

	payer := loadgen.DeriveKey(0).PublicKey().Address().String()
	output, err := captureCommand(t, "statement", "--home", devnet.GetHomeDirectory(directory, 0), payer)
	require.NoError(t, err, output)
	require.Regexp(t, `transfer +succeeded +-1\.00 EUR`, output)

	// The validator must have exited before its directory is removed.
	require.NoError(t, up.command.Process.Signal(os.Interrupt))
	require.NoError(t, up.command.Wait())
}
