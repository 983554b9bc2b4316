package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// runWithRecipient runs a subtest whose shell has a new address as $TO, and the treasury's address as $TREASURY.
func (p *payer) runWithRecipient(name, expectedUnits string, run func(p *payer, runScript func(expectedCode int, script string) string)) {
	p.t.Run(name, func(t *testing.T) {
		own, recipient := *p, protocol.GenerateKey().PublicKey().Address()
		own.t = t
		run(&own, func(expectedCode int, script string) string {
			t.Helper()
			treasury := loadgen.DeriveKey(0).PublicKey()
			return own.requireExitCode(expectedCode, fmt.Sprintf("TO=%s TREASURY=%s TREASURY_KEY=%s\n%s", recipient, treasury.Address(), treasury, script))
		})
		require.Equal(t, expectedUnits, own.getUnits(recipient, 0))
	})
}

func (p *payer) listCommittedKinds(account protocol.Address) (kinds []string) {
	for block, err := range p.ledger.StreamBlocks(p.t.Context(), client.BlockRange{From: 1, To: p.ledger.GetVerifiedHeight()}) {
		require.NoError(p.t, err)
		for _, transaction := range block.Transactions {
			if decoded, err := payment.Decode(transaction.Body()); err == nil && decoded.Account == account {
				kinds = append(kinds, decoded.Kind)
			}
		}
	}
	return kinds
}

func TestCommandsPayWithRecords(t *testing.T) {
	t.Parallel()
	const exitCodeUsage, exitCodePaidEarlier, exitCodeConflict = 2, 6, 7
	const pay, status = "nerova transfer --key treasury.key --asset EUR --to $TO", "nerova payment status --payer $TREASURY --payment-id "
	const cancel = "nerova cancel --key treasury.key --from $TREASURY --payment-id "
	p := startPayer(t, latestRelease)
	type runFunc = func(int, string) string

	p.runWithRecipient("one transaction that the payee sees", "200", func(p *payer, run runFunc) {
		require.Regexp(p.t, "Payment ID: +007\n", run(0, pay+" --amount 1 --payment-id 007"))
		run(0, `printf 'payment_id,to,asset,amount\nrow-1,%s,EUR,1.00\n' $TO > one.csv; nerova transfer --key treasury.key --file one.csv`)
		p.getUnits(protocol.Address{1}, 0)
		require.Equal(p.t, []string{"transfer", "transfer"}, p.listCommittedKinds(loadgen.DeriveKey(0).PublicKey().Address()))
		require.Regexp(p.t, `(?s)"007".*"row-1"`, run(0, "nerova statement $TO"))
		require.NotContains(p.t, run(0, `nerova statement $TO --payment-id row-1 | grep '"'`), `"007"`)
		require.Contains(p.t, run(0, fmt.Sprint("nerova credits $TO --to-height ", p.ledger.GetVerifiedHeight())), `"payment_id":"007"`)
		require.Regexp(p.t, `,payment_id\n.*,'007\n.*,row-1\n$`, run(0, "nerova reconcile $TO --asset EUR --proof-directory proofs --csv day.csv; cat day.csv"))
		require.Contains(p.t, run(1, "sed s/row-1/008/ one.csv > number.csv; nerova transfer --key treasury.key --file number.csv"), "a spreadsheet would respell")
	})
	p.runWithRecipient("repetition", "100", func(p *payer, run runFunc) {
		require.Regexp(p.t, "Status: +open", run(0, status+"rent"))
		run(0, pay+" --amount 1 --payment-id rent --receipt rent.receipts")
		for _, name := range []string{"rent", "again"} {
			require.Regexp(p.t, `(?s)paid by an earlier transaction.*already_paid.*Verified receipts: 1`,
				run(0, fmt.Sprintf("%s --amount 1 --payment-id rent --receipt %s.receipts; nerova receipt verify %[2]s.receipts", pay, name)))
		}
		require.Regexp(p.t, `(?s)conflict.* 1\.00 EUR.* 2\.00 EUR`, run(exitCodeConflict, pay+" --amount 2 --payment-id rent"))
		run(exitCodeConflict, "nerova burn --key treasury.key --asset EUR --amount 1 --payment-id rent")
		run(exitCodePaidEarlier, cancel+"rent")
		require.Regexp(p.t, `(?s)Status: +paid.* 1\.00 EUR`, run(0, status+"rent"))
		require.Contains(p.t, run(0, status+"rent --to $TO --asset EUR --amount 1 --json"), `"status": "paid"`)
		require.Contains(p.t, run(0, status+"rent --to $TO --asset EUR --amount 2 --json"), `"status": "conflict"`)
	})
	p.runWithRecipient("spelling", "100", func(p *payer, run runFunc) {
		run(0, pay+" --amount 1 --payment-id E1234abcDEF")
		require.Contains(p.t, run(exitCodeConflict, pay+" --amount 1 --payment-id E1234ABCdef"), `spelling "E1234abcDEF"`)
		require.Contains(p.t, run(exitCodeConflict, `printf 'payment_id,to,asset,amount\nE1234ABCdef,%s,EUR,1.00\nnew,%s,EUR,1.00\n' $TO $TO > case.csv
			nerova transfer --key treasury.key --file case.csv`), `spelling "E1234abcDEF"`)
	})
	p.runWithRecipient("mint, burn and numbered key", "200", func(p *payer, run runFunc) {
		const key = " --amount 1 --idempotency-key 0123456789abcdef0123456789abcdef:"
		for range 2 {
			run(0, "nerova mint --key treasury.key --asset EUR --amount 1 --to $TO --payment-id issue; nerova burn --key treasury.key --asset EUR --amount 1 --payment-id redeem")
		}
		require.Regexp(p.t, "Status: +paid", run(0, status+"issue --to $TO --asset EUR --amount 1"))
		require.Regexp(p.t, "Status: +conflict", run(0, status+"redeem --to $TO --asset EUR --amount 1"))
		require.Regexp(p.t, "Status: +paid", run(0, status+"redeem --to $TREASURY --asset EUR --amount 1"))
		run(0, pay+key+"1")
		run(exitCodePaidEarlier, pay+key+"1")
		run(0, "nerova cancel --key treasury.key --from $TREASURY --idempotency-key 0123456789abcdef0123456789abcdef:2")
		run(exitCodeTransactionFailed, pay+key+"2")
	})
	p.runWithRecipient("cancel", "0", func(p *payer, run runFunc) {
		for range 2 {
			run(0, cancel+"fee")
		}
		require.Contains(p.t, run(exitCodeTransactionFailed, pay+" --amount 1 --payment-id fee"), "key_canceled")
		require.Regexp(p.t, "Status: +canceled", run(0, status+"fee"))
	})
	p.runWithRecipient("creation time", "300", func(p *payer, run runFunc) {
		formatTime := func(offset time.Duration) string { return time.Now().Add(offset).UTC().Format(time.RFC3339) }
		recent, old, future := formatTime(-time.Hour), formatTime(-30*24*time.Hour), formatTime(time.Hour)
		run(0, pay+" --amount 1 --payment-id dated --receipt single.receipts --created-at "+recent)
		require.Contains(p.t, run(exitCodePaidEarlier, pay+" --amount 1 --payment-id dated --receipt single.receipts"), "nothing was submitted")
		for _, flag := range []string{"", " --created-at " + old} {
			require.Regexp(p.t, "(?s)paid by an earlier transaction.*Created:", run(0, pay+" --amount 1 --payment-id dated"+flag))
		}
		require.Contains(p.t, run(exitCodeNoAnswer, pay+" --amount 1 --payment-id old --created-at "+old), "no longer knows")
		run(exitCodeNoAnswer, cancel+"old --created-at "+old)
		require.Regexp(p.t, "Status: +unknown", run(0, status+"old --created-at "+old))
		require.Contains(p.t, run(exitCodeTransactionFailed, pay+" --amount 1 --payment-id early --created-at "+future), "too_new")
		run(exitCodeUsage, pay+" --amount 1 --created-at "+recent)
		formatScript := func(lastTime string) string {
			return fmt.Sprintf(`printf 'payment_id,to,asset,amount,created_at\nd-1,%%s,EUR,1.00,%s\nd-2,%%s,EUR,1.00,\nd-3,%%s,EUR,1.00,%s\n' $TO $TO $TO > dated.csv
				nerova transfer --key treasury.key --file dated.csv`, recent, lastTime)
		}
		require.Contains(p.t, run(1, formatScript(future)), "line 4: the creation time")
		run(exitCodeNoAnswer, formatScript(old))
		require.Equal(p.t, []int{2, 1}, []int{p.countResults("dated", "paid"), p.countResults("dated", "too_old")})
		require.Equal(p.t, 1, strings.Count(run(0, "nerova receipt verify dated.receipts"), "Created:"))
	})
	p.runWithRecipient("dated approval", "100", func(p *payer, run runFunc) {
		createdAt := " --file approved.csv --created-at " + time.Now().UTC().Format(time.DateOnly)
		require.Contains(p.t, run(0, `printf 'payment_id,to,asset,amount\napproved,%s,EUR,1.00\n' $TO > approved.csv
			nerova approval create --signer $TREASURY_KEY --output approval --expires 10m`+createdAt+"; nerova approval sign approval --key treasury.key"), "(created ")
		require.Contains(p.t, run(1, "nerova transfer --approval approval --file approved.csv"), "creation time")
		require.Contains(p.t, run(0, "nerova transfer --approval approval"+createdAt+"; nerova receipt verify approved.receipts"), "Created:")
	})
	p.runWithRecipient("offline", "100", func(p *payer, run runFunc) {
		const create = "nerova transaction create transfer --signer $TREASURY_KEY --asset EUR --to $TO --amount 1 --payment-id "
		output := run(0, create+"cold --output cold.json; "+create+"cold --output copy.json; "+create+`stopped --output stopped.json
			for name in cold copy stopped; do nerova transaction sign --key treasury.key $name.json --json; done`)
		require.Contains(p.t, output, `"payment_id": "cold"`)
		require.NotContains(p.t, output, "release_4")
		run(0, "nerova transaction submit cold.json; nerova transaction submit cold.json; nerova cancel --key treasury.key --transaction stopped.json")
		run(exitCodePaidEarlier, "nerova transaction submit copy.json")
		run(exitCodePaidEarlier, "nerova cancel --key treasury.key --transaction copy.json")
		run(exitCodeTransactionFailed, "nerova transaction submit stopped.json")
	})
	p.runWithRecipient("earlier clients", "0", func(p *payer, run runFunc) {
		for _, binary := range listEarlierClients() {
			require.Contains(p.t, run(exitCodeTransactionFailed, binary+" transfer --key treasury.key --asset EUR --amount 1 --payment-id earlier --to $TO"), "result_19")
		}
	})
}

// The commands have no home directory, and their node no statement index, so only the ledger knows of the first payment.
func TestCosignerWhoOmitsFromPaysNothingAgain(t *testing.T) {
	t.Parallel()
	const exitCodeUsage = 2
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	treasury, cosigner := loadgen.DeriveKey(0).PublicKey(), loadgen.DeriveKey(1).PublicKey()
	require.NoError(t, keyfile.Create(p.getPath("cosigner.key"), loadgen.DeriveKey(1)))
	p.requireExitCode(0, fmt.Sprintf("nerova account set-signers --key treasury.key --from %s --threshold 1 --signer %s", treasury.Address(), protocol.ChecksummedKey(cosigner)))
	node := " --node " + p.network.ListEndpoints()[1]
	single := " --asset EUR --amount 1 --payment-id rent --to " + recipient.String()
	file := " --file " + writeLines(t, "payment_id,to,asset,amount", "rent,"+recipient.String()+",EUR,1.00")
	const transfer = "transfer --key cosigner.key"
	p.requireExitCode(0, "nerova "+transfer+single+node+" --from "+treasury.Address().String())
	offline := " --output unsigned --signer " + cosigner.String()
	for _, arguments := range []string{
		transfer + single, transfer + file, "approval create" + offline + file, "transaction create transfer" + offline + single, "account migrate --key cosigner.key",
	} {
		require.Contains(t, p.requireExitCode(exitCodeUsage, "nerova "+arguments+node), "--from is required")
	}
	require.Equal(t, "100", p.getUnits(recipient, 0))
	p.requireExitCode(0, "nerova "+transfer+file+node+" --from "+cosigner.Address().String())
	require.Equal(t, "200", p.getUnits(recipient, 0))
}

func TestRecipientStatementStopsACosignerWhoHasNeverSigned(t *testing.T) {
	t.Parallel()
	const exitCodeUsage = 2
	p, recipient, treasury := startPayer(t, latestRelease), protocol.Address{1}, loadgen.DeriveKey(0).PublicKey()
	require.NoError(t, keyfile.Create(p.getPath("cosigner.key"), loadgen.DeriveKey(1)))
	single := " --asset EUR --amount 1 --payment-id rent --to " + recipient.String()
	p.requireExitCode(0, fmt.Sprintf("nerova account set-signers --key treasury.key --from %s --threshold 1 --signer %s --signer %s; nerova transfer --key treasury.key%s",
		treasury.Address(), protocol.ChecksummedKey(treasury), protocol.ChecksummedKey(loadgen.DeriveKey(1).PublicKey()), single))
	for _, arguments := range []string{single, " --file " + writeLines(t, "payment_id,to,asset,amount", "rent,"+recipient.String()+",EUR,1.00")} {
		require.Contains(t, p.requireExitCode(exitCodeUsage, "nerova transfer --key cosigner.key"+arguments), "also signs for account "+treasury.Address().String())
	}
	require.Equal(t, "100", p.getUnits(recipient, 0))
}

func TestOrdersOfASettlementThatAreSubmittedAtOncePayOnce(t *testing.T) {
	t.Parallel()
	p, payers := startPayer(t, latestRelease), []protocol.PublicKey{loadgen.DeriveKey(0).PublicKey(), loadgen.DeriveKey(1).PublicKey()}
	require.NoError(t, keyfile.Create(p.getPath("other.key"), loadgen.DeriveKey(1)))
	for index, flag := range []string{"--payment-id trade", "--idempotency-key 0123456789abcdef0123456789abcdef:0", "--idempotency-key 0123456789abcdef0123456789abcdef:9"} {
		recipient := protocol.Address{byte(1 + index)}
		for first := range 2 {
			formatLeg := func(index int) string { return fmt.Sprintf("%s,%s,EUR,1.00", payers[index].Address(), recipient) }
			p.requireExitCode(0, fmt.Sprintf(`rm -f %d.json; nerova transaction create settlement --output %[1]d.json %s --signer %s --signer %s --file %s
				for key in treasury other; do nerova transaction sign --key $key.key %[1]d.json; done`,
				first, flag, payers[0], payers[1], writeLines(t, "from,to,asset,amount", formatLeg(first), formatLeg(1-first))))
		}
		codes := strings.Fields(p.requireExitCode(0, "set +e; for first in 0 1; do (nerova transaction submit $first.json > /dev/null 2>&1; echo $?) & done; wait"))
		require.Equal(t, []string{"0", "6"}, slices.Sorted(slices.Values(codes)), flag)
		require.Equal(t, "200", p.getUnits(recipient, 0), flag)
	}
}

func TestLimitedTokensGetTheStatusOfAPaymentID(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 1, latestRelease)
	node, directory, payer, payee := founders[0], t.TempDir(), loadgen.DeriveKey(0), protocol.Address{1}
	runCommand := func(expectedCode int, format string, arguments ...any) string {
		t.Helper()
		return node.runCommand(expectedCode, strings.Fields(strings.ReplaceAll(fmt.Sprintf(format, arguments...), "$DIRECTORY", directory))...)
	}
	require.NoError(t, keyfile.Create(directory+"/key", payer))
	runCommand(0, "token create payer --account %s --output $DIRECTORY/payer", payer.PublicKey().Address())
	runCommand(0, "token create payee --account %s --output $DIRECTORY/payee", payee)
	for range 2 {
		runCommand(0, "transfer --key $DIRECTORY/key --asset X0 --amount 1 --to %s --payment-id rent --token-file $DIRECTORY/payer --trust-node-state", payee)
	}
	require.NoError(t, os.WriteFile(directory+"/rows.csv", fmt.Appendf(nil, "payment_id,to,asset,amount\nrow,%s,X0,1\n", payee), 0o600))
	runCommand(0, "transfer --key $DIRECTORY/key --file $DIRECTORY/rows.csv --token-file $DIRECTORY/payer --trust-node-state")
	for _, test := range []struct{ token, amount, expected string }{{"payer", "1", "paid"}, {"payer", "2", "conflict"}, {"payee", "1", "paid"}, {"payee", "2", "unknown"}} {
		var report struct{ Status string }
		require.NoError(t, json.Unmarshal([]byte(runCommand(0, "payment status --json --payer %s --payment-id rent --to %s --asset X0 --amount %s --token-file $DIRECTORY/%s --trust-node-state",
			payer.PublicKey().Address(), payee, test.amount, test.token)), &report))
		require.Equal(t, test.expected, report.Status, test)
	}
}
