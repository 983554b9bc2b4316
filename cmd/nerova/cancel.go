package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

const (
	transactionFlag   = "transaction"
	cancelTargetUsage = "(--transaction FILE | --from ADDRESS (--payment-id ID | --idempotency-key SERIES:INDEX))"
)

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --key FILE " + cancelTargetUsage,
		Short: "Close a payment ID or an idempotency key of an account",
		Long: "Close a payment ID or an idempotency key of an account. Exit code 0 proves that no payment\n" +
			"of the account with it has succeeded or ever will. Exit code 6 means that one succeeded first.\n" +
			"Pass the --created-at of a payment that has one. If release 4 may have paid the ID, also pass its\n" +
			"--to, --amount and --reference, which are required before protocol version 6. For a burn, --to is\nthe issuer.\n\n" +
			"The key of a settlement belongs to only one of its payers. Cancel a settlement with\n" +
			"--transaction, which refuses every other account.",
		Example: "  nerova cancel --from nrv5c1e... --key alice.key --payment-id rent-2027-01\n" +
			"  nerova cancel --key alice.key --transaction swap.json --asset EUR",
		Args: cobra.NoArgs,
	}
	keyFiles := addSigningFlags(command)
	contents, build := addCancelFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		if command.Flags().Changed(transactionFlag) {
			return cancelDraft(command, ledger, *keyFiles, build)
		}
		return submitPayment(command, ledger, *keyFiles, contents, build)
	})
	return command
}

func newCancelDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --signer PUBLIC_KEY " + cancelTargetUsage + " --output FILE",
		Short:   "Write an unsigned cancel of a payment ID or an idempotency key",
		Example: "  nerova transaction create cancel --from nrv5c1e... --signer nrvpub3b6a... --payment-id rent-2027-01 --output cancel.json",
	}
	contents, build := addCancelFlags(command)
	return setPaymentDraftAction(command, contents.listOperations, build)
}

func addCancelFlags(command *cobra.Command) (*paymentFlags, buildOperationFunc) {
	flags := command.Flags()
	contents := addPaymentQueryFlags(command, "payment `ID` to close")
	flags.String(transactionFlag, "", "transaction `file` whose payment ID or idempotency key to close")
	flags.StringVar(&contents.details.keyText, idempotencyKeyFlag, "", "`SERIES:INDEX` to close")
	command.Flag("asset").Usage += "; without --payment-id, any that the account has held or issues"
	command.MarkFlagsOneRequired(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	for _, name := range []string{"to", "amount", "reference", createdAtFlag} {
		command.MarkFlagsMutuallyExclusive(name, transactionFlag, idempotencyKeyFlag)
	}
	return contents, contents.buildCancel
}

func (f *paymentFlags) buildCancel(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	details, isRecorded, err := f.parseCancelTarget(command, ledger, sender)
	switch {
	case err != nil:
		return nil, err
	case !isRecorded:
		return f.buildKeyedCancel(command, ledger, sender, details)
	case f.hasContents(command):
		if err := f.checkUnpaid(command, ledger, sender); err != nil {
			return nil, err
		}
	}
	cancel := record.Cancel{Details: record.Details{ID: details.ID, Key: details.Key, CreatedMs: details.CreatedMs, IsAccountExplicit: command.Flags().Changed(fromFlag)}}
	if command.Flags().Changed("asset") {
		cancel.Asset, err = parseCancelAsset(command, ledger, sender)
	} else {
		cancel.Asset, err = findHeldAsset(command, ledger, sender)
	}
	return cancel, err
}

// checkUnpaid finds a payment of release 4 that the migration did not list. A cancel has no contents, so the ledger cannot.
func (f *paymentFlags) checkUnpaid(command *cobra.Command, ledger *client.Client, sender protocol.Address) error {
	operations, err := f.listOperations(command, ledger, sender)
	for _, operation := range operations {
		key := payment.DeriveRelease4Key(f.details.paymentID, operation, f.details.reference)
		if err := checkKeyUnconsumed(command, ledger, sender, key); err != nil {
			return err
		}
	}
	return err
}

// checkDraftUnpaid is checkUnpaid for a transaction file, whose ID an earlier release may also have paid under another of its payers.
func checkDraftUnpaid(command *cobra.Command, ledger *client.Client, draft *offline.Draft) error {
	if len(draft.Payment.Legs) == 0 {
		return nil
	}
	resolution, err := ledger.ResolveTransaction(command.Context(), draft.Body)
	if err != nil {
		return &exitError{code: exitNoAnswer, cause: fmt.Errorf("nothing was submitted: check whether the ID is paid: %w", err)}
	} else if slices.Contains([]client.PaymentStatus{client.PaymentPaid, client.PaymentConflict, client.PaymentConsumed}, resolution.Status) {
		return fmt.Errorf("nothing was submitted: %w", convertResultCode(protocol.ResultKeyConsumed, draft.Payment.Key))
	}
	return nil
}

func checkKeyUnconsumed(command *cobra.Command, ledger *client.Client, account protocol.Address, key protocol.IdempotencyKey) error {
	status, err := ledger.GetKeyStatus(command.Context(), account, key)
	if err != nil {
		return &exitError{code: exitNoAnswer, cause: fmt.Errorf("nothing was submitted: %w", describeUnreadableKey(account, key, err))}
	} else if status.Status == keyed.StatusConsumed {
		return fmt.Errorf("nothing was submitted, because release 4 has paid this ID: %w", convertResultCode(protocol.ResultKeyConsumed, key))
	}
	return nil
}

// parseCancelAsset returns the asset that a cancel by account names. With --payment-id,
// --asset is that of the payment, which account need not have held.
func parseCancelAsset(command *cobra.Command, ledger *client.Client, account protocol.Address) (protocol.AssetID, error) {
	assets, err := fetchAssets(command, ledger)
	if err != nil {
		return 0, err
	}
	asset, err := findAsset(assets, command.Flag("asset").Value.String())
	if err == nil && command.Flags().Changed(paymentIDFlag) {
		asset = ledger.SelectCancelAsset(command.Context(), account, asset)
	}
	return asset, err
}

// parseCancelTarget returns what the flags name, and whether its cancel has the format of payment records.
func (f *paymentFlags) parseCancelTarget(command *cobra.Command, ledger *client.Client, sender protocol.Address) (details record.Details, isRecorded bool, err error) {
	if flags := command.Flags(); flags.Changed(transactionFlag) {
		return loadCancelTarget(command, ledger, sender)
	} else if !flags.Changed(fromFlag) {
		// Otherwise a signer of a shared account could close the key of their own account, and take the payment to be stopped.
		return details, false, newUsageError("--%s or --%s requires --%s, the account that would pay it", paymentIDFlag, idempotencyKeyFlag, fromFlag)
	}
	if details, err = f.details.parseDetails(command); err == nil {
		isRecorded, err = selectFormat(command, ledger, details)
	}
	return details, isRecorded, err
}

// loadCancelTarget is parseCancelTarget for --transaction.
func loadCancelTarget(command *cobra.Command, ledger *client.Client, sender protocol.Address) (details record.Details, isRecorded bool, _ error) {
	draft, err := offline.LoadDraft(command.Flag(transactionFlag).Value.String(), ledger.GetGenesisHash())
	switch {
	case err != nil:
		return details, false, err
	case draft.Payment.Key.IsZero():
		return details, false, newUsageError("--transaction has no idempotency key, so it can execute until its expiry at %s", formatUnixMs(draft.Body.ExpiryMs))
	case draft.Payment.Account != sender:
		return details, false, newUsageError("only account %s can cancel --transaction, but the signer is account %s", draft.Payment.Account, sender)
	case draft.Payment.ID != "":
		return record.Details{ID: draft.Payment.ID, CreatedMs: draft.Payment.CreatedMs}, true, checkDraftUnpaid(command, ledger, draft)
	case draft.Payment.HasRecordFormat:
		return record.Details{Key: draft.Payment.Key}, true, nil
	}
	isRecorded, err = checkKeyedCancelTarget(command, ledger, draft)
	return record.Details{Key: draft.Payment.Key}, isRecorded, err
}
