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
	"nerova.example/ledger/protocol"
)

const payFileCommand = "nerova transfer --key treasury.key --asset EUR --file "

// writeInvoices writes rowCount rows of the smallest unit, each with its own reference.
func (p *payer) writeInvoices(name string, recipient protocol.Address, rowCount int) {
	contents := []byte("to,amount,reference\n")
	for index := range rowCount {
		contents = fmt.Appendf(contents, "%s,0.01,INV-%d\n", recipient, index)
	}
	require.NoError(p.t, os.WriteFile(p.getPath(name), contents, 0o600))
}

// killAtRecord kills a run once the journal of payments.csv has the record with recordIndex.
func (p *payer) killAtRecord(commandLine string, recordIndex int) {
	command := p.newShell("exec " + commandLine)
	require.NoError(p.t, command.Start())
	require.Eventually(p.t, func() bool {
		_, err := os.Stat(p.getPath(fmt.Sprintf("payments.csv.batch/%08d.record", recordIndex)))
		return err == nil
	}, waitTimeout, time.Millisecond)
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
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, extractShellBlocks(t, "payment-files.md"))
	require.Regexp(t, `Paid now: +1\nPaid earlier: +3, (at|from) \d{4}-`, output)
	require.Contains(t, output, "0.50 paid now, 2500.00 paid earlier")
	require.Contains(t, output, "4 rows are consumed")
	key, err := keyfile.Load(p.getPath("bank.key"))
	require.NoError(t, err)
	bank := key.PublicKey().Address()
	require.Equal(t, "500100", p.getUnits(bank, 0))
	require.Equal(t, "19900", p.getUnits(bank, 1))
	require.Contains(t, p.requireExitCode(0, "nerova receipt verify payments.receipts"), "Verified receipts: 4")
}

func TestKilledAndConcurrentRunsPayEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount, pay = 10_000, payFileCommand + "payments.csv"
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	writeFile := func(header, rowFormat string) {
		require.NoError(t, os.WriteFile(p.getPath("payments.csv"), []byte(header+strings.Repeat(fmt.Sprintf(rowFormat, recipient), rowCount)), 0o600))
	}
	writeFile("to,amount\n", "%s,0.01\n")
	for recordIndex := range 5 {
		p.killAtRecord(pay, recordIndex)
	}
	writeFile("Payments\r\nTo;Amount\r\n", "%s;0,01\r\n")
	first, second := p.newShell(pay), p.newShell(pay)
	require.NoError(t, first.Start())
	require.Contains(t, []error{second.Run(), first.Wait()}, nil)
	p.requireExitCode(0, pay)
	require.Equal(t, fmt.Sprint(rowCount), p.getUnits(recipient, 0))
	require.Equal(t, rowCount, p.countResults("payments", "paid"))
}

func TestCopiesWithoutStatePayEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount, label = 2000, " --label may"
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	p.writeInvoices("first.csv", recipient, rowCount)
	p.requireExitCode(0, "{ head -n 1 first.csv; tail -n +2 first.csv | sort -r; } > second.csv")
	first, second := p.newShell(payFileCommand+"first.csv"+label), p.newShell(payFileCommand+"second.csv"+label)
	require.NoError(t, first.Start())
	require.Error(t, errors.Join(second.Run(), first.Wait()))
	for _, status := range []string{"paid", "consumed"} {
		require.Equal(t, rowCount, p.countResults("first.may", status)+p.countResults("second.may", status), status)
	}

	p.writeInvoices("part.csv", recipient, 3)
	require.Contains(t, p.requireExitCode(6, payFileCommand+"part.csv"+label), "3 rows are consumed")
	require.Contains(t, p.requireExitCode(1, payFileCommand+"part.csv"), "3 rows are canceled")
	p.writeInvoices("merged.csv", recipient, rowCount+1)
	require.Contains(t, p.requireExitCode(1, payFileCommand+"merged.csv"), "--label appears to be missing")
	require.Regexp(t, `0\.01 EUR +consumed +"INV-1999"\n2002 .* not_sent +"INV-2000"`, p.requireExitCode(1, payFileCommand+"merged.csv --dry-run"+label))
	require.Regexp(t, `Paid now: +1\n`, p.requireExitCode(6, payFileCommand+"merged.csv"+label))
	require.Equal(t, fmt.Sprint(rowCount+1), p.getUnits(recipient, 0))
}

func TestBatchesOfRelease3KeepTheirProtection(t *testing.T) {
	t.Parallel()
	const rowCount = 10_000
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	release3Command := strings.Replace(payFileCommand, "nerova", getReleasePath(3), 1)
	if !strings.Contains(p.requireExitCode(0, getReleasePath(3)+" transfer --help"), "--state-directory") {
		t.Skip("needs release 3 from its pinned commit")
	}
	p.writeInvoices("payments.csv", recipient, rowCount)
	// Records 0 to 2 precede the signatures, and record 3 has the first receipts.
	p.killAtRecord(release3Command+"payments.csv", 3)
	p.writeInvoices("payments.csv", recipient, rowCount+1)
	p.requireExitCode(0, payFileCommand+"payments.csv")
	require.Contains(t, p.requireExitCode(0, "nerova receipt verify payments.receipts | tail"), fmt.Sprint("Verified receipts: ", rowCount+1))

	p.writeInvoices("paid.csv", recipient, 2)
	p.requireExitCode(0, release3Command+"paid.csv --label may && cp -r paid.csv.may.batch older")
	p.writeInvoices("paid.csv", recipient, 3)
	p.requireExitCode(0, release3Command+"paid.csv --label may && mkdir other && cp paid.csv other/ && cp paid.csv copy.csv")
	for arguments, expected := range map[string]string{
		"copy.csv --label may":                               "shares most rows",
		"other/paid.csv --label may":                         "another batch that contains line",
		"other/paid.csv":                                     "another batch that contains line",
		"paid.csv --label may --state-directory other/empty": "has no record",
		"paid.csv --label may --state-directory older":       "older copy",
		"paid.csv --label june --state-directory older":      "belongs to the batch with --label may",
	} {
		require.Contains(t, p.requireExitCode(1, payFileCommand+arguments), expected, arguments)
	}
	require.Regexp(t, `Paid earlier: +3,`, p.requireExitCode(0, payFileCommand+"paid.csv --label may"))
	require.Equal(t, fmt.Sprint(rowCount+4), p.getUnits(recipient, 0))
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
	const pay = payFileCommand + "payments.csv"
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
	contents := fmt.Sprintf("to,amount,reference\n%[1]s,1,\"=1+1\x1b[2J\nAmount: 9\"\n%[1]s,1.000,\n", recipient)
	require.NoError(t, os.WriteFile(p.getPath("payments.csv"), []byte(contents), 0o600))
	require.Contains(t, p.requireExitCode(1, pay), `line 4: amount "1.000" is 1 with a decimal point and 1000 with a decimal comma`)
	p.requireExitCode(2, "nerova transfer --key treasury.key --asset EUR --amount 1 --dry-run --to "+recipient.String())
	require.Contains(t, p.requireExitCode(1, pay+" --decimal-separator . --expect-total 1001"), "sum to 2.00, but --expect-total is 1001.00")
	require.Equal(t, "0", p.getUnits(recipient, 0))
	require.Contains(t, p.requireExitCode(0, pay+" --decimal-separator . && cat payments.results.csv"), `,"'=1+1`)
	for _, script := range []string{"nerova receipt verify payments.receipts", "nerova statement " + recipient.String()} {
		require.Contains(t, p.requireExitCode(0, script), `"=1+1\x1b[2J\nAmount: 9"`)
	}
}
