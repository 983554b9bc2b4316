package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	node, directory, owner, other := founders[0], t.TempDir(), loadgen.DeriveKey(0), loadgen.DeriveKey(1)
	if owner.PublicKey().Address().String() > other.PublicKey().Address().String() {
		owner, other = other, owner
	}
	runCommand := func(expectedCode int, format string, arguments ...any) (stderr string) {
		t.Helper()
		_, stderr = node.captureStreams(expectedCode, strings.Fields(strings.ReplaceAll(fmt.Sprintf(format, arguments...), "$DIRECTORY", directory))...)
		return stderr
	}
	require.NoError(t, keyfile.Create(filepath.Join(directory, "owner"), owner))
	require.NoError(t, keyfile.Create(filepath.Join(directory, "other"), other))
	runCommand(0, "token create bank --account %s --output $DIRECTORY/token", owner.PublicKey().Address())
	formatLeg := func(payer *protocol.PrivateKey) string {
		return fmt.Sprintf("%s,%s,X0,1", payer.PublicKey().Address(), protocol.Address{1})
	}
	// In both files, the ledger checks only a key of owner.
	legsPaths := map[string]string{
		"id":    writeLines(t, "from,to,asset,amount", formatLeg(other), formatLeg(owner)),
		"plain": writeLines(t, "from,to,asset,amount", formatLeg(owner), formatLeg(other)),
	}
	const limitedFlags = "--token-file $DIRECTORY/token --trust-node-state"
	const expectedRemedy = "use a token that covers that account"
	plainKey := protocol.IdempotencyKey{Series: protocol.Series{1}, Index: 1}
	for name, keyFlag := range map[string]string{"id": "--payment-id swap", "plain": "--idempotency-key " + plainKey.String()} {
		runCommand(0, "transaction create settlement --file %s %s --signer %s --signer %s --output $DIRECTORY/%s",
			legsPaths[name], keyFlag, owner.PublicKey(), other.PublicKey(), name)
		for _, signer := range []string{"owner", "other"} {
			runCommand(0, "transaction sign $DIRECTORY/%s --key $DIRECTORY/%s", name, signer)
		}
		require.Contains(t, runCommand(exitCodeNoAnswer, "transaction submit $DIRECTORY/%s %s", name, limitedFlags), expectedRemedy)
	}
	const cancel = "cancel --transaction $DIRECTORY/id --key $DIRECTORY/owner --asset X0 "
	require.Contains(t, runCommand(exitCodeNoAnswer, cancel+limitedFlags), expectedRemedy)
	runCommand(0, cancel)
}
