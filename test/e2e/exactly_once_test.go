package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

func TestExactlyOnceManualAndKeyedCommands(t *testing.T) {
	t.Parallel()
	const exitCodeKeyConsumed, exitCodeConflict = 6, 7
	p := startKeyedPayer(t)
	output := p.requireExitCode(0, extractShellBlocks(t, "exactly-once.md"))
	require.Regexp(t, `(?s)paid by an earlier transaction.* open .* canceled `, output)
	landlord, err := keyfile.Load(p.getPath("landlord.key"))
	require.NoError(t, err)
	treasury, recipient := loadgen.DeriveKey(0).PublicKey(), landlord.PublicKey().Address()
	require.Equal(t, "90000", p.getUnits(recipient, 0))

	fromTreasury := " --from " + treasury.Address().String()
	const keyFlag = " --idempotency-key 0123456789abcdef0123456789abcdef:"
	mint := "nerova mint --key treasury.key --asset EUR --amount 1 --reference issue-1 --to " + recipient.String() + keyFlag
	require.Regexp(t, `Reference: +"issue-1"\nIdempotency key: +0123\w+:1`, p.requireExitCode(0, mint+"1 --receipt mint.receipts; nerova receipt verify mint.receipts"))
	p.requireExitCode(exitCodeKeyConsumed, mint+"1 --receipt copy.receipts")
	p.requireExitCode(exitCodeKeyConsumed, "nerova receipt verify copy.receipts")
	p.requireExitCode(exitCodeConflict, "nerova burn --key treasury.key --asset EUR --amount 1"+keyFlag+"1")
	p.requireExitCode(exitCodeKeyConsumed, "nerova cancel --key treasury.key --asset EUR"+fromTreasury+keyFlag+"1")
	p.requireExitCode(0, "nerova burn --key treasury.key --asset EUR --amount 1 --reference redemption-1")

	signOffline := " --signer " + treasury.String() + ` --output draft$$.json
		nerova transaction sign --key treasury.key draft$$.json; nerova transaction submit draft$$.json --receipt draft$$.receipts
		nerova receipt verify draft$$.receipts`
	require.Regexp(t, `Operation: +cancel\nIdempotency key: +0123\w+:2`, p.requireExitCode(0, "nerova transaction create cancel --asset EUR"+fromTreasury+keyFlag+"2"+signOffline))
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

func TestPaymentIDIsPaidOnceWhateverItsContents(t *testing.T) {
	t.Parallel()
	const exitCodeUsage, exitCodeKeyConsumed, exitCodeConflict = 2, 6, 7
	p, treasury, recipient := startKeyedPayer(t), loadgen.DeriveKey(0), protocol.Address{1}
	transfer := " transfer --key treasury.key --asset EUR --to " + recipient.String()
	pay := "nerova" + transfer
	require.Regexp(t, "Account: +"+treasury.PublicKey().Address().String(), p.requireExitCode(0, pay+" --amount 1 --payment-id rent"))
	require.Regexp(t, `(?s)paid by an earlier transaction.*Verified receipts: 1`,
		p.requireExitCode(0, pay+" --amount 1 --payment-id RENT --receipt rent.receipts; nerova receipt verify rent.receipts"))
	require.Regexp(t, `(?s)conflict.* 1\.00 EUR.* 2\.00 EUR`, p.requireExitCode(exitCodeConflict, pay+" --amount 2 --payment-id rent"))
	p.requireExitCode(exitCodeConflict, pay+" --amount 1 --payment-id rent --reference May")
	p.requireExitCode(exitCodeConflict, "nerova burn --key treasury.key --asset EUR --amount 1 --payment-id rent")
	cancelID := "nerova cancel --key treasury.key --asset EUR --amount 2 --to " + recipient.String() + " --payment-id "
	fromTreasury := " --from " + treasury.PublicKey().Address().String()
	require.Contains(t, p.requireExitCode(exitCodeUsage, cancelID+"fee"), "requires --from")
	p.requireExitCode(exitCodeKeyConsumed, cancelID+"rent"+fromTreasury)
	p.requireExitCode(0, cancelID+"fee"+fromTreasury)
	require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, pay+" --amount 1 --payment-id fee"), "key_canceled")
	twoEuros := protocol.Transfer{To: recipient, Amount: protocol.NewAmount(200)}
	result, err := p.ledger.PayOnce(t.Context(), client.Payment{ID: "Rent", Operation: twoEuros}, treasury)
	require.ErrorIs(t, err, client.ErrPaymentConflict)
	require.False(t, result.IsPaid)
	require.Equal(t, "100", p.getUnits(recipient, 0))

	// Release 4 derived another key, which a payment with other contents can have consumed too.
	p.requireExitCode(0, getReleasePath(4)+transfer+" --amount 2 --payment-id Old-1")
	require.Contains(t, p.requireExitCode(0, pay+" --amount 2 --payment-id Old-1"), "paid by an earlier transaction")
	p.requireExitCode(exitCodeKeyConsumed, cancelID+"Old-1"+fromTreasury)
	p.requireExitCode(0, pay+" --amount 4 --idempotency-key "+payment.DeriveRelease4Key("old-2", twoEuros, "").String())
	p.requireExitCode(exitCodeConflict, pay+" --amount 2 --payment-id old-2")
	require.Contains(t, p.requireExitCode(exitCodeKeyConsumed, "nerova transfer --key treasury.key --file "+
		writeLines(t, "payment_id,to,asset,amount", "Old-1,"+recipient.String()+",EUR,2.00")), "paid_earlier")
	// A canceled key of release 4 leaves the ID open for other contents, until CancelPayment closes it.
	cancelKey := "nerova cancel --key treasury.key --asset EUR --idempotency-key " + payment.DeriveRelease4Key("old-3", twoEuros, "").String()
	require.Contains(t, p.requireExitCode(exitCodeUsage, cancelKey), "requires --from")
	p.requireExitCode(0, cancelKey+fromTreasury)
	_, err = p.ledger.CancelPayment(t.Context(), client.Payment{ID: "old-3", Operation: twoEuros}, treasury)
	require.NoError(t, err)
	require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, pay+" --amount 3 --payment-id old-3"), "key_canceled")
	require.Equal(t, "700", p.getUnits(recipient, 0))

	low, high := loadgen.DeriveKey(1), loadgen.DeriveKey(2)
	if low.PublicKey().Address().String() > high.PublicKey().Address().String() {
		low, high = high, low
	}
	require.NoError(t, errors.Join(keyfile.Create(p.getPath("low.key"), low), keyfile.Create(p.getPath("high.key"), high)))
	signSettlement := func(path, id string, payers ...*protocol.PrivateKey) {
		rows := []string{"from,to,asset,amount"}
		for _, payer := range payers {
			rows = append(rows, fmt.Sprintf("%s,%s,EUR,10.00", payer.PublicKey().Address(), recipient))
		}
		p.requireExitCode(0, fmt.Sprintf(`SIGNERS=$(for name in low high; do nerova key show $name.key | awk '/^Public/ {print "--signer", $NF}'; done)
			nerova transaction create settlement --output %s --payment-id %s --file %s $SIGNERS
			for name in low high; do nerova transaction sign --key $name.key %[1]s; done`, path, id, writeLines(t, rows...)))
	}
	signSettlement("first.json", "trade-1", high, low)
	signSettlement("reordered.json", "trade-1", low, high)
	p.requireExitCode(0, "nerova transaction submit first.json")
	require.Contains(t, p.requireExitCode(exitCodeKeyConsumed, "nerova transaction submit reordered.json"), "paid by an earlier transaction")
	signSettlement("canceled.json", "trade-2", high, low)
	cancel := "nerova cancel --asset EUR --transaction canceled.json --key "
	require.Contains(t, p.requireExitCode(exitCodeUsage, cancel+"high.key"), "only account "+low.PublicKey().Address().String())
	p.requireExitCode(0, cancel+"low.key")
	require.Contains(t, p.requireExitCode(exitCodeTransactionFailed, "nerova transaction submit canceled.json"), "key_canceled")

	trade := client.Payment{ID: "trade-3", Operation: settlement.Settlement{Legs: []settlement.Leg{
		{From: high.PublicKey().Address(), To: recipient, Amount: twoEuros.Amount}, {From: low.PublicKey().Address(), To: recipient, Amount: twoEuros.Amount},
	}}}
	_, err = p.ledger.CancelPayment(t.Context(), trade, high)
	require.ErrorContains(t, err, "belongs to account "+low.PublicKey().Address().String())
	result, err = p.ledger.CancelPayment(t.Context(), trade, low)
	require.NoError(t, err)
	require.Equal(t, client.PaymentCanceled, result.Status)
	result, err = p.ledger.PayOnce(t.Context(), trade, high, low)
	require.NoError(t, err)
	require.Equal(t, client.PaymentCanceled, result.Status)
	trade.ID = "trade-4"
	result, err = p.ledger.PayOnce(t.Context(), trade, high, low)
	require.NoError(t, err)
	require.True(t, result.IsPaid)
	require.Equal(t, "3100", p.getUnits(recipient, 0))
}

func TestCommandsReturnAStoredReceiptWithoutQuorum(t *testing.T) {
	t.Parallel()
	p := startKeyedPayer(t)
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
