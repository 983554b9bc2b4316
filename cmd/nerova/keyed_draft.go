package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// listOperationsFunc returns the operations, without details, that --payment-id may name.
type listOperationsFunc func(command *cobra.Command, ledger *client.Client, sender protocol.Address) ([]protocol.Operation, error)

// listRelease4Payments returns what release 4 could pay under the --payment-id that draft pays or cancels.
func listRelease4Payments(command *cobra.Command, ledger *client.Client, draft *offline.Draft, listOperations listOperationsFunc) (targets []offline.Release4Payment, _ error) {
	if !command.Flags().Changed(paymentIDFlag) {
		return nil, nil
	}
	id := command.Flag(paymentIDFlag).Value.String()
	// A draft has another key only if release 4 has closed that one.
	if key, err := parsePaymentID(id); err != nil || key != draft.Payment.Key {
		return nil, err
	}
	operations, err := listOperations(command, ledger, draft.Payment.Account)
	for _, operation := range operations {
		target, err := offline.NewRelease4Payment(id, draft.Payment.Account, operation, command.Flag("reference").Value.String())
		if err != nil {
			return nil, err
		}
		targets = append(targets, target)
	}
	return targets, err
}

// inheritRelease4Cancels copies the cancels of other payers from the file at path, which draft cancels.
// It returns the targets of the remaining cancels, which the signers of draft can sign again.
func inheritRelease4Cancels(draft *offline.Draft, path string) (targets []offline.Release4Payment, _ error) {
	canceled, err := offline.LoadDraft(path, draft.Body.Genesis)
	if err != nil {
		return nil, err
	}
	for _, cancel := range canceled.Release4Cancels {
		if cancel.Payment.Account == draft.Payment.Account {
			targets = append(targets, cancel.Target)
		} else if err := draft.InheritRelease4Cancel(cancel); err != nil {
			return nil, err
		}
	}
	return targets, nil
}

func addRelease4Cancels(command *cobra.Command, ledger *client.Client, draft *offline.Draft, listOperations listOperationsFunc) error {
	if draft.Payment.HasRecordFormat {
		return nil
	}
	targets, err := listRelease4Payments(command, ledger, draft, listOperations)
	if command.Flags().Changed(transactionFlag) {
		targets, err = inheritRelease4Cancels(draft, command.Flag(transactionFlag).Value.String())
	}
	for _, target := range targets {
		required, err := ledger.GetSigners(command.Context(), target.Account)
		if err != nil {
			return err
		}
		signers := slices.DeleteFunc(slices.Clone(draft.Body.Signers), func(key protocol.PublicKey) bool { return !required.HasMember(target.Account, key) })
		if asset, err := selectCancelAsset(command, ledger, draft, target.Account); err != nil {
			return err
		} else if err := draft.AddRelease4Cancel(target, asset, signers); err != nil {
			return err
		}
	}
	return err
}

// selectCancelAsset returns an asset that account has held or issues if draft succeeds.
func selectCancelAsset(command *cobra.Command, ledger *client.Client, draft *offline.Draft, account protocol.Address) (protocol.AssetID, error) {
	if asset, isFound := draft.FindCancelAsset(account); isFound {
		return asset, nil
	}
	return parseCancelAsset(command, ledger, account)
}

// generateDraftNonce marks a draft whose operation may have release 4's key of a payment ID, whose cancel leaves that ID open.
func generateDraftNonce(command *cobra.Command, ledger *client.Client, operation protocol.Operation) (uint64, error) {
	switch flags := command.Flags(); {
	case flags.Changed(transactionFlag):
		if outcome := checkCanceledKey(command, ledger); outcome != nil {
			return offline.GenerateRelease4KeyNonce(!errors.Is(outcome, errOnlyRelease4KeyCanceled)), nil
		}
	case flags.Changed(paymentIDFlag) && operation.Format().Version < record.Version:
		key, keyError := parsePaymentID(command.Flag(paymentIDFlag).Value.String())
		contents, decodeError := payment.DecodeOperation(operation, protocol.Address{})
		if err := errors.Join(keyError, decodeError); err != nil || contents.Key != key {
			return offline.GenerateRelease4KeyNonce(false), err
		}
	}
	return offline.GenerateNonce(command.Flags().Changed(idempotencyKeyFlag)), nil
}

// searchRelease4Payment returns the payment with which a statement shows that release 4 has paid the ID of draft.
func searchRelease4Payment(ctx context.Context, ledger *client.Client, draft *offline.Draft) (found payment.Payment, isFound bool, _ error) {
	for _, cancel := range draft.Release4Cancels {
		target := client.Payment{ID: cancel.Target.ID, From: cancel.Target.Account, Operation: cancel.TargetOperation}
		if found, isFound = ledger.FindRelease4Payment(ctx, target); isFound {
			return found, true, nil
		} else if err := ctx.Err(); err != nil {
			return found, false, fmt.Errorf("%w: look up earlier payments: %w", client.ErrOutcomeUnknown, err)
		}
	}
	return found, false, nil
}

// checkRelease4Key rejects a payment whose ID release 4 has paid or canceled since draft was created.
func checkRelease4Key(ctx context.Context, ledger *client.Client, draft *offline.Draft) error {
	if draft.Payment.Kind == "cancel" {
		return nil
	}
	var canceledError error
	for _, cancel := range draft.Release4Cancels {
		// A canceled key must not hide a payment under another one.
		if err := checkRelease4Status(ctx, ledger, draft, cancel.Payment); err != nil && selectExitCode(err) != exitFailure {
			return err
		} else if err != nil {
			canceledError = err
		}
	}
	old, isFound, err := searchRelease4Payment(ctx, ledger, draft)
	if !isFound {
		return cmp.Or(err, canceledError)
	}
	err = checkRelease4Status(ctx, ledger, draft, old)
	if err != nil && selectExitCode(err) == exitKeyConsumed && !old.HasSameContents(draft.Payment) {
		return &exitError{code: exitConflict, cause: fmt.Errorf("conflict: nothing was submitted, because release 4 has paid this ID with other contents and idempotency key %s", old.Key)}
	}
	return cmp.Or(err, canceledError)
}

func checkRelease4Status(ctx context.Context, ledger *client.Client, draft *offline.Draft, old payment.Payment) error {
	// The keys are read in the reverse order of their closing, or a payment between the reads would look canceled.
	var statuses [2]keyed.Status
	for index, contents := range []payment.Payment{old, draft.Payment} {
		status, err := ledger.GetKeyStatus(ctx, contents.Account, contents.Key)
		if err != nil {
			return explainFailedKeyRead(draft, describeUnreadableKey(contents.Account, contents.Key, err))
		} else if index == 0 && status.Status == keyed.StatusOpen {
			return nil // The ledger checks the key of draft.
		}
		statuses[index] = status.Status
	}
	switch oldStatus, currentStatus := statuses[0], statuses[1]; {
	case currentStatus == keyed.StatusConsumed || !payment.PrefersRelease4Key(oldStatus, currentStatus):
		return nil
	case oldStatus == keyed.StatusConsumed:
		return fmt.Errorf("nothing was submitted, because release 4 has paid this ID with idempotency key %s: %w", old.Key, convertResultCode(protocol.ResultKeyConsumed, old.Key))
	default:
		return fmt.Errorf("nothing was submitted, because release 4's idempotency key %s of this ID is canceled; "+
			"the signed file stays valid until it expires or account %s runs 'nerova cancel --transaction'", old.Key, draft.Payment.Account)
	}
}

// submitDraft is submitTransaction, and submits the draft's cancels once the key of its payment ID is closed.
func submitDraft(command *cobra.Command, ledger *client.Client, draft *offline.Draft, transaction *protocol.Transaction) error {
	if draft.Payment.Kind != "cancel" || len(draft.Release4Cancels) == 0 {
		outcome := submitTransaction(command, ledger, transaction)
		if len(draft.Release4Cancels) == 0 || !isCommittedOutcome(outcome) {
			return outcome
		} else if outcome != nil {
			// An earlier build may have paid or canceled the ID, and left the old key open.
			if status, err := ledger.GetKeyStatus(command.Context(), draft.Payment.Account, draft.Payment.Key); err != nil || status.Status == keyed.StatusOpen {
				return outcome
			}
		}
		if isPaid, err := submitRelease4Cancels(command, ledger, draft); isPaid {
			printWarning(command, "the payment is paid, but "+client.ErrPaidByRelease4Too.Error())
		} else {
			warnOfLaterStep(command, outcome, err)
		}
		return outcome
	}
	// A cancel is reported last, because release 4 may have paid since the file was created.
	if err := checkReceiptFlagFor(command, ledger, draft.Payment); err != nil {
		return err
	}
	receipt, err := ledger.Submit(command.Context(), transaction)
	if err != nil {
		return explainMissingReceipt(protocol.TransactionID{}, draft.Payment.Key, err)
	} else if receipt.Result.Code == protocol.ResultSucceeded {
		isPaid, err := submitRelease4Cancels(command, ledger, draft)
		if _, isFound, searchError := searchRelease4Payment(command.Context(), ledger, draft); isPaid || isFound {
			return convertResultCode(protocol.ResultKeyConsumed, draft.Payment.Key)
		} else if err = cmp.Or(err, searchError); err != nil {
			return explainMissingReceipt(protocol.TransactionID{}, draft.Payment.Key, err)
		}
	}
	return submitTransaction(command, ledger, transaction)
}

// submitRelease4Cancels reports whether release 4 has paid the ID of draft.
func submitRelease4Cancels(command *cobra.Command, ledger *client.Client, draft *offline.Draft) (isPaid bool, err error) {
	for _, cancel := range draft.Release4Cancels {
		if mode, err := ledger.GetPaymentMode(command.Context(), cancel.Payment.Account); err == nil && mode == client.PaymentModeRecords {
			continue // Release 4 can pay nothing more, and the cancel would fail.
		}
		status, cancelError := submitRelease4Cancel(command.Context(), ledger, cancel)
		isPaid = isPaid || status == keyed.StatusConsumed
		refusal, isRefused := errors.AsType[*client.InconclusiveRefusalError](cancelError)
		isTooEarly := isRefused && refusal.Code == protocol.RefusalExpiryTooFar
		switch {
		case cancelError != nil && cancel.IsInherited && (isTooEarly || !errors.Is(cancelError, client.ErrOutcomeUnknown)):
			// A repetition cannot help: only the other payer can replace a cancel that has failed or is outside its validity window.
			printWarning(command, fmt.Sprintf("release 4 may pay this ID until account %s cancels idempotency key %s: %v", cancel.Payment.Account, cancel.Payment.Key, cancelError))
		case cancelError != nil:
			err = errors.Join(err, fmt.Errorf("cancel release 4's idempotency key %s: %w", cancel.Payment.Key, cancelError))
		case status == keyed.StatusOpen:
			printWarning(command, fmt.Sprintf("release 4 can still pay this ID, because the cancel of its idempotency key %s lacks a signature", cancel.Payment.Key))
		}
	}
	return isPaid, err
}

// submitRelease4Cancel returns the status of the key, which stays open if cancel lacks a signature.
func submitRelease4Cancel(ctx context.Context, ledger *client.Client, cancel offline.Release4Cancel) (keyed.Status, error) {
	transaction, _ := cancel.BuildTransaction()
	status, readErr := ledger.GetKeyStatus(ctx, cancel.Payment.Account, cancel.Payment.Key)
	// A limited token gets no proof, but the receipt of the cancel proves the status.
	if errors.Is(readErr, trie.ErrInvalidProof) && transaction != nil {
		if provenStatus, err := submitKeyCancel(ctx, ledger, transaction); err == nil {
			return provenStatus, nil
		}
	}
	switch {
	case readErr != nil:
		return keyed.StatusOpen, fmt.Errorf("%w: %s", client.ErrOutcomeUnknown, describeUnreadableKey(cancel.Payment.Account, cancel.Payment.Key, readErr).Error())
	case status.Status != keyed.StatusOpen || transaction == nil:
		return status.Status, nil
	case transaction.ID().ExpiryMs() < status.Block.Header.TimeMs:
		return keyed.StatusOpen, protocol.NewRefusal(protocol.RefusalExpired, "the key is still open after the expiry of transaction %s", transaction.ID())
	}
	return submitKeyCancel(ctx, ledger, transaction)
}

func submitKeyCancel(ctx context.Context, ledger *client.Client, transaction *protocol.Transaction) (keyed.Status, error) {
	receipt, err := ledger.Submit(ctx, transaction)
	if err != nil {
		return keyed.StatusOpen, err
	}
	status := keyed.FindStatusAfterCancel(receipt.Result.Code)
	if status == keyed.StatusOpen {
		err = fmt.Errorf("transaction %s failed: %s", transaction.ID(), receipt.Result.Code)
	}
	return status, err
}
