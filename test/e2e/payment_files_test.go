package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
)

func TestPaymentFilesManual(t *testing.T) {
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, extractShellBlocks(t, "payment-files.md"))
	require.Contains(t, output, "4 (3 recorded by earlier runs)")
	require.Contains(t, output, "another batch that contains line")
	key, err := keyfile.Load(p.getPath("bank.key"))
	require.NoError(t, err)
	bank := key.PublicKey().Address()
	require.Equal(t, "500100", p.getUnits(bank, 0))
	require.Equal(t, "19900", p.getUnits(bank, 1))
	require.Contains(t, p.requireExitCode(0, "nerova receipt verify payments.receipts"), "Verified receipts: 4")
}

func TestKilledAndConcurrentRunsPayEachRowOnce(t *testing.T) {
	const rowCount, pay = 10_000, "exec nerova transfer --key treasury.key --asset EUR --file payments.csv"
	p, recipient := startPayer(t, 1), protocol.Address{1}
	writeFile := func(header, rowFormat string) {
		require.NoError(t, os.WriteFile(p.getPath("payments.csv"), []byte(header+strings.Repeat(fmt.Sprintf(rowFormat, recipient), rowCount)), 0o600))
	}
	writeFile("to,amount\n", "%s,0.01\n")
	for _, recordIndex := range []int{1, 2, 3, 4} {
		command := p.newShell(pay)
		require.NoError(t, command.Start())
		require.Eventually(t, func() bool {
			_, err := os.Stat(p.getPath(fmt.Sprintf("payments.csv.batch/%08d.record", recordIndex)))
			return err == nil
		}, waitTimeout, time.Millisecond)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	}
	writeFile("Payments\r\nTo;Amount\r\n", "%s;0,01\r\n")
	first, second := p.newShell(pay), p.newShell(pay)
	require.NoError(t, first.Start())
	require.Contains(t, []error{second.Run(), first.Wait()}, nil)
	p.requireExitCode(0, pay)
	require.Equal(t, fmt.Sprint(rowCount), p.getUnits(recipient, 0))
	results, err := os.ReadFile(p.getPath("payments.results.csv"))
	require.NoError(t, err)
	require.Equal(t, rowCount, bytes.Count(results, []byte(",paid,")))
}

func TestInvalidRowStopsTheFileAndReferencesStayText(t *testing.T) {
	const pay = "nerova transfer --key treasury.key --asset EUR --file payments.csv"
	p, recipient := startPayer(t, 2), protocol.Address{1}
	contents := fmt.Sprintf("to,amount,reference\n%[1]s,1,\"=1+1\x1b[2J\nAmount: 9\"\n%[1]s,1.000,\n", recipient)
	require.NoError(t, os.WriteFile(p.getPath("payments.csv"), []byte(contents), 0o600))
	require.Contains(t, p.requireExitCode(1, pay), `line 4: amount "1.000" is 1 with a decimal point and 1000 with a decimal comma`)
	p.requireExitCode(2, "nerova transfer --key treasury.key --asset EUR --amount 1 --dry-run --to "+recipient.String())
	require.Equal(t, "0", p.getUnits(recipient, 0))
	require.Contains(t, p.requireExitCode(0, pay+" --decimal-separator . && cat payments.results.csv"), `,"'=1+1`)
	for _, script := range []string{"nerova receipt verify payments.receipts", "nerova statement " + recipient.String()} {
		require.Contains(t, p.requireExitCode(0, script), `"=1+1\x1b[2J\nAmount: 9"`)
	}
}
