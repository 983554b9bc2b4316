package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

func newSettlementDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settlement --file CSV --signer PUBLIC_KEY... --output FILE",
		Short: "Write an unsigned atomic settlement of 2 to 16 legs",
		Long: "Write an unsigned atomic settlement of 2 to 16 legs. The file has the columns from,\n" +
			"to, asset and amount. Give --signer for the signers of every debited account, in any order.\nIt needs protocol version 3. " +
			"A payment ID belongs to the lowest debited address, and\n--idempotency-key to the first leg's payer, who must have that address. Only that account can cancel the settlement.",
		Example: "  nerova transaction create settlement --file legs.csv --signer nrvpub3b6a... --signer nrvpub8f40... --output swap.json",
	}
	path := command.Flags().String("file", "", "CSV `file` of the legs")
	cobra.CheckErr(command.MarkFlagRequired("file"))
	format, details := addCSVFlags(command), addDetailFlags(command, settlement.Kind)
	var operation settlement.Settlement
	listOperations := func(*cobra.Command, *client.Client, protocol.Address) ([]protocol.Operation, error) {
		return []protocol.Operation{operation}, nil
	}
	return setCreateAction(command, listOperations, func(ledger *client.Client, keys []protocol.PublicKey) (_ protocol.Operation, _ []protocol.PublicKey, err error) {
		if format.Assets, err = fetchAssets(command, ledger); err != nil {
			return nil, nil, err
		}
		if operation, err = readLegs(*path, *format); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", *path, err)
		}
		if command.Flags().Changed(idempotencyKeyFlag) {
			if operation, err = selectKeyOwner(command.Context(), ledger, operation, details.keyText); err != nil {
				return nil, nil, err
			}
		}
		detailed, err := details.attachDetails(command, ledger, operation, operation.Legs[0].From)
		if err != nil {
			return nil, nil, err
		}
		return authorizeOperation(command, ledger, detailed, operation.Legs[0].From, keys)
	})
}

// selectKeyOwner puts a payer who has closed the key in front, so that reordered legs cannot pay it again.
// While the key is open it requires the lowest payer in front, because the ledger would pay two orders that are submitted at once.
// It does not reorder those legs itself: an earlier release would give the same file to another payer.
func selectKeyOwner(ctx context.Context, ledger *client.Client, operation settlement.Settlement, keyText string) (settlement.Settlement, error) {
	key, err := parseIdempotencyKey(keyText)
	if err != nil {
		return operation, err
	}
	owner, status, err := findKeyOwner(ctx, ledger, operation, key)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		err = nil // An unsigned file pays nothing, and its submission requires the check.
	}
	if lowest := payment.OrderLegs(operation).(settlement.Settlement).Legs[0].From; err == nil && status == keyed.StatusOpen && owner != lowest {
		err = newUsageError("with --%s, the first leg must debit the lowest debited address, %s, or another order of the legs could pay the key again: "+
			"move such a leg to the top, or use --%s", idempotencyKeyFlag, lowest, paymentIDFlag)
	}
	return payment.MoveLegToFront(operation, owner).(settlement.Settlement), err
}

// findKeyOwner returns the first payer who has consumed key, or else canceled it, or else the first leg's payer.
// It also returns the denial of a read if that could hide a payment.
func findKeyOwner(ctx context.Context, ledger *client.Client, operation settlement.Settlement, key protocol.IdempotencyKey) (protocol.Address, keyed.Status, error) {
	owner, ownerStatus := operation.Legs[0].From, keyed.StatusOpen
	var firstPayerDenial, otherPayerDenial error
	for _, payer := range operation.ListSigners() {
		status, err := ledger.GetKeyStatus(ctx, payer, key)
		switch isDenied := connect.CodeOf(err) == connect.CodePermissionDenied; {
		case isDenied && payer == operation.Legs[0].From:
			firstPayerDenial = describeUnreadableKey(payer, key, err)
		case isDenied:
			otherPayerDenial = describeUnreadableKey(payer, key, err)
		case err != nil:
			return owner, ownerStatus, describeUnreadableKey(payer, key, err)
		case status.Status == keyed.StatusConsumed:
			return payer, status.Status, nil
		case status.Status == keyed.StatusCanceled && ownerStatus == keyed.StatusOpen:
			owner, ownerStatus = payer, status.Status
		}
	}
	if ownerStatus == keyed.StatusOpen {
		return owner, ownerStatus, otherPayerDenial // The ledger checks the key of the first leg's payer.
	}
	return owner, ownerStatus, cmp.Or(otherPayerDenial, firstPayerDenial)
}

// checkOtherPayers rejects a settlement whose plain key another payer has closed since the draft was
// created. The ledger would execute it, because it reads only the key of the first leg's payer.
func checkOtherPayers(command *cobra.Command, ledger *client.Client, draft *offline.Draft) error {
	ctx, contents, flags := command.Context(), draft.Payment, command.Flags()
	// The flags take precedence, because the file of an earlier build does not record the kind of its key.
	hasPlainKey := flags.Changed(idempotencyKeyFlag) || (draft.HasPlainKey() && !flags.Changed(paymentIDFlag))
	if contents.Kind != "settlement" || !hasPlainKey {
		return nil
	}
	operation := contents.BuildOperation().(settlement.Settlement)
	if len(operation.ListSigners()) == 1 {
		return nil
	}
	owner, status, err := findKeyOwner(ctx, ledger, operation, contents.Key)
	switch {
	case err != nil:
		return explainFailedKeyRead(draft, err)
	case owner == contents.Account:
		return nil
	case status == keyed.StatusCanceled:
		return fmt.Errorf("nothing was submitted, because payer %s has canceled idempotency key %s; "+
			"the signed file stays valid until it expires or account %s runs 'nerova cancel --transaction'", owner, contents.Key, contents.Account)
	}
	reordered, err := payment.AttachDetails(payment.MoveLegToFront(operation, owner), contents.Key, contents.Reference)
	if err != nil {
		return err
	}
	code, subject := exitKeyConsumed, "an earlier payment"
	if resolutions, err := ledger.ResolvePayments(ctx, owner, []protocol.Operation{reordered}); err != nil {
		return explainFailedComparison(contents.Key, err)
	} else if resolutions[0].Status == client.PaymentConflict {
		code, subject = exitConflict, "a payment with other contents"
	}
	return &exitError{code: code, cause: fmt.Errorf("nothing was submitted, because %s has consumed idempotency key %s of payer %s", subject, contents.Key, owner)}
}

func readLegs(path string, format csvfile.Options) (operation settlement.Settlement, err error) {
	input, err := os.Open(path)
	if err != nil {
		return operation, err
	}
	defer input.Close()
	for row, err := range csvfile.ReadPayments(input, format) {
		switch {
		case err != nil:
			return operation, err
		case row.From == nil:
			return operation, errors.New(`file has no column "from"`)
		case row.Reference != "":
			return operation, fmt.Errorf("line %d: a leg cannot carry a reference; give the settlement one with --reference", row.Line)
		case len(operation.Legs) == settlement.MaxLegs:
			return operation, fmt.Errorf("line %d: a settlement has at most %d legs", row.Line, settlement.MaxLegs)
		}
		operation.Legs = append(operation.Legs, settlement.Leg{From: *row.From, To: row.Address, Asset: row.Asset, Amount: row.Amount})
	}
	if len(operation.Legs) == 0 {
		return operation, errors.New("file has no row below its header")
	}
	return operation, nil
}
