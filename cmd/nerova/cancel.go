package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const (
	transactionFlag   = "transaction"
	cancelTargetUsage = "(--transaction FILE | --from ADDRESS (--payment-id ID --to ADDRESS --amount AMOUNT | --idempotency-key SERIES:INDEX))"
)

// errOnlyRelease4KeyCanceled is for a file of this build, whose creation has searched for payments of release 4.
var errOnlyRelease4KeyCanceled = errors.New("the canceled file can no longer pay, but it has a key of release 4, so its payment ID may be paid or open: " +
	"run 'nerova cancel --payment-id'; for a settlement, pass its lowest debited address as --from, and the contents of any leg")

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel --key FILE " + cancelTargetUsage,
		Short: "Close a payment ID or an idempotency key of an account",
		Long: "Close a payment ID or an idempotency key of an account. Exit code 0 proves that no payment\n" +
			"of the account with it has succeeded or ever will. Exit code 6 means that one succeeded first.\n" +
			"--payment-id needs the contents of the payment, because clients of release 4 derived its key\n" +
			"from them. For a burn, --to is the issuer.\n\n" +
			"The key of a settlement belongs to only one of its payers. Cancel a settlement with\n" +
			"--transaction, which refuses every other account.",
		Example: "  nerova cancel --from nrv5c1e... --key alice.key --payment-id rent-2027-01 --to nrv7d2a... --amount 900 --asset EUR\n" +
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

// cancelDraft cancels the key of --transaction, and then release 4's key of its payment ID.
// It fails for a file of release 4, whose key is not that of its payment ID.
func cancelDraft(command *cobra.Command, ledger *client.Client, keyFiles []string, build buildOperationFunc) error {
	sender, signers, err := loadSender(command, ledger, keyFiles)
	if err != nil {
		return err
	}
	operation, err := build(command, ledger, sender)
	if err != nil {
		return err
	}
	transaction, err := ledger.SignFor(sender, operation, signers...)
	if err != nil {
		return err
	}
	cancel, err := buildDraft(command, ledger, transaction.Body(), nil)
	if err != nil {
		return err
	}
	for _, oldCancel := range cancel.Release4Cancels {
		if oldCancel.IsInherited {
			continue
		}
		for _, signer := range signers {
			if err := oldCancel.Sign(signer); err != nil {
				return err
			}
		}
	}
	if err := submitDraft(command, ledger, cancel, transaction); err != nil {
		return err
	}
	return checkCanceledKey(command, ledger)
}

// checkCanceledKey returns the outcome of a successful cancel of --transaction, which is
// an error unless the key of that file is a plain key or the key of its payment ID.
func checkCanceledKey(command *cobra.Command, ledger *client.Client) error {
	draft, err := offline.LoadDraft(command.Flag(transactionFlag).Value.String(), ledger.GetGenesisHash())
	if err == nil {
		err = draft.CheckKeyDerivation(protocol.IdempotencyKey{})
	}
	if err != nil {
		return fmt.Errorf("this file can no longer pay, but its payment ID may be paid or open: %w: %s, and cancel the new file", err, recreateDraftAdvice)
	} else if draft.IsMarkedWithRelease4Key() {
		return errOnlyRelease4KeyCanceled
	}
	return nil
}

func newCancelDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --signer PUBLIC_KEY " + cancelTargetUsage + " --output FILE",
		Short:   "Write an unsigned cancel of a payment ID or an idempotency key",
		Example: "  nerova transaction create cancel --from nrv5c1e... --signer nrvpub3b6a... --payment-id rent-2027-01 --to nrv7d2a... --amount 900 --asset EUR --output cancel.json",
	}
	contents, build := addCancelFlags(command)
	return setPaymentDraftAction(command, contents.listOperations, build)
}

func addCancelFlags(command *cobra.Command) (*paymentFlags, buildOperationFunc) {
	flags := command.Flags()
	flags.String(paymentIDFlag, "", "payment `ID` to close")
	flags.String(transactionFlag, "", "transaction `file` whose idempotency key to close")
	flags.String(idempotencyKeyFlag, "", "`SERIES:INDEX` to close")
	contents := &paymentFlags{kind: keyed.KindCancel, details: &detailFlags{}}
	flags.StringVar(&contents.recipient, "to", "", "`address` of the payment's recipient, with --payment-id")
	flags.StringVar(&contents.amount, "amount", "", "`decimal` amount of the payment, with --payment-id")
	flags.StringVar(&contents.details.reference, "reference", "", "reference `text` of the payment, with --payment-id")
	flags.StringVar(&contents.asset, "asset", "", "`code` or ID of the payment's asset; without --payment-id, of any that the account has held or issues; optional if the network has one")
	command.MarkFlagsOneRequired(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, transactionFlag, idempotencyKeyFlag)
	for _, name := range []string{"to", "amount", "reference"} {
		command.MarkFlagsMutuallyExclusive(name, transactionFlag, idempotencyKeyFlag)
	}
	return contents, func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error) {
		key, err := parseCancelTarget(command, ledger, sender, contents)
		if err != nil {
			return nil, err
		}
		asset, err := parseCancelAsset(command, ledger, sender)
		return keyed.Cancel{Key: key, Asset: asset}, err
	}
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

// parseCancelTarget returns the idempotency key of sender that the flags name.
func parseCancelTarget(command *cobra.Command, ledger *client.Client, sender protocol.Address, contents *paymentFlags) (key protocol.IdempotencyKey, _ error) {
	switch flags := command.Flags(); {
	case flags.Changed(transactionFlag):
		return loadTransactionKey(command, ledger, sender)
	case !flags.Changed(fromFlag):
		// Otherwise a signer of a shared account could close the key of their own account, and take the payment to be stopped.
		return key, newUsageError("--%s or --%s requires --%s, the account that would pay it", paymentIDFlag, idempotencyKeyFlag, fromFlag)
	case flags.Changed(paymentIDFlag):
		return selectPaymentKey(command, ledger, sender, contents)
	default:
		return parseIdempotencyKey(command.Flag(idempotencyKeyFlag).Value.String())
	}
}

// selectPaymentKey returns the key of --payment-id, or the key under which a client of release 4 has paid it.
func selectPaymentKey(command *cobra.Command, ledger *client.Client, sender protocol.Address, contents *paymentFlags) (protocol.IdempotencyKey, error) {
	id := command.Flag(paymentIDFlag).Value.String()
	key, err := parsePaymentID(id)
	if err != nil {
		return key, err
	}
	if contents.recipient == "" || contents.amount == "" {
		return key, newUsageError("--%s requires the payment's --to, --amount and any --reference, to find it if a client of release 4 has paid it", paymentIDFlag)
	}
	operations, err := contents.listOperations(command, ledger, sender)
	for _, operation := range operations {
		cancel, err := ledger.PrepareCancel(command.Context(), client.Payment{ID: id, From: sender, Operation: operation, Reference: contents.details.reference})
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return key, &pendingTransactionError{key: key, cause: err}
		} else if err != nil || cancel.Key != key {
			return cancel.Key, err
		}
	}
	return key, err
}

func loadTransactionKey(command *cobra.Command, ledger *client.Client, sender protocol.Address) (key protocol.IdempotencyKey, _ error) {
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
