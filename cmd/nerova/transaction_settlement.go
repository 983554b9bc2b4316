package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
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
			"A payment ID belongs to the lowest debited address, and\n--idempotency-key to the first leg's payer. Only that account can cancel the settlement.",
		Example: "  nerova transaction create settlement --file legs.csv --signer nrvpub3b6a... --signer nrvpub8f40... --output swap.json",
	}
	path := command.Flags().String("file", "", "CSV `file` of the legs")
	cobra.CheckErr(command.MarkFlagRequired("file"))
	format, details := addCSVFlags(command), addDetailFlags(command, settlement.Kind)
	return setCreateAction(command, func(ledger *client.Client, keys []protocol.PublicKey) (_ protocol.Operation, _ []protocol.PublicKey, err error) {
		if format.Assets, err = fetchAssets(command, ledger); err != nil {
			return nil, nil, err
		}
		operation, err := readLegs(*path, *format)
		if err != nil {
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
func selectKeyOwner(ctx context.Context, ledger *client.Client, operation settlement.Settlement, keyText string) (settlement.Settlement, error) {
	key, err := parseIdempotencyKey(keyText)
	if err != nil {
		return operation, err
	}
	ordered := operation
	for _, payer := range slices.Backward(operation.ListSigners()) {
		status, err := ledger.GetKeyStatus(ctx, payer, key)
		switch {
		case connect.CodeOf(err) == connect.CodePermissionDenied:
			// A limited token cannot read the other payers.
		case err != nil:
			return operation, fmt.Errorf("read the status of --%s for account %s: %w", idempotencyKeyFlag, payer, err)
		case status.Status == keyed.StatusConsumed:
			return payment.MoveLegToFront(operation, payer).(settlement.Settlement), nil
		case status.Status == keyed.StatusCanceled:
			ordered = payment.MoveLegToFront(operation, payer).(settlement.Settlement)
		}
	}
	return ordered, nil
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
