package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestApprovalRefusesAnIDWithALocalMonthOnlyIfItIsOpen(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodePaidEarlier = 1, 6
	p, recipient := startPayer(t, latestRelease), protocol.Address{1}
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
