package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

const (
	originalIDFlag     = "original-id"
	originalAmountFlag = "original-amount"
)

var returnCommand = operationCommand{
	name: "return", usage: "--payer ADDRESS --original-id ID --payment-id ID --amount AMOUNT", short: "Repay a part of a transfer or a settled hold to its payer",
	help: "Only the payee returns a payment, and in total at most its amount. The return has its own\n" +
		"--payment-id, which is paid at most once. Returns need protocol version 6.",
	example: "--payer nrv5c1e... --original-id order-17 --payment-id refund-17 --amount 2.50", addFlags: addReturnFlags,
}

func addReturnFlags(command *cobra.Command, _ bool) buildOperationFunc {
	flags := command.Flags()
	flags.String(payerFlag, "", "`address` of the account that made the original payment")
	originalID := flags.String(originalIDFlag, "", "payment `ID` of the original")
	details := addPaymentIDFlags(command, "return")
	flags.String("amount", "", "`decimal` amount to repay")
	reason := flags.String("reason", "", "`text` of at most 140 bytes")
	flags.String(originalAmountFlag, "", "`decimal` amount of the original, which is needed only if no node has its block")
	flags.String("original-reference", "", "reference `text` of the original, with --"+originalAmountFlag)
	flags.String("asset", "", "asset `code` or ID of the original; optional unless --"+originalAmountFlag+" needs it")
	markFlagsRequired(command, payerFlag, originalIDFlag, "amount")
	return func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		own, err := details.buildPayment(command, sender)
		if err != nil {
			return nil, err
		} else if err := record.ValidateID(*originalID); err != nil {
			return nil, newUsageError("--%s: %w", originalIDFlag, err)
		}
		repayment := client.Return{ID: own.ID, From: own.From, Reference: own.Reference, CreatedAt: own.CreatedAt, OriginalID: *originalID, Reason: *reason}
		if repayment.Payer, err = parsePayer(command); err != nil {
			return nil, err
		} else if repayment.Original, err = selectOriginal(command, ledger, sender, repayment); err != nil {
			return nil, err
		} else if repayment.Amount, err = parseAmountFlag(command, ledger, "amount", repayment.Original.Asset); err != nil {
			return nil, err
		}
		operation, err := repayment.BuildOperation(sender)
		return operation, convertToUsageError(err)
	}
}

// selectOriginal returns the original that the flags state, or else looks it up.
func selectOriginal(command *cobra.Command, ledger *client.Client, payee protocol.Address, repayment client.Return) (*client.OriginalPayment, error) {
	flags, stated := command.Flags(), &client.OriginalPayment{}
	if flags.Changed(originalAmountFlag) || flags.Changed("asset") {
		assets, err := fetchAssets(command, ledger)
		if err != nil {
			return nil, err
		} else if stated.Asset, err = findAsset(assets, command.Flag("asset").Value.String()); err != nil {
			return nil, err
		}
	}
	if flags.Changed(originalAmountFlag) {
		var err error
		stated.ID, stated.Reference = repayment.OriginalID, command.Flag("original-reference").Value.String()
		stated.Amount, err = parseAmountFlag(command, ledger, originalAmountFlag, stated.Asset)
		return stated, err
	} else if flags.Changed("original-reference") {
		return nil, newUsageError("--original-reference requires --%s", originalAmountFlag)
	}
	switch found, err := ledger.FindOriginal(command.Context(), payee, repayment); {
	case errors.Is(err, client.ErrPaymentConflict):
		return nil, &exitError{code: exitConflict, cause: fmt.Errorf("nothing was submitted: %w", err)}
	case err != nil:
		return nil, fmt.Errorf("nothing was submitted: %w", err)
	case flags.Changed("asset") && found.Asset != stated.Asset:
		return nil, newUsageError("--asset has ID %d, but the original is in asset %d", stated.Asset, found.Asset)
	default:
		return found, nil
	}
}
