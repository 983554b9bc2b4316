package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const (
	transactionFlag   = "transaction"
	cancelTargetUsage = "(--from ADDRESS --payment-id ID | --transaction FILE | --idempotency-key SERIES:INDEX)"
)

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --key FILE " + cancelTargetUsage,
		Short: "Close a payment ID or an idempotency key of an account",
		Long: "Close a payment ID or an idempotency key of an account. Exit code 0 proves that no payment\n" +
			"of the account with it has succeeded or ever will. Exit code 6 means that one succeeded first.\n" +
			"--payment-id does not see what a client of release 4 paid, which derived another key.\n\n" +
			"The key of a settlement belongs to only one of its payers. Cancel a settlement with\n" +
			"--transaction, which refuses every other account.",
		Example: "  nerova cancel --from nrv5c1e... --key alice.key --payment-id rent-2027-01 --asset EUR\n" +
			"  nerova cancel --key alice.key --transaction swap.json --asset EUR",
		Args: cobra.NoArgs,
	}
	keyFiles, build := addSigningFlags(command), addCancelFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error { return signAndSubmit(command, ledger, *keyFiles, build) })
	return command
}

func newCancelDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --signer PUBLIC_KEY " + cancelTargetUsage + " --output FILE",
		Short:   "Write an unsigned cancel of a payment ID or an idempotency key",
		Example: "  nerova transaction create cancel --from nrv5c1e... --signer nrvpub3b6a... --payment-id rent-2027-01 --asset EUR --output cancel.json",
	}
	return setAccountDraftAction(command, addCancelFlags(command))
}

func addCancelFlags(command *cobra.Command) buildOperationFunc {
	flags := command.Flags()
	flags.String(paymentIDFlag, "", "payment `ID` to close")
	flags.String(transactionFlag, "", "transaction `file` whose idempotency key to close")
	flags.String(idempotencyKeyFlag, "", "`SERIES:INDEX` to close")
	assetName := flags.String("asset", "", "`code` or ID of any asset that the account has held or issues; optional if the network has one")
	command.MarkFlagsOneRequired(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	return func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		key, err := parseCancelTarget(command, ledger, sender)
		if err != nil {
			return nil, err
		}
		assets, err := fetchAssets(command, ledger)
		if err != nil {
			return nil, err
		}
		asset, err := findAsset(assets, *assetName)
		return keyed.Cancel{Key: key, Asset: asset}, err
	}
}

// parseCancelTarget returns the idempotency key of sender that the flags name.
func parseCancelTarget(command *cobra.Command, ledger *client.Client, sender protocol.Address) (key protocol.IdempotencyKey, _ error) {
	if flag := command.Flag(paymentIDFlag); flag.Changed {
		// Otherwise a signer of a shared account could close the ID of their own account, and take the payment to be stopped.
		if !command.Flags().Changed(fromFlag) {
			return key, newUsageError("--%s requires --%s, the account that would pay it", paymentIDFlag, fromFlag)
		}
		return parsePaymentID(flag.Value.String())
	} else if flag := command.Flag(idempotencyKeyFlag); flag.Changed {
		return parseIdempotencyKey(flag.Value.String())
	}
	draft, err := offline.LoadDraft(command.Flag(transactionFlag).Value.String(), ledger.GetGenesisHash())
	switch {
	case err != nil:
		return key, err
	case draft.Payment.Key.IsZero():
		return key, newUsageError("--transaction has no idempotency key, so it can execute until its expiry at %s", formatUnixMs(draft.Body.ExpiryMs))
	case draft.Payment.Account != sender:
		return key, newUsageError("only account %s can cancel --transaction, but the signer is account %s", draft.Payment.Account, sender)
	}
	return draft.Payment.Key, nil
}
