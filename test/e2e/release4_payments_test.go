package e2e

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

func TestReleases4And5PayOnce(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodeConflict = 1, 7
	shared, treasury := startKeyedPayer(t), loadgen.DeriveKey(0)
	oldBinary, fromFlag := getReleasePath(4), " --from "+treasury.PublicKey().Address().String()
	transfer := " transfer --key treasury.key" + fromFlag
	createDraft := " transaction create transfer --signer " + treasury.PublicKey().String() + fromFlag
	var recipient protocol.Address
	// runCase passes the flags of a payment of 1.00 EUR to a new recipient, with name as its ID.
	runCase := func(name, expectedUnits string, run func(p *payer, flags string)) {
		recipient[0]++
		t.Run(name, func(t *testing.T) {
			p := *shared
			p.t = t
			run(&p, " --asset EUR --amount 1 --to "+recipient.String()+" --payment-id "+name)
			require.Equal(t, expectedUnits, p.getUnits(recipient, 0))
		})
	}
	runCase("repeated_command", "100", func(p *payer, flags string) {
		p.requireExitCode(0, "nerova"+transfer+flags)
		p.requireExitCode(exitCodeTransactionFailed, oldBinary+transfer+flags)
		require.Contains(p.t, p.requireExitCode(0, "nerova"+transfer+flags), "paid by an earlier transaction")
	})
	runCase("repeated_call", "100", func(p *payer, flags string) {
		call := client.Payment{ID: "repeated_call", Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(100)}}
		_, err := p.ledger.PayOnce(p.t.Context(), call, treasury)
		require.NoError(p.t, err)
		p.requireExitCode(exitCodeTransactionFailed, oldBinary+transfer+flags)
	})
	runCase("failed_payment_stays_open", "100", func(p *payer, flags string) {
		const readAddress = `ADDRESS=$(nerova key show small.key | awk '/^Address/ {print $2}'); `
		fund := readAddress + "nerova" + transfer + " --asset EUR --amount 0.60 --to $ADDRESS; "
		pay := "nerova transfer --key small.key --from $ADDRESS"
		p.requireExitCode(exitCodeTransactionFailed, "nerova key create small.key; "+fund+pay+flags)
		file := writeLines(p.t, "payment_id,to,asset,amount", "failed_payment_stays_open,"+recipient.String()+",EUR,1.00")
		require.Contains(p.t, p.requireExitCode(0, fund+pay+" --dry-run --file "+file), "not_sent")
		key, err := keyfile.Load(p.getPath("small.key"))
		require.NoError(p.t, err)
		oldKey := payment.DeriveRelease4Key("failed_payment_stays_open", protocol.Transfer{To: recipient, Amount: protocol.NewAmount(100)}, "")
		require.Regexp(p.t, ":0 +open", p.requireExitCode(0, fmt.Sprint("nerova idempotency-key status ", key.PublicKey().Address(), " ", oldKey)),
			"earlier builds would report the open ID as canceled")
		p.requireExitCode(0, readAddress+pay+flags)
	})
	runCase("corrected_reference", "100", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+transfer+flags+" --reference Rnet")
		require.Contains(p.t, p.requireExitCode(exitCodeConflict, "nerova"+transfer+flags+" --reference Rent"), "Rnet")
	})
	runCase("corrected_row", "100", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+transfer+flags+" --reference Rnet")
		formatCommand := func(reference string) string {
			return "nerova" + transfer + " --file " + writeLines(p.t, "payment_id,to,asset,amount,reference", "corrected_row,"+recipient.String()+",EUR,1.00,"+reference)
		}
		require.Contains(p.t, p.requireExitCode(exitCodeError, formatCommand("Rent")), "with other contents")
		const exitCodePaidEarlier = 6
		p.requireExitCode(exitCodePaidEarlier, formatCommand("Rnet"))
	})
	runCase("corrected_mint", "100", func(p *payer, flags string) {
		mint := " mint --key treasury.key" + fromFlag + flags
		p.requireExitCode(0, oldBinary+mint+" --reference Rnet")
		p.requireExitCode(exitCodeConflict, "nerova"+mint+" --reference Rent")
	})
	runCase("repeated_with_a_receipt", "100", func(p *payer, flags string) {
		const exitCodeUsage, receipt = 2, " --receipt repeated.receipts"
		p.requireExitCode(0, "nerova"+transfer+flags+receipt+"; cp repeated.receipts expected.receipts")
		require.NotContains(p.t, p.requireExitCode(0, "nerova"+transfer+flags+receipt+"; cmp repeated.receipts expected.receipts"), "warning")
		p.requireExitCode(exitCodeUsage, "nerova"+transfer+flags+"-2"+receipt)
	})
	runCase("file_with_added_ids", "200", func(p *payer, _ string) {
		row := recipient.String() + ",EUR,1.00"
		p.requireExitCode(0, oldBinary+transfer+" --file "+writeLines(p.t, "to,asset,amount", row))
		pay := "nerova" + transfer + " --file " + writeLines(p.t, "payment_id,to,asset,amount", "row-1,"+row)
		require.Contains(p.t, p.requireExitCode(exitCodeError, pay), "line 2")
		require.Equal(p.t, "100", p.getUnits(recipient, 0))
		p.requireExitCode(0, pay+" --repeat-release-4-rows")
	})
	runCase("repeated_row", "100", func(p *payer, flags string) {
		p.requireExitCode(0, "nerova"+transfer+" --file "+writeLines(p.t, "payment_id,to,asset,amount", "repeated_row,"+recipient.String()+",EUR,1.00"))
		p.requireExitCode(exitCodeTransactionFailed, oldBinary+transfer+flags)
	})
	runCase("reordered_settlement", "200", func(p *payer, _ string) {
		signers := []protocol.Signer{treasury, loadgen.DeriveKey(1)}
		var legs []settlement.Leg
		for _, signer := range signers {
			legs = append(legs, settlement.Leg{From: signer.PublicKey().Address(), To: recipient, Amount: protocol.NewAmount(100)})
		}
		original := settlement.Settlement{Legs: legs}
		operation, err := payment.AttachDetails(original, payment.DeriveRelease4Key("trade", original, ""), "")
		require.NoError(p.t, err)
		transaction, err := p.ledger.SignFor(legs[0].From, operation, signers...)
		require.NoError(p.t, err)
		_, err = p.ledger.Submit(p.t.Context(), transaction)
		require.NoError(p.t, err)
		result, err := p.ledger.PayOnce(p.t.Context(), client.Payment{ID: "trade", Operation: payment.MoveLegToFront(original, legs[1].From)}, signers...)
		require.NoError(p.t, err)
		require.Equal(p.t, transaction.ID(), result.Consumer.Receipt.Result.ID)
	})
	runCase("settlement_of_a_new_asset", "0", func(p *payer, _ string) {
		const heldAsset, newAsset = 0, 1
		key, one := protocol.GenerateKey(), protocol.NewAmount(1)
		owner := key.PublicKey().Address()
		_, err := p.ledger.PayOnce(p.t.Context(), client.Payment{ID: "funds", Operation: protocol.Transfer{To: owner, Asset: heldAsset, Amount: one}}, treasury)
		require.NoError(p.t, err)
		legs := []settlement.Leg{{From: owner, To: recipient, Asset: newAsset, Amount: one}, {From: owner, To: recipient, Asset: heldAsset, Amount: one}}
		for id, legs := range map[string][]settlement.Leg{"trade": legs, "only-new-asset": {legs[0], legs[0]}} {
			result, err := p.ledger.CancelPayment(p.t.Context(), client.Payment{ID: id, Operation: settlement.Settlement{Legs: legs}}, key)
			require.NoError(p.t, err, id)
			require.Equal(p.t, client.PaymentCanceled, result.Status, id)
		}
	})
	runCase("settlement_of_a_new_payer", "100", func(p *payer, _ string) {
		key, amount := protocol.GenerateKey(), protocol.NewAmount(100)
		broker := key.PublicKey().Address()
		legs := []settlement.Leg{{From: broker, To: recipient, Amount: amount}, {From: treasury.PublicKey().Address(), To: broker, Amount: amount}}
		result, err := p.ledger.PayOnce(p.t.Context(), client.Payment{ID: "brokered", Operation: settlement.Settlement{Legs: legs}}, key, treasury)
		require.NoError(p.t, errors.Join(err, result.Release4KeyError))
	})
	runCase("old_draft", "100", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+createDraft+flags+" --output old.json")
		p.requireExitCode(0, "nerova"+createDraft+flags+" --output new.json; "+oldBinary+" transaction sign --key treasury.key new.json; nerova transaction submit new.json")
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction sign --key treasury.key old.json"), "earlier release")
		p.requireExitCode(0, oldBinary+" transaction sign --key treasury.key old.json")
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction submit old.json"), "earlier release")
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction submit old.json --payment-id old_draft"), "release 4 created it")
	})
	runCase("canceled_draft", "0", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+createDraft+flags+" --output canceled.json; "+oldBinary+" transaction sign --key treasury.key canceled.json")
		p.requireExitCode(0, "nerova cancel --key treasury.key"+fromFlag+flags)
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction submit canceled.json"), "earlier release")
		require.Contains(p.t, p.requireExitCode(exitCodeTransactionFailed, oldBinary+" transaction submit canceled.json"), "key_canceled")
	})
	runCase("draft_of_a_paid_id", "100", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+createDraft+flags+" --output paid.json; "+oldBinary+" transaction sign --key treasury.key paid.json; nerova"+transfer+flags)
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction submit paid.json"), "earlier release")
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova cancel --key treasury.key --asset EUR --transaction paid.json"), "may be paid or open")
	})
	runCase("after_a_large_block", "100", func(p *payer, flags string) {
		// The file has more entries than the search reads, and the payment follows it closely.
		p.writeInvoices("large.csv", protocol.Address{0, 1}, 1000)
		p.requireExitCode(0, oldBinary+payLegacyFileArguments+"large.csv; "+oldBinary+transfer+flags+" --reference Rnet")
		require.Equal(p.t, "100", p.getUnits(recipient, 0))
		require.NoError(p.t, p.ledger.WaitForHeight(p.t.Context(), p.ledger.GetVerifiedHeight()+65))
		p.requireExitCode(exitCodeConflict, "nerova"+transfer+flags+" --reference Rent")
	})
}

func TestRelease4AndOfflineSignersPayOnce(t *testing.T) {
	t.Parallel()
	p, treasury := startKeyedPayer(t), loadgen.DeriveKey(0).PublicKey()
	signer := " --signer " + treasury.String() + " --from " + treasury.Address().String()
	repeatWithRelease4 := func(id string, recipient protocol.Address) {
		p.requireExitCode(0, getReleasePath(4)+" transfer --key treasury.key --asset EUR --amount 1 --to "+recipient.String()+" --payment-id "+id+" || true")
		require.Equal(t, "100", p.getUnits(recipient, 0), "paid twice")
	}
	first, second := protocol.Address{1}, protocol.Address{2}
	p.requireExitCode(0, "nerova transaction create transfer --asset EUR --amount 1 --payment-id draft --output draft.json --to "+first.String()+signer+
		"; nerova transaction sign --key treasury.key draft.json; nerova transaction submit draft.json")
	repeatWithRelease4("draft", first)
	file := " --file " + writeLines(t, "payment_id,to,asset,amount", "approved,"+second.String()+",EUR,1.00")
	p.requireExitCode(0, "nerova approval create --output a.approval"+file+signer+"; nerova approval sign --key treasury.key a.approval; nerova transfer --approval a.approval"+file)
	repeatWithRelease4("approved", second)
	third := protocol.Address{3}
	contents := " --asset EUR --amount 1 --payment-id canceled --to " + third.String()
	p.requireExitCode(0, "nerova transaction create cancel --output cancel.json"+contents+signer+
		"; nerova transaction sign --key treasury.key cancel.json; nerova transaction submit cancel.json; "+getReleasePath(4)+" transfer --key treasury.key"+contents+" || true")
	require.Equal(t, "0", p.getUnits(third, 0), "paid after its cancel")

	const exitCodeKeyConsumed = 6
	payWithRelease4 := getReleasePath(4) + " transfer --key treasury.key"
	contents = " --asset EUR --amount 1 --to " + third.String() + " --payment-id "
	p.requireExitCode(0, "nerova transaction create transfer --output stopped.json"+contents+"stopped"+signer+
		"; nerova cancel --key treasury.key --asset EUR --transaction stopped.json")
	p.requireExitCode(exitCodeTransactionFailed, payWithRelease4+contents+"stopped")
	p.requireExitCode(0, "nerova transaction create cancel --output late.json"+contents+"late"+signer+
		"; nerova transaction sign --key treasury.key late.json; "+payWithRelease4+contents+"late")
	p.requireExitCode(exitCodeKeyConsumed, "nerova transaction submit late.json")

	fourth := protocol.Address{4}
	leg := treasury.Address().String() + "," + fourth.String() + ",EUR,1.00"
	create := " transaction create settlement --payment-id swap --signer " + treasury.String() + " --file " + writeLines(t, "from,to,asset,amount", leg, leg)
	p.requireExitCode(0, getReleasePath(4)+create+" --output old.json; "+getReleasePath(4)+" transaction sign --key treasury.key old.json; "+
		"nerova"+create+" --output new.json; nerova transaction sign --key treasury.key new.json; nerova transaction submit new.json")
	p.requireExitCode(exitCodeTransactionFailed, getReleasePath(4)+" transaction submit old.json")
	require.Equal(t, "200", p.getUnits(fourth, 0))
}

func TestRelease4CannotPayDuringAPayment(t *testing.T) {
	t.Parallel()
	p, recipient := startKeyedPayer(t), protocol.Address{1}
	signer := &delayedSigner{Signer: loadgen.DeriveKey(0), beforeSigning: sync.OnceFunc(func() {
		p.requireExitCode(0, getReleasePath(4)+" transfer --key treasury.key --asset EUR --amount 1 --payment-id race --to "+recipient.String())
	})}
	result, err := p.ledger.PayOnce(t.Context(), client.Payment{ID: "race", Operation: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(100)}}, signer)
	require.NoError(t, err)
	require.ErrorIs(t, result.Release4KeyError, client.ErrPaidByRelease4Too)
	units := p.getUnits(recipient, 0)
	knownissue.ExpectFailure(t, "paid twice", func(t require.TestingT) { require.Equal(t, "100", units, "paid twice") })
}

type delayedSigner struct {
	protocol.Signer
	beforeSigning func()
}

func (s *delayedSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	s.beforeSigning()
	return s.Signer.SignDigest(digest)
}
