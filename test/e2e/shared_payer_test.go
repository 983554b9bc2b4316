package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// The commands have no home directory, so none has a local record of an earlier one.
func TestRecipientStatementMakesACosignerNameThePayer(t *testing.T) {
	t.Parallel()
	const exitCodeUsage = 2
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	treasury, cosigner := loadgen.DeriveKey(0).PublicKey(), loadgen.DeriveKey(1).PublicKey()
	require.NoError(t, keyfile.Create(p.getPath("cosigner.key"), loadgen.DeriveKey(1)))
	require.NoError(t, keyfile.Create(p.getPath("unrelated.key"), loadgen.DeriveKey(2)))
	p.requireExitCode(0, fmt.Sprintf("nerova account set-signers --key treasury.key --from %s --threshold 1 --signer %s --signer %s",
		treasury.Address(), protocol.ChecksummedKey(treasury), protocol.ChecksummedKey(cosigner)))
	contents, plainKey := " --asset EUR --amount 1 --to "+recipient.String(), protocol.IdempotencyKey{Series: protocol.Series{1}, Index: 7}
	withID, withOldID, withKey := contents+" --payment-id rent", contents+" --payment-id old", contents+" --idempotency-key "+plainKey.String()
	const payAsTreasury = " transfer --key treasury.key"
	p.requireExitCode(0, "nerova"+payAsTreasury+withKey+"; "+getReleasePath(4)+payAsTreasury+withOldID+"; nerova"+payAsTreasury+withID)

	file := " --file " + writeLines(t, "payment_id,to,asset,amount", "new,"+protocol.Address{2}.String()+",EUR,1.00", "rent,"+recipient.String()+",EUR,1.00")
	const transfer = "transfer --key cosigner.key"
	offline := " --output unsigned --signer " + cosigner.String()
	for _, arguments := range []string{
		transfer + file, transfer + withID, transfer + withOldID, transfer + withKey, "approval create" + offline + file, "transaction create transfer" + offline + withID,
	} {
		require.Contains(t, p.requireExitCode(exitCodeUsage, "nerova "+arguments), "also signs for account "+treasury.Address().String())
	}
	require.Equal(t, "300", p.getUnits(recipient, 0))

	p.requireExitCode(0, "nerova transfer --key unrelated.key"+withID+"; nerova "+transfer+withID+" --from "+cosigner.Address().String())
	require.Equal(t, "500", p.getUnits(recipient, 0))
}
