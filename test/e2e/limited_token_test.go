package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func TestLimitedTokenServesOnlyItsAccountsAlsoAfterARollback(t *testing.T) {
	t.Parallel()
	// The second validator stays on release 4, so that the first can roll back.
	_, founders := foundConsortium(t, 2, 4)
	node, key, directory := founders[0], loadgen.DeriveKey(1), t.TempDir()
	node.restartWithStatements(latestRelease, "voting")
	tokenPath, keyPath := filepath.Join(directory, "token"), filepath.Join(directory, "key")
	require.NoError(t, keyfile.Create(keyPath, key))
	own, other := key.PublicKey().Address().String(), protocol.Address{1}.String()
	node.runCommand(2, "token", "create", "bank", "--account", "")
	node.runCommand(0, "token", "create", "bank", "--account", own, "--output", tokenPath)
	require.Contains(t, node.runCommand(0, "token", "list"), own)

	variables := map[string]string{
		"OWN": own, "OTHER": other, "KEY": keyPath, "DIRECTORY": directory, "SIGNER": protocol.ChecksummedKey(key.PublicKey()).String(),
		"THIRD": protocol.Address{2}.String(), "FILE": writeLines(t, "payment_id,to,asset,amount", "rent,"+other+",X0,5"),
	}
	runLimited := func(expectedCode int, command string) string {
		t.Helper()
		return node.runCommand(expectedCode, append(strings.Fields(os.Expand(command, func(name string) string { return variables[name] })), "--token-file", tokenPath)...)
	}
	var opening struct {
		Amount string `json:"amount"`
		TimeMs int64  `json:"time_ms"`
	}
	require.NoError(t, json.Unmarshal([]byte(runLimited(0, "reconcile $OWN --asset X0 --proof-directory $DIRECTORY --save-only --trust-node-state --json")), &opening))
	require.Equal(t, "1000000", opening.Amount)
	variables["SINCE"] = time.UnixMilli(opening.TimeMs + 1).Format(time.RFC3339Nano)
	for _, step := range []struct {
		expectedCode            int
		expectedOutput, command string
	}{
		{1, "^$", "balance $OWN"},
		{0, "succeeded", "transfer --key $KEY --to $OTHER --amount 1 --asset X0 --min-height 1 --receipt $DIRECTORY/receipts"},
		{0, "succeeded", "transfer --key $KEY --to $OTHER --amount 2 --asset X0 --payment-id fee --trust-node-state"},
		{0, "paid by an earlier transaction", "transfer --key $KEY --to $OTHER --amount 2 --asset X0 --payment-id fee --trust-node-state"},
		{7, "conflict", "transfer --key $KEY --to $OTHER --amount 3 --asset X0 --payment-id fee --trust-node-state"},
		{0, "(?i)paid", "transfer --key $KEY --file $FILE --trust-node-state"},
		{0, "succeeded", "account set-signers --from $OWN --key $KEY --signer $SIGNER --threshold 1 --trust-node-state"},
		{0, "-5 X0", "statement $OWN"},
		{0, `"next":"3:0"`, "credits $OWN --use-index --to-height 2"},
		{0, "Debits: +8", "reconcile $OWN --asset X0 --proof-directory $DIRECTORY --since $SINCE --use-index --trust-node-state"},
		{0, "999992", "balance $OWN --trust-node-state"},
		{1, "^$", "balance $OTHER --trust-node-state"},
		{1, "^$", "statement $OTHER"},
		{1, "^$", "credits $OWN --to-height 2"},
		{0, "Not signed", "transaction create transfer --signer $SIGNER --to $THIRD --amount 1 --asset X0 --payment-id draft --output $DIRECTORY/draft --trust-node-state"},
		{0, "Not signed", "transaction create transfer --signer $SIGNER --to $THIRD --amount 1 --asset X0 --payment-id draft --output $DIRECTORY/copy --trust-node-state"},
	} {
		require.Regexp(t, step.expectedOutput, runLimited(step.expectedCode, step.command), step.command)
	}

	for _, name := range []string{"draft", "copy"} {
		node.runCommand(0, "transaction", "sign", filepath.Join(directory, name), "--key", keyPath)
	}
	for range 2 {
		require.Contains(t, runLimited(0, "transaction submit $DIRECTORY/draft"), "succeeded")
	}
	runLimited(exitCodeNoAnswer, "transaction submit $DIRECTORY/copy")
	require.Regexp(t, `(?s)paid by an earlier transaction.*key_consumed`, runLimited(6, "transaction submit $DIRECTORY/copy --trust-node-state"))
	oldKey := payment.DeriveRelease4Key("draft", protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}, "")
	require.Contains(t, node.runCommand(0, "idempotency-key", "status", own, oldKey.String()), "canceled")

	// The first restart writes the entries to a table with layouts, which release 4 then reads.
	for _, release := range []int{latestRelease, 4} {
		node.restartWithStatements(release, "voting")
		require.Equal(t, 3, strings.Count(node.readStatement(release, 0, protocol.Address{1}), " X0"))
	}
	for _, command := range []string{"balance $OTHER", "statement $OWN"} {
		require.Empty(t, runLimited(1, command))
	}
}
