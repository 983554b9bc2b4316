package e2e

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// commandStep is a shell script with its exit code and a pattern of its output.
type commandStep struct {
	expectedCode           int
	expectedOutput, script string
}

// runHoldSteps runs steps with new accounts PAYER, which has 100 EUR, PAYEE and OTHER, and their key files.
func (p *payer) runHoldSteps(name string, steps []commandStep) {
	p.t.Run(name, func(t *testing.T) {
		t.Parallel()
		own, directory := *p, t.TempDir()
		own.t = t
		prefix := fmt.Sprintf("cd %s; LOCK=%x PREIMAGE=%x\n", directory, sha256.Sum256([]byte("secret")), "secret")
		for _, role := range []string{"PAYER", "PAYEE", "OTHER"} {
			key := protocol.GenerateKey()
			require.NoError(t, keyfile.Create(filepath.Join(directory, role), key))
			prefix += fmt.Sprintf("%s=%s %[1]s_KEY=%[3]s\n", role, key.PublicKey().Address(), protocol.ChecksummedKey(key.PublicKey()))
		}
		prefix += fmt.Sprintf(`TREASURY=%s RESERVE="nerova hold reserve --key PAYER --to $PAYEE --asset EUR" HOLD="--payer $PAYER --payment-id"`+"\n", p.getPath("treasury.key"))
		own.requireExitCode(0, prefix+"nerova transfer --key $TREASURY --to $PAYER --asset EUR --amount 100")
		for _, step := range steps {
			require.Regexp(t, step.expectedOutput, own.requireExitCode(step.expectedCode, prefix+step.script), step.script)
		}
	})
}

func TestHoldCommands(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, extractShellBlocks(t, "payments.md#Name")+extractShellBlocks(t, "holds.md")+`nerova balance "$BANK" --asset EUR`)
	require.Regexp(t, `(?s)plus 100\.00 held.*Settled: +80\.00 EUR.*Status: +rejected.*EUR +50\.00 `, output)

	p.runHoldSteps("bad input moves nothing", []commandStep{
		{2, "expected a duration from 1s to 30d", "$RESERVE --amount 1 --payment-id a --expires 31d"},
		{2, "expected a duration from 1s to 30d", "$RESERVE --amount 1 --payment-id a --expires 900ms"},
		{2, "--hash-lock", "$RESERVE --amount 1 --payment-id a --expires 1h --hash-lock ''"},
		{2, "cannot be the payee or the resolver", "$RESERVE --amount 1 --payment-id a --expires 1h --resolver $PAYER"},
		{4, "insufficient_funds", "$RESERVE --amount 100.01 --payment-id a --expires 1h"},
		{5, "never held", "nerova transfer --key OTHER --to $PAYEE --asset EUR --amount 1 --payment-id a"},
		{5, "never held", "nerova hold reserve --key OTHER --to $PAYEE --asset EUR --amount 1 --payment-id a --expires 1h"},
		{1, "no such hold", "nerova hold settle --key PAYEE $HOLD a"},
		{0, "reserved", "$RESERVE --amount 10 --payment-id a --expires 30d --hash-lock $LOCK"},
		{0, "hold_reserved", "$RESERVE --amount 10 --payment-id a --expires 30d --hash-lock $LOCK"},
		{7, "conflict", "$RESERVE --amount 10 --payment-id a --expires 29d --hash-lock $LOCK"},
		{7, "conflict", "nerova transfer --key PAYER --to $PAYEE --asset EUR --amount 10 --payment-id a"},
		{4, "its payer cannot cancel, and which is reserved", "nerova cancel --key PAYER --from $PAYER --payment-id a"},
		{2, "only its payee", "nerova hold reject --key PAYER $HOLD a"},
		{2, "does not match the hash lock", "nerova hold settle --key PAYEE $HOLD a"},
		{2, "does not match the hash lock", "nerova hold settle --key PAYEE $HOLD a --preimage 00"},
		{2, "exceeds the hold", "nerova hold settle --key PAYEE $HOLD a --preimage $PREIMAGE --amount 10.01"},
		{2, "takes less than the whole", "nerova hold settle --key PAYER $HOLD a --preimage $PREIMAGE --amount 0.01"},
		{1, "is reserved, expected a settled one", "nerova return --key PAYEE $HOLD r --original-id a --amount 1"},
		{0, `"amount": "90.00",(?s:.*)"held": "10.00"`, "nerova balance $PAYER --asset EUR --json"},
		{0, "Status: +reserved", "nerova payment status $HOLD a"},
	})
	p.runHoldSteps("a hold ends once", []commandStep{
		{0, "reserved", "$RESERVE --amount 10 --payment-id a --expires 1h --hash-lock $LOCK --receipt receipts && nerova receipt verify receipts | grep 'hash lock'"},
		{0, "settled", "nerova hold settle --key OTHER $HOLD A --preimage $PREIMAGE"},
		{0, "settled", "nerova hold settle --key OTHER $HOLD a --preimage $PREIMAGE"},
		{0, `"status": "settled"(?s:.*)"preimage": "736563726574"`, "nerova hold status $HOLD a --json"},
		{4, "it is settled with 1000 units", "nerova hold settle --key PAYEE $HOLD a --preimage $PREIMAGE --amount 9"},
		{4, "it is settled", "nerova hold reject --key PAYEE $HOLD a"},
		{0, "reserved", "$RESERVE --amount 20 --payment-id b --expires 1h --resolver $OTHER"},
		{2, "only its resolver", "nerova hold settle --key PAYEE $HOLD b"},
		{0, "rejected", "nerova hold reject --key OTHER $HOLD b --reason AC04 && nerova hold reject --key PAYEE $HOLD b"},
		{4, `rejected with the reason "AC04"`, "nerova hold settle --key OTHER $HOLD b"},
		{7, "belongs to a hold", "nerova transfer --key PAYER --to $PAYEE --asset EUR --amount 20 --payment-id b"},
		{4, "or a hold has used the ID(?s:.*)which is rejected", "nerova cancel --key PAYER --from $PAYER --payment-id b"},
		{4, "rejected", "$RESERVE --amount 20 --payment-id b --expires 1h --resolver $OTHER"},
		{0, "", "$RESERVE --amount 30 --payment-id c --expires " + shortHoldDuration.String() + "; until nerova hold status $HOLD c --json | grep '\"is_released\": true'; do sleep 0.2; done"},
		{4, "it is expired", "nerova hold settle --key PAYEE $HOLD c"},
		{0, "reserved", "$RESERVE --amount 5 --payment-id d --expires 1h"},
		{0, `(?s)reserve +succeeded +hold of 10\.00 EUR.*settle +succeeded +-10\.00 EUR.*expire +succeeded +end of hold of 30\.00 EUR`, "nerova statement $PAYER"},
		{0, `(?s)settle +succeeded +\+10\.00 EUR.*expire +succeeded`, "nerova statement $PAYEE"},
		{0, `(?s)Debits: +10\.00.*Closing balance: +90\.00`, "nerova reconcile $PAYER --asset EUR --proof-directory proofs"},
		{0, `(?s)Debits: +10\.00.*Closing balance: +90\.00`, "nerova reconcile $PAYER --asset EUR --proof-directory proofs --use-index"},
		{0, `^"kind":"transfer"\s+"kind":"settle"\s+$`, `nerova credits $PAYER $PAYEE --to-height $(nerova balance $PAYER | awk '/^EUR/ {print $3}') | grep -o '"kind":"[a-z]*"'`},
		{0, `^reserve settle reserve reject reserve expire reserve\s+$`,
			`nerova hold follow $PAYEE --to-height $(nerova balance $PAYER | awk '/^EUR/ {print $3}') | grep -o '"kind":"[a-z]*' | cut -c 9- | xargs`},
	})
	p.runHoldSteps("returns", []commandStep{
		{0, "succeeded", "nerova transfer --key PAYER --to $PAYEE --asset EUR --amount 10 --payment-id Inv-1 --reference May"},
		{1, "only the payee", "nerova return --key OTHER $HOLD r1 --original-id inv-1 --amount 1"},
		{1, "no record of a payment", "nerova return --key PAYEE $HOLD r1 --original-id inv-2 --amount 1"},
		{2, "exceeds the original", "nerova return --key PAYEE $HOLD r1 --original-id inv-1 --amount 10.01"},
		{0, "succeeded", "nerova return --key PAYEE $HOLD r1 --original-id inv-1 --amount 6"},
		{0, "paid by an earlier transaction", "nerova return --key PAYEE $HOLD r1 --original-id inv-1 --amount 6"},
		{7, "conflict", "nerova return --key PAYEE $HOLD r1 --original-id inv-1 --amount 1"},
		{4, "return_exceeded", "nerova return --key PAYEE $HOLD r2 --original-id inv-1 --amount 4.01"},
		{4, "unknown_original", "nerova return --key PAYEE $HOLD r2 --original-id Inv-1 --amount 4 --asset EUR --original-amount 10"},
		{0, "succeeded", "nerova return --key PAYEE $HOLD r2 --original-id Inv-1 --amount 4 --asset EUR --original-amount 10 --original-reference May"},
		{0, "paid by an earlier transaction", "nerova transfer --key PAYER --to $PAYEE --asset EUR --amount 10 --payment-id Inv-1 --reference May"},
		{0, `EUR +100\.00 `, "nerova balance $PAYER"},
	})
	p.runHoldSteps("offline signing", []commandStep{
		{0, `Hold: +10\.00 EUR`, "nerova transaction create reserve --signer $PAYER_KEY --to $PAYEE --asset EUR --amount 10 --payment-id a --duration 1m --expires 1m --output reserve"},
		{0, "Status: +reserved", "nerova transaction sign reserve --key PAYER && nerova transaction submit reserve"},
		{0, `Amount: +7\.00 EUR`, "nerova transaction create settle --signer $PAYEE_KEY $HOLD a --amount 7 --expires 1m --output settle"},
		{0, "Operation: +reject", "nerova transaction create reject --signer $PAYEE_KEY $HOLD a --expires 1m --output reject"},
		{2, "ends a hold", "nerova cancel --key PAYEE --transaction settle"},
		{0, "Status: +settled", "nerova transaction sign settle --key PAYEE && nerova transaction submit settle"},
		{4, "it is settled", "nerova transaction sign reject --key PAYEE && nerova transaction submit reject"},
		{0, "succeeded", "nerova account set-signers --from $PAYEE --key PAYEE --signer $PAYEE_KEY --signer $OTHER_KEY --threshold 2"},
		{0, "Returns payment ID: +a", "nerova transaction create return --from $PAYEE --signer $PAYEE_KEY --signer $OTHER_KEY $HOLD r --original-id a --amount 2 --expires 1m --output return"},
		{0, "succeeded", "nerova transaction sign return --key PAYEE && nerova transaction sign return --key OTHER && nerova transaction submit return"},
		{0, `Returned: +2\.00 EUR`, "nerova hold status $HOLD a"},
	})
}

func TestLimitedTokenServesOnlyThePartiesOfAHold(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	node, directory := founders[0], t.TempDir()
	node.restartWithStatements(latestRelease, "voting")
	getPath := func(name string, accountIndex uint64) string {
		return filepath.Join(directory, fmt.Sprint(name, accountIndex))
	}
	for accountIndex := range uint64(3) {
		require.NoError(t, keyfile.Create(getPath("key", accountIndex), loadgen.DeriveKey(accountIndex)))
		node.runCommand(0, "token", "create", fmt.Sprint("bank", accountIndex), "--account", deriveAddress(accountIndex).String(), "--output", getPath("token", accountIndex))
	}
	runLimited := func(expectedCode int, accountIndex uint64, arguments ...string) string {
		t.Helper()
		return node.runCommand(expectedCode, append(arguments, "--token-file", getPath("token", accountIndex), "--trust-node-state")...)
	}
	payer, payee := deriveAddress(0).String(), deriveAddress(1).String()
	runLimited(0, 0, "hold", "reserve", "--key", getPath("key", 0), "--to", payee, "--asset", "X0", "--amount", "10", "--payment-id", "a", "--expires", "1h")
	runLimited(0, 0, "transfer", "--key", getPath("key", 0), "--to", payee, "--asset", "X0", "--amount", "3", "--payment-id", "b")
	require.Contains(t, runLimited(0, 0, "balance", payer), "plus 10 held")
	require.Empty(t, runLimited(1, 2, "hold", "status", "--payer", payer, "--payment-id", "a"))
	require.Contains(t, runLimited(0, 1, "hold", "settle", "--key", getPath("key", 1), "--payer", payer, "--payment-id", "a"), "settled")
	for _, id := range []string{"a", "b"} {
		require.Contains(t, runLimited(0, 1, "return", "--key", getPath("key", 1), "--payer", payer, "--original-id", id, "--payment-id", "r"+id, "--amount", "2"), "succeeded")
	}
}

func TestSwapExamplePaysOnBothNetworks(t *testing.T) {
	t.Parallel()
	first, second := startPayer(t, latestRelease), startPayer(t, latestRelease)
	scriptPath, err := filepath.Abs("../../examples/swap/swap.sh")
	require.NoError(t, err)
	require.NoError(t, keyfile.Create(first.getPath("bob.key"), loadgen.DeriveKey(1)))
	first.requireExitCode(0, fmt.Sprintf("%s %s %s treasury.key bob.key EUR 10.00 USD 12.00", scriptPath, first.home, second.home))
	require.Equal(t, "1001000", first.getUnits(deriveAddress(1), 0))
	require.Equal(t, "1001200", second.getUnits(deriveAddress(0), 1))
}
