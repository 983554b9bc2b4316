package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestApprovalRefusesAnIDWithALocalMonthOnlyIfItIsOpen(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodePaidEarlier = 1, 6
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	transfer := " transfer --key treasury.key --asset EUR --amount 1 --to " + recipient.String() + " --payment-id "
	suffix := "," + recipient.String() + ",EUR,1.00"
	file := " --file " + writeLines(t, "payment_id,to,asset,amount", "PRO-20"+suffix, "PRO-21"+suffix, "inv-1"+suffix)
	create := "nerova approval create --output a.approval --signer " + loadgen.DeriveKey(0).PublicKey().String() + file
	p.requireExitCode(0, getReleasePath(4)+transfer+"PRO-20")
	require.Contains(t, p.requireExitCode(exitCodeError, create), `"PRO-21" reads as a date`)

	p.requireExitCode(0, "nerova"+transfer+"PRO-21; "+create+"; nerova approval sign --key treasury.key a.approval")
	p.requireExitCode(exitCodePaidEarlier, "nerova transfer --approval a.approval"+file)
	require.Equal(t, "300", p.getUnits(recipient, 0))
}

func TestOneApprovalInTwoHomeDirectoriesReportsEachRowOnce(t *testing.T) {
	t.Parallel()
	runOnBothMechanisms(t, func(t *testing.T, p *payer) {
		recipient := protocol.Address{1}
		file := writeLines(t, "payment_id,to,asset,amount", "a,"+recipient.String()+",EUR,1.00", "b,"+recipient.String()+",EUR,2.00")
		output := p.requireExitCode(0, fmt.Sprintf(`nerova approval create --file %s --signer %s --output approval --expires 10m > /dev/null
		nerova approval sign approval --key treasury.key > /dev/null
		for name in first second; do
			mkdir $name; cp %[1]s $name/payments.csv
			HOME=$PWD/$name nerova transfer --file $name/payments.csv --approval approval --json > $name/summary &
		done
		wait; cat */summary */payments.results.csv`, file, loadgen.DeriveKey(0).PublicKey()))
		require.Equal(t, 4, strings.Count(output, ",paid"), output)
		require.LessOrEqual(t, strings.Count(output, ",paid,"), 2, output)
		require.Contains(t, output, `"newly_paid_count": 0`)
		require.Equal(t, "300", p.getUnits(recipient, 0))
	})
}
