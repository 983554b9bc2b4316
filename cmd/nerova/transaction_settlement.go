package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

func newSettlementDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settlement --file CSV --signer PUBLIC_KEY... --output FILE",
		Short: "Write an unsigned atomic settlement of 2 to 16 legs",
		Long: "Write an unsigned atomic settlement of 2 to 16 legs. The file has the columns from,\n" +
			"to, asset and amount. Give --signer for the signers of every debited account, in any order.\nIt needs protocol version 3. " +
			"A payment ID belongs to the lowest debited address, and only\nthat account can cancel it. Before protocol version 6, --idempotency-key needs its leg first.",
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
		if hasRecords, err := hasPaymentRecords(command, ledger); err != nil {
			return nil, nil, err
		} else if !hasRecords && command.Flags().Changed(idempotencyKeyFlag) {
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
		case row.CreatedMs != 0:
			return operation, fmt.Errorf("line %d: a leg cannot carry a creation time; give the settlement one with --%s", row.Line, createdAtFlag)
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
