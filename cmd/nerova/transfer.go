package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const repetitionHelp = "A --payment-id is paid at most once, however often and wherever the command runs. Other\n" +
	"contents under a paid ID are a conflict.\nWithout it, each run is a new payment: if a run ends without an answer, get\n" +
	"its outcome with 'nerova receipt wait' before running it again."

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer --key FILE (--to ADDRESS --amount AMOUNT | --file CSV | --file XML --accounts CSV)",
		Short: "Pay one recipient, a CSV file or a pain.001, and verify the receipts",
		Long: "Pay one recipient, a CSV file or a pain.001, and verify the receipts.\n\nWith --to:\n" + repetitionHelp + "\n\nWith --file:\n" +
			"The columns are payment_id, to, amount, and optionally asset, reference and created_at.\n" +
			"Every row is validated before any is sent. The account pays each ID once, however the\n" +
			"file is copied, split, merged or edited. Files need protocol version 4.\n\nWith --file and --accounts:\n" +
			"The file is an ISO 20022 pain.001, which is answered by a pain.002. Each --key pays for its own\n" +
			"account, or all for that of --from. A repetition pays nothing twice. It needs protocol version 6.",
		Example: "  nerova transfer --key alice.key --to nrv5c1e... --amount 12.50 --asset EUR --receipt rent.receipts\n" +
			"  nerova transfer --key alice.key --file payments.csv --dry-run\n" +
			"  nerova transfer --key alice.key --file payments.csv\n" +
			"  nerova transfer --key alice.key --file pain.001.xml --accounts accounts.csv",
		Args: cobra.NoArgs,
	}
	keyFiles, single, file := addSigningFlags(command), addPaymentFlags(command, protocol.KindTransfer), addPaymentFileFlags(command)
	message := addMessageFileFlags(command)
	if command.Flag(paymentIDFlag) != nil {
		command.MarkFlagsMutuallyExclusive("file", paymentIDFlag, idempotencyKeyFlag)
	}
	network := setClientAction(command, func(ledger *client.Client, _ []string) error {
		if command.Flag(accountsFlag).Changed {
			return message.payMessage(command, ledger, *keyFiles, file.path, file.options.IsDryRun)
		} else if command.Flag("file").Changed {
			return file.payFile(command, ledger, *keyFiles, single.asset)
		}
		return submitPayment(command, ledger, *keyFiles, single, single.buildOperation)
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
	keyFiles, values := addSigningFlags(command), addPaymentFlags(command, kind)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		return submitPayment(command, ledger, *keyFiles, values, values.buildOperation)
	})
	return command
}
