package e2e

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

func TestCancelsAndConflictsBesideRelease4AreTrue(t *testing.T) {
	t.Parallel()
	const exitCodeError, exitCodeKeyConsumed, exitCodeConflict = 1, 6, 7
	shared, treasury := startKeyedPayer(t), loadgen.DeriveKey(0)
	oldBinary, fromFlag := getReleasePath(4), " --from "+treasury.PublicKey().Address().String()
	signerFlags := " --signer " + treasury.PublicKey().String() + fromFlag
	transfer, createDraft := " transfer --key treasury.key"+fromFlag, " transaction create transfer"+signerFlags
	const cancelDraft = "nerova cancel --key treasury.key --asset EUR --transaction "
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
	runCase("recreated_file", "0", func(p *payer, flags string) {
		p.requireExitCode(exitCodeError, oldBinary+createDraft+flags+" --output old.json; "+cancelDraft+"old.json")
		p.requireExitCode(0, "nerova"+createDraft+flags+" --output new.json; nerova transaction sign --key treasury.key new.json")
		p.requireExitCode(exitCodeTransactionFailed, "nerova transaction submit new.json")
		require.Contains(p.t, p.requireExitCode(exitCodeError, cancelDraft+"new.json"), "nerova cancel --payment-id")
		p.requireExitCode(0, "nerova transaction create cancel --asset EUR --transaction new.json --output second.json"+signerFlags+
			"; nerova transaction sign --key treasury.key second.json")
		require.Contains(p.t, p.requireExitCode(exitCodeError, "nerova transaction submit second.json"), "nerova cancel --payment-id")
		p.requireExitCode(0, "nerova cancel --key treasury.key"+fromFlag+flags)
		p.requireExitCode(exitCodeTransactionFailed, "nerova"+transfer+flags+" --reference other")
	})
	runCase("offline_cancel", "100", func(p *payer, flags string) {
		p.requireExitCode(0, oldBinary+createDraft+flags+" --output paid.json; nerova"+transfer+flags)
		p.requireExitCode(0, "nerova transaction create cancel --asset EUR --transaction paid.json --output cancel.json"+signerFlags+
			"; nerova transaction sign --key treasury.key cancel.json")
		require.Regexp(p.t, "may be paid or open.*cancel the new file", p.requireExitCode(exitCodeError, "nerova transaction submit cancel.json"))
	})
	runCase("paid_after_creation", "100", func(p *payer, flags string) {
		p.requireExitCode(0, "nerova"+createDraft+flags+" --output late.json; nerova transaction sign --key treasury.key late.json")
		p.requireExitCode(0, oldBinary+transfer+flags+" --reference other")
		require.Equal(p.t, "100", p.getUnits(recipient, 0))
		p.requireExitCode(exitCodeConflict, "nerova transaction submit late.json")
		p.requireExitCode(exitCodeKeyConsumed, cancelDraft+"late.json")
	})
	runCase("canceled_and_corrected", "100", func(p *payer, flags string) {
		p.requireExitCode(exitCodeError, oldBinary+createDraft+flags+" --output wrong.json; "+cancelDraft+"wrong.json")
		p.requireExitCode(0, oldBinary+transfer+flags+" --reference other")
		require.Equal(p.t, "100", p.getUnits(recipient, 0))
		p.requireExitCode(exitCodeConflict, "nerova"+transfer+flags)
	})
	runCase("unheld_asset", "0", func(p *payer, _ string) {
		p.requireExitCode(0, "nerova key create small.key")
		key, err := keyfile.Load(p.getPath("small.key"))
		require.NoError(p.t, err)
		p.requireExitCode(0, fmt.Sprint("nerova", transfer, " --asset EUR --amount 1 --to ", key.PublicKey().Address()))
		require.Equal(p.t, "100", p.getUnits(key.PublicKey().Address(), 0))
		contents := fmt.Sprint(" --from ", key.PublicKey().Address(), " --asset 1 --amount 1 --to ", recipient)
		p.requireExitCode(0, "nerova cancel --key small.key --payment-id command"+contents)
		p.requireExitCode(0, fmt.Sprint("nerova transaction create cancel --output unheld.json --payment-id file --signer ", key.PublicKey(), contents,
			"; nerova transaction sign --key small.key unheld.json; nerova transaction submit unheld.json"))
		call := client.Payment{ID: "call", Operation: protocol.Transfer{To: recipient, Asset: 1, Amount: protocol.NewAmount(1)}}
		result, err := p.ledger.CancelPayment(p.t.Context(), call, key)
		require.NoError(p.t, err)
		require.Equal(p.t, client.PaymentCanceled, result.Status)
	})
	runCase("id_of_a_counterparty", "500", func(p *payer, _ string) {
		signers := []protocol.Signer{treasury, loadgen.DeriveKey(1)}
		var legs []settlement.Leg
		for _, signer := range signers {
			legs = append(legs, settlement.Leg{From: signer.PublicKey().Address(), To: recipient, Amount: protocol.NewAmount(100)})
		}
		counterparty := signers[0]
		if bytes.Compare(legs[0].From[:], legs[1].From[:]) < 0 {
			counterparty = signers[1]
		}
		payAsRelease4 := func(id string, operation protocol.Operation) {
			operation, err := payment.AttachDetails(operation, payment.DeriveRelease4Key(id, operation, ""), "")
			require.NoError(p.t, err)
			transaction, err := p.ledger.SignFor(counterparty.PublicKey().Address(), operation, counterparty)
			require.NoError(p.t, err)
			_, err = p.ledger.Submit(p.t.Context(), transaction)
			require.NoError(p.t, err)
		}
		payAsRelease4("shared", protocol.Transfer{To: recipient, Amount: protocol.NewAmount(100)})
		_, err := p.ledger.PayOnce(p.t.Context(), client.Payment{ID: "shared", Operation: settlement.Settlement{Legs: legs}}, signers...)
		require.NoError(p.t, err)

		leg := settlement.Leg{From: counterparty.PublicKey().Address(), To: recipient, Amount: protocol.NewAmount(100)}
		payAsRelease4("extended", settlement.Settlement{Legs: []settlement.Leg{leg, leg}})
		_, err = p.ledger.PayOnce(p.t.Context(), client.Payment{ID: "extended", Operation: settlement.Settlement{Legs: legs}}, signers...)
		require.ErrorIs(p.t, err, client.ErrPaymentConflict, "a correction adds the payer with the lowest address")
	})
}
