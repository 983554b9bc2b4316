package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// foundKeyedConsortium returns a validator of the latest release. The other stays on release 5, and so does the protocol version.
func foundKeyedConsortium(t *testing.T) *member {
	_, founders := foundConsortium(t, 2, 5)
	founders[0].restartWithStatements(latestRelease, "voting")
	return founders[0]
}

func TestUnreadableKeyOfAnotherPayerLeavesTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	node, directory, owner, other := foundKeyedConsortium(t), t.TempDir(), loadgen.DeriveKey(0), loadgen.DeriveKey(1)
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

	runCommand(0, "token create both --account %s,%s --output $DIRECTORY/both", owner.PublicKey().Address(), other.PublicKey().Address())
	// prepareCancel returns the command that cancels a new settlement file with a token for both payers.
	prepareCancel := func(id, expiry string, signers ...string) string {
		runCommand(0, "transaction create settlement --file %s --payment-id %s --expires %s --signer %s --signer %s --output $DIRECTORY/%[2]s",
			legsPaths["id"], id, expiry, owner.PublicKey(), other.PublicKey())
		for _, signer := range signers {
			runCommand(0, "transaction sign $DIRECTORY/%s --key $DIRECTORY/%s", id, signer)
		}
		return "cancel --transaction $DIRECTORY/" + id + " --key $DIRECTORY/owner --asset X0 --token-file $DIRECTORY/both"
	}
	const validity = 20 * time.Second
	cancelExpired := prepareCancel("expired", validity.String(), "owner", "other")
	expiresAt := time.Now().Add(validity + 6*time.Second) // A current node may serve a block that is 5 s old.
	// No receipt proves the status of the other payer's key.
	for _, command := range []string{prepareCancel("unsigned", "5m", "owner"), prepareCancel("future", "24h", "owner", "other")} {
		require.Contains(t, runCommand(exitCodeNoAnswer, "%s", command), "--trust-node-state")
		runCommand(0, "%s --trust-node-state", command)
	}
	time.Sleep(time.Until(expiresAt))
	require.Regexp(t, "release 4 may pay this ID.*: expired: ", runCommand(0, "%s --trust-node-state", cancelExpired))
}
