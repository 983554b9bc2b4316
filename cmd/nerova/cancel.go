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
	contents := addCancelFlags(command)
	setClientAction(command, func(ledger *client.Client, _ []string) (err error) {
		// The check follows the cancel, so that a failed lookup does not keep the payment from being stopped.
		checkEarlierPayments := func() error { return nil }
		build := func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
			operation, err := contents.buildCancel(command, ledger, sender)
			if _, isRecorded := operation.(record.Cancel); isRecorded {
				checkEarlierPayments = func() error { return contents.checkUnpaid(command, ledger, sender) }
			}
			return operation, err
		}
		if command.Flags().Changed(transactionFlag) {
			err = cancelDraft(command, ledger, *keyFiles, build)
		} else {
			err = submitPayment(command, ledger, *keyFiles, contents, build)
		}
		if err != nil {
			return err
		} else if err := checkEarlierPayments(); err != nil {
			return fmt.Errorf("the cancel is committed, but: %w", err)
		}
		return nil
	})
	return command
}

func newCancelDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --signer PUBLIC_KEY " + cancelTargetUsage + " --output FILE",
		Short:   "Write an unsigned cancel of a payment ID or an idempotency key",
		Example: "  nerova transaction create cancel --from nrv5c1e... --signer nrvpub3b6a... --payment-id rent-2027-01 --output cancel.json",
	}
	contents := addCancelFlags(command)
	return setPaymentDraftAction(command, contents.listOperations, func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		operation, err := contents.buildCancel(command, ledger, sender)
		if _, isRecorded := operation.(record.Cancel); isRecorded && err == nil {
			err = contents.checkUnpaid(command, ledger, sender)
		}
		return operation, err
	})
}

func addCancelFlags(command *cobra.Command) *paymentFlags {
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
	return contents
}

func (f *paymentFlags) buildCancel(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
	details, isRecorded, err := f.parseCancelTarget(command, ledger, sender)
	if err != nil {
		return nil, err
	} else if !isRecorded {
		return f.buildKeyedCancel(command, ledger, sender, details)
	}
	cancel := record.Cancel{Details: record.Details{ID: details.ID, Key: details.Key, CreatedMs: details.CreatedMs, IsAccountExplicit: command.Flags().Changed(fromFlag)}}
	if command.Flags().Changed("asset") {
		cancel.Asset, err = parseCancelAsset(command, ledger, sender)
	} else {
		cancel.Asset, err = findHeldAsset(command, ledger, sender)
	}
	return cancel, err
}

// checkUnpaid finds a payment of an earlier release under a key that follows from the contents, which a cancel of version 6 lacks.
func (f *paymentFlags) checkUnpaid(command *cobra.Command, ledger *client.Client, sender protocol.Address) error {
	if command.Flags().Changed(transactionFlag) {
		return checkDraftUnpaid(command, ledger)
	} else if !f.hasContents(command) {
		return nil
	}
	operations, err := f.listOperations(command, ledger, sender)
	for _, operation := range operations {
		key := payment.DeriveRelease4Key(f.details.paymentID, operation, f.details.reference)
		if err := checkKeyUnconsumed(command, ledger, sender, key); err != nil {
			return err
		}
	}
	return err
}

// checkDraftUnpaid is checkUnpaid for --transaction, whose ID or key an earlier release may also have paid under another of its payers.
func checkDraftUnpaid(command *cobra.Command, ledger *client.Client) error {
	draft, err := offline.LoadDraft(command.Flag(transactionFlag).Value.String(), ledger.GetGenesisHash())
	if err != nil {
		return err
	}
	for _, cancel := range draft.Release4Cancels {
		if err := checkKeyUnconsumed(command, ledger, cancel.Payment.Account, cancel.Payment.Key); err != nil {
			return err
		}
	}
	if !draft.Payment.HasRecordFormat || len(draft.Payment.Legs) == 0 {
		return nil
	}
	resolution, err := ledger.ResolveTransaction(command.Context(), draft.Body)
	if err != nil {
		return &exitError{code: exitNoAnswer, cause: fmt.Errorf("cannot check whether an earlier release has paid it: %w", err)}
	} else if slices.Contains([]client.PaymentStatus{client.PaymentPaid, client.PaymentConflict, client.PaymentConsumed}, resolution.Status) {
		return convertResultCode(protocol.ResultKeyConsumed, draft.Payment.Key)
	}
	return nil
}

func checkKeyUnconsumed(command *cobra.Command, ledger *client.Client, account protocol.Address, key protocol.IdempotencyKey) error {
	status, err := ledger.GetKeyStatus(command.Context(), account, key)
	if err != nil {
		return &exitError{code: exitNoAnswer, cause: describeUnreadableKey(account, key, err)}
	} else if status.Status == keyed.StatusConsumed {
		return fmt.Errorf("release 4 has paid this ID: %w", convertResultCode(protocol.ResultKeyConsumed, key))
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
	case draft.Payment.EndsHold():
		return details, false, newUsageError("--transaction ends a hold, so it can execute until the hold has ended or its expiry at %s", formatUnixMs(draft.Body.ExpiryMs))
	case draft.Payment.Key.IsZero():
		return details, false, newUsageError("--transaction has no idempotency key, so it can execute until its expiry at %s", formatUnixMs(draft.Body.ExpiryMs))
	case draft.Payment.Account != sender:
		return details, false, newUsageError("only account %s can cancel --transaction, but the signer is account %s", draft.Payment.Account, sender)
	case draft.Payment.ID != "":
		return record.Details{ID: draft.Payment.ID, CreatedMs: draft.Payment.CreatedMs}, true, nil
	case draft.Payment.HasRecordFormat:
		return record.Details{Key: draft.Payment.Key}, true, nil
	}
	// Until the migration, release 4 can pay the ID of a keyed file, and only the keyed cancel also closes its keys.
	mode, err := ledger.GetPaymentMode(command.Context(), sender)
	return record.Details{Key: draft.Payment.Key}, mode == client.PaymentModeRecords, err
}
