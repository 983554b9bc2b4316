package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/keyfile"
	"nerova.example/ledger/protocol"
)

func init() { registerCommand(newTransferCommand) }

type transferFlags struct{ keyFile, recipient, amount, asset string }

// buildOperationFunc applies the flags of later protocol versions to a transfer.
type buildOperationFunc func(protocol.Transfer) (protocol.Operation, error)

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer --key FILE --to ADDRESS --amount AMOUNT",
		Short: "Sign and submit a transfer, and verify its final receipt",
		Long: "Sign and submit a transfer, and verify its final receipt.\n\n" +
			"Each run is a new payment. If a run ends without an answer, get its outcome\n" +
			"with 'nerova receipt wait' before paying again.",
		Example: "  nerova transfer --home node0 --key alice.key --to nrv5c1e... --amount 12.50 --asset EUR",
		Args:    cobra.NoArgs,
	}
	var values transferFlags
	flags := command.Flags()
	flags.StringVar(&values.keyFile, "key", "", "key `file` of the sender")
	flags.StringVar(&values.recipient, "to", "", "`address` of the recipient")
	flags.StringVar(&values.amount, "amount", "", "`decimal` amount, such as 12.50; it is never rounded")
	flags.StringVar(&values.asset, "asset", "", "asset `code` or ID; optional if the network has one asset")
	for _, name := range []string{"key", "to", "amount"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	buildOperation := addReferenceFlag(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		transaction, err := values.signTransfer(command, ledger, buildOperation)
		if err != nil {
			return err
		}
		if !isJSONOutput(command) {
			fmt.Fprintf(command.ErrOrStderr(), "Submitting transaction %s\n", transaction.ID())
		}
		receipt, err := ledger.Submit(command.Context(), transaction)
		return reportReceipt(command, transaction.ID(), receipt, err)
	})
	return command
}

func (f transferFlags) signTransfer(command *cobra.Command, ledger *client.Client, buildOperation buildOperationFunc) (*protocol.Transaction, error) {
	recipient, err := protocol.ParseAddress(f.recipient)
	if err != nil {
		return nil, newUsageError("--to: %w", err)
	}
	key, err := keyfile.Load(f.keyFile)
	if err != nil {
		return nil, err
	}
	// The scale is proven, or a node could multiply the amount by a power of ten.
	assets, err := ledger.GetAssets(command.Context())
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted: read the assets: %w", err)
	}
	assetID, err := findAsset(assets, f.asset)
	if err != nil {
		return nil, err
	}
	amount, err := protocol.ParseDecimal(f.amount, assets[assetID].Scale)
	if err != nil {
		return nil, newUsageError("--amount in %s: %w", assets[assetID].Code, err)
	}
	if amount.IsZero() {
		return nil, newUsageError("--amount is 0, expected a positive amount")
	}
	operation, err := buildOperation(protocol.Transfer{To: recipient, Asset: assetID, Amount: amount})
	if err != nil {
		return nil, err
	}
	return ledger.Sign(operation, key)
}
