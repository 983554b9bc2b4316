package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
)

func init() {
	registerCommand(newTransferCommand)
	registerCommand(newMintCommand)
	registerCommand(newBurnCommand)
}

const repetitionHelp = "Each run is a new transaction. If a run ends without an answer, get its outcome\n" +
	"with 'nerova receipt wait' before running it again."

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer --key FILE (--to ADDRESS --amount AMOUNT | --file CSV)",
		Short: "Pay one recipient or a CSV file, and verify the receipts",
		Long: "Pay one recipient or a CSV file, and verify the receipts.\n\nWith --to:\n" + repetitionHelp + "\n\nWith --file:\n" +
			"The columns are to, amount, and optionally asset and reference. Every row is\n" +
			"validated before any is sent. Running the command again never pays a row twice,\n" +
			"and a copy of a paid file is refused on any machine. To pay the same rows again\n" +
			"on purpose, give each payment its own --label.",
		Example: "  nerova transfer --key alice.key --to nrv5c1e... --amount 12.50 --asset EUR --receipt rent.receipts\n" +
			"  nerova transfer --key alice.key --file payments.csv --dry-run\n" +
			"  nerova transfer --key alice.key --file payments.csv",
		Args: cobra.NoArgs,
	}
	single, file := addSignedPaymentFlags(command, protocol.KindTransfer), addPaymentFileFlags(command)
	network := setClientAction(command, func(ledger *client.Client, _ []string) error {
		if command.Flag("file").Changed {
			return file.payFile(command, ledger, single.keyFile, single.asset)
		}
		return single.submitPayment(command, ledger)
	})
	command.PreRunE = func(command *cobra.Command, _ []string) error { return selectTransferMode(command, network) }
	return command
}

func newMintCommand() *cobra.Command {
	return setIssuerAction(protocol.KindMint, &cobra.Command{
		Use:     "mint --key FILE --to ADDRESS --amount AMOUNT",
		Short:   "Add to an asset's supply, as its issuer",
		Example: "  nerova mint --key issuer.key --to nrv5c1e... --amount 1000000 --asset EUR",
	})
}

func newBurnCommand() *cobra.Command {
	return setIssuerAction(protocol.KindBurn, &cobra.Command{
		Use:     "burn --key FILE --amount AMOUNT",
		Short:   "Remove a part of the issuer's own balance from an asset's supply",
		Example: "  nerova burn --key issuer.key --amount 1000000 --asset EUR",
	})
}

func setIssuerAction(kind protocol.Kind, command *cobra.Command) *cobra.Command {
	command.Long, command.Args = command.Short+".\n\n"+repetitionHelp, cobra.NoArgs
	values := addSignedPaymentFlags(command, kind)
	setClientAction(command, func(ledger *client.Client, _ []string) error { return values.submitPayment(command, ledger) })
	return command
}

type signedPaymentFlags struct {
	*paymentFlags
	keyFile string
}

func addSignedPaymentFlags(command *cobra.Command, kind protocol.Kind) *signedPaymentFlags {
	f := &signedPaymentFlags{}
	command.Flags().SortFlags = false
	command.Flags().StringVar(&f.keyFile, "key", "", "key `file` of the signer")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	f.paymentFlags = addPaymentFlags(command, kind)
	addReceiptFlag(command)
	return f
}

func (f *signedPaymentFlags) submitPayment(command *cobra.Command, ledger *client.Client) error {
	key, err := keyfile.Load(f.keyFile)
	if err != nil {
		return err
	}
	operation, err := f.buildOperation(command, ledger, key.PublicKey())
	if err != nil {
		return err
	}
	transaction, err := ledger.Sign(operation, key)
	if err != nil {
		return err
	}
	return submitTransaction(command, ledger, transaction)
}

func submitTransaction(command *cobra.Command, ledger *client.Client, transaction *protocol.Transaction) error {
	if err := checkReceiptFlag(command); err != nil {
		return err
	}
	printNotice(command, "Submitting transaction "+transaction.ID().String())
	receipt, err := ledger.Submit(command.Context(), transaction)
	if err == nil {
		// An error exit would invite a second payment.
		if err := saveReceipt(command, ledger, client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt}); err != nil {
			printWarning(command, "the transaction is committed, but --receipt was not written; use 'nerova receipt wait': "+err.Error())
		}
	}
	return reportReceipt(command, transaction.ID(), receipt, err)
}
