package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	// payLegacyFileArguments read a file without payment IDs.
	payLegacyFileArguments = " transfer --key treasury.key --asset EUR --file "
	payFileCommand         = "nerova transfer --key treasury.key --asset EUR --id-column reference --file "
)

// writeInvoices writes rowCount rows of the smallest unit, each with its own reference.
func (p *payer) writeInvoices(name string, recipient protocol.Address, rowCount int) {
	contents := []byte("to,amount,reference\n")
	for index := range rowCount {
		contents = fmt.Appendf(contents, "%s,0.01,INV-%d\n", recipient, index)
	}
	require.NoError(p.t, os.WriteFile(p.getPath(name), contents, 0o600))
}

func (p *payer) waitForRecord(recordIndex int) {
	require.Eventually(p.t, func() bool {
		_, err := os.Stat(p.getPath(fmt.Sprintf("payments.csv.batch/%08d.record", recordIndex)))
		return err == nil
	}, waitTimeout, time.Millisecond)
}

// killAtRecord kills a run once the journal of payments.csv has the record with recordIndex.
func (p *payer) killAtRecord(commandLine string, recordIndex int) {
	command := p.newShell("exec " + commandLine)
	require.NoError(p.t, command.Start())
	p.waitForRecord(recordIndex)
	require.NoError(p.t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
}

func (p *payer) countResults(name, status string) int {
	results, err := os.ReadFile(p.getPath(name + ".results.csv"))
	require.NoError(p.t, err)
	return strings.Count(string(results), ","+status+",")
}

func TestPaymentFilesManual(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, func(t *testing.T, p *payer) {
		output := p.requireExitCode(0, extractShellBlocks(t, "payment-files.md"))
		require.Contains(t, output, "2500.50 of 2500.50 paid, 0.50 in this run")
		require.Contains(t, output, "4 rows are paid_earlier")
		key, err := keyfile.Load(p.getPath("bank.key"))
		require.NoError(t, err)
		bank := key.PublicKey().Address()
		require.Equal(t, "255050", p.getUnits(bank, 0))
		require.Equal(t, "9950", p.getUnits(bank, 1))
		require.Contains(t, p.requireExitCode(0, "nerova receipt verify payments.receipts"), "Verified receipts: 4")
		p.requireExitCode(0, "nerova transfer --key treasury.key --file payments.csv > /dev/full")
	})
}

func TestKilledAndConcurrentRunsPayEachRowOnce(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, func(t *testing.T, p *payer) {
		const rowCount, pay = 10_000, payFileCommand + "payments.csv"
		recipient := protocol.Address{1}
		p.writeInvoices("payments.csv", recipient, rowCount)
		for recordIndex := range 5 {
			p.killAtRecord(pay, recordIndex)
		}
		p.requireExitCode(0, `{ echo Payments; tr ',.' ';,' < payments.csv; } > saved.csv && mv saved.csv payments.csv`)
		first, second := p.newShell(pay), p.newShell(pay)
		require.NoError(t, first.Start())
		require.Contains(t, []error{second.Run(), first.Wait()}, nil)
		p.requireExitCode(0, pay)
		require.Equal(t, fmt.Sprint(rowCount), p.getUnits(recipient, 0))
		require.Equal(t, rowCount, p.countResults("payments", "paid"))
	})
}

func TestCopiesWithoutStatePayEachRowOnce(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, func(t *testing.T, p *payer) {
		const rowCount = 2000
		recipient := protocol.Address{1}
		p.writeInvoices("first.csv", recipient, rowCount)
		p.requireExitCode(0, "{ head -n 1 first.csv; tail -n +2 first.csv | sort -r; } > second.csv")
		first, second := p.newShell(payFileCommand+"first.csv"), p.newShell(payFileCommand+"second.csv")
		require.NoError(t, first.Start())
		require.Error(t, errors.Join(second.Run(), first.Wait()))
		for _, status := range []string{"paid", "paid_earlier"} {
			require.Equal(t, rowCount, p.countResults("first", status)+p.countResults("second", status), status)
		}

		p.writeInvoices("merged.csv", recipient, rowCount+1)
		require.Regexp(t, `0\.01 EUR +paid_earlier +"INV-1999"\n2002 .* not_sent +"INV-2000"`, p.requireExitCode(1, payFileCommand+"merged.csv --dry-run"))
		require.Regexp(t, `line 2: the ID paid 0.01 EUR .* but the row has 0.02 EUR`,
			p.requireExitCode(7, "sed 2s/0.01,/0.02,/ merged.csv > corrected.csv && "+payFileCommand+"corrected.csv"))
		require.Contains(t, p.requireExitCode(1, "cat first.csv merged.csv > both.csv && "+payFileCommand+"both.csv"), `"INV-0" repeats that of line 2`)
		require.Contains(t, p.requireExitCode(1, "nerova"+payLegacyFileArguments+"merged.csv"), `no column "payment_id"`)
		require.Contains(t, p.requireExitCode(6, payFileCommand+"merged.csv"), "1, of which 1 in this run")
		p.requireExitCode(7, "nerova transfer --key treasury.key --asset EUR --amount 5 --payment-id inv-7 --to "+recipient.String())
		require.Equal(t, fmt.Sprint(rowCount+1), p.getUnits(recipient, 0))
	})
}

// getPinnedPayCommand returns the command with which an earlier release pays a file.
func (p *payer) getPinnedPayCommand(release int) string {
	if !strings.Contains(p.requireExitCode(0, getReleasePath(release)+" transfer --help"), "--label") {
		p.t.Skipf("needs release %d from its pinned commit", release)
	}
	return getReleasePath(release) + payLegacyFileArguments
}

func TestFileOfAnEarlierReleaseIsRefusedAndFinishedWithRelease5(t *testing.T) {
	t.Parallel()
	for _, release := range []int{3, 4} {
		t.Run(fmt.Sprint("release ", release), func(t *testing.T) {
			t.Parallel()
			p, recipient := startKeyedPayer(t), protocol.Address{1}
			payEarlier := p.getPinnedPayCommand(release) + "may.csv --label may"
			requireRefusals := func() {
				for _, command := range []string{payFileCommand, "nerova" + payLegacyFileArguments} {
					for _, flags := range []string{"", " --state-directory may.csv.may.batch", " --state-directory other", " --dry-run"} {
						require.Contains(t, p.requireExitCode(1, command+"may.csv"+flags), "release 5.1 on the unchanged file, with --state-directory may.csv.may.batch")
					}
				}
				require.Equal(t, "3", p.getUnits(recipient, 0))
			}
			p.writeInvoices("may.csv", recipient, 3)
			p.requireExitCode(0, payEarlier)
			p.writeInvoices("may.csv", recipient, 5)
			requireRefusals()

			migrate := getReleasePath(5) + payLegacyFileArguments + "may.csv --state-directory may.csv.may.batch"
			require.Contains(t, p.requireExitCode(1, migrate), "--file may.may.unpaid.csv")
			requireRefusals()
			for range 2 {
				p.requireExitCode(0, "nerova transfer --key treasury.key --file may.may.unpaid.csv")
			}
			require.Contains(t, p.requireExitCode(1, payEarlier), "unknown record kind")
			require.Equal(t, "5", p.getUnits(recipient, 0))
		})
	}
}

func TestFileIsRefusedUntilVersion4IsActive(t *testing.T) {
	t.Parallel()
	p := startPayer(t, 3)
	p.writeInvoices("payments.csv", protocol.Address{1}, 1)
	output := p.requireExitCode(3, strings.Replace(payFileCommand, "nerova", getReleasePath(latestRelease), 1)+"payments.csv")
	require.Contains(t, output, "payment files need protocol version 4, and the network has version 3")
}

func TestInvalidRowStopsTheFileAndReferencesStayText(t *testing.T) {
	t.Parallel()
	const pay = "nerova transfer --key treasury.key --asset EUR --file payments.csv"
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	contents := fmt.Sprintf("payment_id,to,amount,reference\na,%[1]s,1,\"=1+1\x1b[2J\tAmount: 9,00\"\nb,%[1]s,1.000,\n", recipient)
	require.NoError(t, os.WriteFile(p.getPath("payments.csv"), []byte(contents), 0o600))
	require.Contains(t, p.requireExitCode(1, pay), `line 3: amount "1.000" is 1 with a decimal point and 1000 with a decimal comma`)
	p.requireExitCode(2, "nerova transfer --key treasury.key --asset EUR --amount 1 --dry-run --to "+recipient.String())
	require.Contains(t, p.requireExitCode(1, pay+" --decimal-separator . --expect-total 1001"), "sum to 2.00, but --expect-total is 1001.00")
	require.Equal(t, "0", p.getUnits(recipient, 0))
	require.Contains(t, p.requireExitCode(0, pay+" --decimal-separator . && cat payments.results.csv"), `,"'=1+1`)
	for _, script := range []string{"nerova receipt verify payments.receipts", "nerova statement " + recipient.String()} {
		require.Contains(t, p.requireExitCode(0, script), `"=1+1\x1b[2J\tAmount: 9,00"`)
	}
}

func TestTwoApproversSignAFileWithoutANode(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, func(t *testing.T, p *payer) {
		const pay = "nerova transfer --asset EUR --id-column reference --file payments.csv"
		recipient := protocol.Address{1}
		from, signers := " --from "+loadgen.DeriveKey(0).PublicKey().Address().String(), ""
		for _, name := range []string{"ann", "ben"} {
			key := protocol.GenerateKey()
			require.NoError(t, keyfile.Create(p.getPath(name+".key"), key))
			signers += " --signer " + protocol.ChecksummedKey(key.PublicKey()).String()
		}
		p.writeInvoices("payments.csv", recipient, 3)
		p.requireExitCode(0, "nerova pause --key treasury.key --asset EUR")
		require.Contains(t, p.requireExitCode(1, pay+from+" --dry-run"), "has paused EUR")
		p.requireExitCode(0, "nerova unpause --key treasury.key --asset EUR && nerova account set-signers --key treasury.key --threshold 2"+from+signers)
		require.Contains(t, p.requireExitCode(0, pay+from+" --dry-run"), "requires 2 of the keys")
		require.Contains(t, p.requireExitCode(3, pay+from+" --dry-run --key ann.key"), "requires 2 of the keys")
		require.Contains(t, p.requireExitCode(2, pay+from), `"key" not set`)

		require.Contains(t, p.requireExitCode(0, "nerova approval create --asset EUR --id-column reference --file payments.csv --output later.approval --json"+
			" --valid-from 2100-01-01T00:00:00Z --expires 2100-01-01T00:45:00Z"+from+signers), `"valid_from_ms": 4102444800000`)
		p.requireExitCode(0, "nerova approval create --asset EUR --id-column reference --file payments.csv --output ann.approval"+from+signers+" && cp ann.approval ben.approval")
		for _, name := range []string{"ann", "ben"} {
			sign := fmt.Sprintf("NEROVA_HOME= nerova approval sign --genesis %s --key %s.key %[2]s.approval", p.ledger.GetGenesisHash(), name)
			require.Regexp(t, `Total: +0.03 EUR`, p.requireExitCode(0, sign))
		}
		require.Contains(t, p.requireExitCode(1, pay+" --approval ann.approval"), "has not signed")
		require.Contains(t, p.requireExitCode(0, pay+" --approval ann.approval --approval ben.approval && nerova receipt verify payments.receipts"), "Verified receipts: 3")
		require.Equal(t, "3", p.getUnits(recipient, 0))
	})
}
