package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestRepeatedMintIsPaidUnderALimitedToken(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	founders[0].restartWithStatements(latestRelease, "voting")
	for _, node := range []*member{foundKeyedConsortium(t), founders[0]} {
		requireRepeatedMintIsPaid(t, node)
	}
}

func requireRepeatedMintIsPaid(t *testing.T, node *member) {
	key, directory := loadgen.DeriveKey(0), t.TempDir()
	tokenPath, keyPath := filepath.Join(directory, "token"), filepath.Join(directory, "key")
	require.NoError(t, keyfile.Create(keyPath, key))
	listed, unlisted := protocol.Address{1}.String(), protocol.Address{2}.String()
	node.runCommand(0, "token", "create", "issuer", "--account", listed, "--account", key.PublicKey().Address().String(), "--output", tokenPath)
	repeatMint := func(id, recipient string) string {
		arguments := []string{"mint", "--key", keyPath, "--asset", "X0", "--amount", "1", "--payment-id", id, "--to", recipient, "--trust-node-state", "--token-file", tokenPath}
		node.runCommand(0, arguments...)
		output, _ := exec.CommandContext(t.Context(), getReleasePath(latestRelease), append(arguments, "--home", node.home)...).CombinedOutput() // The output has the status.
		return string(output)
	}
	const expected = "paid by an earlier transaction"
	require.Contains(t, repeatMint("first", listed), expected)
	require.Contains(t, repeatMint("second", unlisted), expected)
}
