package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func TestExactlyOnceManualAndKeyedCommands(t *testing.T) {
	t.Parallel()
	const exitCodeKeyConsumed = 6
	p := startPayer(t, latestRelease)
	output := p.requireExitCode(0, extractShellBlocks(t, "exactly-once.md"))
	require.Regexp(t, `(?s)paid by an earlier transaction.* open .* canceled `, output)
	landlord, err := keyfile.Load(p.getPath("landlord.key"))
	require.NoError(t, err)
	treasury, recipient := loadgen.DeriveKey(0).PublicKey(), landlord.PublicKey().Address()
	require.Equal(t, "90000", p.getUnits(recipient, 0))

	const keyFlag = " --idempotency-key 0123456789abcdef0123456789abcdef:"
	mint := "nerova mint --key treasury.key --asset EUR --amount 1 --reference issue-1 --to " + recipient.String() + keyFlag
	require.Regexp(t, `Reference: +"issue-1"\nIdempotency key: +0123\w+:1`, p.requireExitCode(0, mint+"1 --receipt mint.receipts; nerova receipt verify mint.receipts"))
	p.requireExitCode(exitCodeKeyConsumed, mint+"1 --receipt copy.receipts")
	p.requireExitCode(exitCodeKeyConsumed, "nerova receipt verify copy.receipts")
	p.requireExitCode(exitCodeKeyConsumed, "nerova burn --key treasury.key --asset EUR --amount 1"+keyFlag+"1")
	p.requireExitCode(exitCodeKeyConsumed, "nerova cancel --key treasury.key --asset EUR"+keyFlag+"1")
	p.requireExitCode(0, "nerova burn --key treasury.key --asset EUR --amount 1 --reference redemption-1")

	signOffline := " --signer " + treasury.String() + ` --output draft$$.json
		nerova transaction sign --key treasury.key draft$$.json; nerova transaction submit draft$$.json --receipt draft$$.receipts
		nerova receipt verify draft$$.receipts`
	require.Regexp(t, `Operation: +cancel\nIdempotency key: +0123\w+:2`, p.requireExitCode(0, "nerova transaction create cancel --asset EUR"+keyFlag+"2"+signOffline))
	require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, mint+"2"), "key_canceled")
	leg := treasury.Address().String() + "," + recipient.String() + ",EUR,2.00"
	settle := "nerova transaction create settlement --reference trade-1 --file " + writeLines(t, "from,to,asset,amount", leg, leg) + keyFlag + "3" + signOffline
	p.requireExitCode(0, settle)
	p.requireExitCode(exitCodeKeyConsumed, settle)
	require.Equal(t, "90500", p.getUnits(recipient, 0))

	// The SDK and the command line derive the same key.
	rent := client.Payment{ID: "rent-2027-01", Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(90000)}}
	result, err := p.ledger.PayOnce(t.Context(), rent, loadgen.DeriveKey(0))
	require.NoError(t, err)
	require.True(t, result.IsPaid)
	require.Equal(t, protocol.ResultKeyConsumed, result.Receipt.Result.Code)
	status, err := p.ledger.CancelKey(t.Context(), keyed.Cancel{Key: result.Key}, loadgen.DeriveKey(0))
	require.NoError(t, err)
	require.Equal(t, keyed.StatusConsumed, status)
}

func TestCommandsReturnAStoredReceiptWithoutQuorum(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	treasury := loadgen.DeriveKey(0).PublicKey()
	p.requireExitCode(0, "nerova transaction create burn --asset EUR --amount 1 --output burn.json --signer "+treasury.String()+`
		nerova transaction sign --key treasury.key burn.json; nerova transaction submit burn.json`)
	require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Kill, 1)))
	node := testNetwork{Network: p.network}
	waitUntil(t, func() bool {
		_, err := node.readUnverifiedBalance(t.Context(), 0)
		return err != nil
	})
	p.requireExitCode(0, `nerova transaction submit burn.json
		nerova receipt wait "$(nerova transaction inspect burn.json | awk '/^Transaction/ {print $2}')" --receipt burn.receipts
		nerova receipt verify burn.receipts`)

	require.NoError(t, p.network.ApplyEvent(newEvent(0, scenario.Kill, 0)))
	require.Contains(t, p.requireExitCode(exitCodeNoAnswer, "nerova transaction submit burn.json"), "may be committed")
}
