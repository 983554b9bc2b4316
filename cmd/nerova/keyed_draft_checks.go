package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
	"nerova.example/ledger/protocol/trie"
)

// checkRelatedKeys rejects draft if its payment is closed under a key that the ledger does not check.
func checkRelatedKeys(command *cobra.Command, network networkFlags, ledger *client.Client, draft *offline.Draft) error {
	checkKeys := func(ledger *client.Client) error {
		if err := checkOtherPayers(command, ledger, draft); err != nil {
			return err
		}
		return checkRelease4Key(command.Context(), ledger, draft)
	}
	checkError := checkKeys(ledger)
	if errors.Is(checkError, trie.ErrInvalidProof) && !network.trustsNodeState {
		// A limited token gets no proofs. Its values can permit the submission, but are never reported as the outcome.
		network.trustsNodeState = true
		if trustingLedger, err := network.openClient(); err == nil {
			defer trustingLedger.Close()
			if checkKeys(trustingLedger) == nil {
				return nil
			}
		}
	}
	if errors.Is(checkError, client.ErrOutcomeUnknown) {
		// A committed transaction cannot pay again, and nodes serve its receipt without a quorum.
		ctx, cancel := context.WithTimeout(command.Context(), commandRetryTimeout)
		defer cancel()
		if _, err := ledger.WaitForReceipt(ctx, draft.Body.ComputeID()); err == nil {
			return nil
		}
	}
	return checkError
}

// explainFailedKeyRead reports the outcome of draft as unknown. It hides a refusal in err, which would pass for that of draft.
func explainFailedKeyRead(draft *offline.Draft, err error) error {
	if !errors.Is(err, trie.ErrInvalidProof) {
		err = errors.New(err.Error())
	}
	return explainMissingReceipt(draft.Body.ComputeID(), draft.Payment.Key, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err))
}

// checkDraftKey accepts a draft of release 4 whose key is consumed, because it can only report that
// payment. A canceled key says nothing: it is also canceled after the ID is paid under its current key.
func checkDraftKey(command *cobra.Command, ledger *client.Client, draft *offline.Draft) error {
	derivationError := checkExpectedKey(command, draft)
	if derivationError == nil || command.Flags().Changed(paymentIDFlag) || command.Flags().Changed(idempotencyKeyFlag) {
		return derivationError
	} else if status, err := ledger.GetKeyStatus(command.Context(), draft.Payment.Account, draft.Payment.Key); err != nil || status.Status != keyed.StatusConsumed {
		return derivationError
	}
	return nil
}

// selectKeyOwner puts a payer who has closed the key in front, so that reordered legs cannot pay it again.
// While the key is open it requires the lowest payer in front, because the ledger would pay two orders that are submitted at once.
// It does not reorder those legs itself: an earlier release would give the same file to another payer.
func selectKeyOwner(ctx context.Context, ledger *client.Client, operation settlement.Settlement, keyText string) (settlement.Settlement, error) {
	key, err := parseIdempotencyKey(keyText)
	if err != nil {
		return operation, err
	}
	owner, status, err := findKeyOwner(ctx, ledger, operation, key)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		err = nil // An unsigned file pays nothing, and its submission requires the check.
	}
	if lowest := payment.OrderLegs(operation).(settlement.Settlement).Legs[0].From; err == nil && status == keyed.StatusOpen && owner != lowest {
		err = newUsageError("with --%s, the first leg must debit the lowest debited address, %s, or another order of the legs could pay the key again: "+
			"move such a leg to the top, or use --%s", idempotencyKeyFlag, lowest, paymentIDFlag)
	}
	return payment.MoveLegToFront(operation, owner).(settlement.Settlement), err
}

// findKeyOwner returns the first payer who has consumed key, or else canceled it, or else the first leg's payer.
// It also returns the denial of a read if that could hide a payment.
func findKeyOwner(ctx context.Context, ledger *client.Client, operation settlement.Settlement, key protocol.IdempotencyKey) (protocol.Address, keyed.Status, error) {
	owner, ownerStatus := operation.Legs[0].From, keyed.StatusOpen
	var firstPayerDenial, otherPayerDenial error
	for _, payer := range operation.ListSigners() {
		status, err := ledger.GetKeyStatus(ctx, payer, key)
		switch isDenied := connect.CodeOf(err) == connect.CodePermissionDenied; {
		case isDenied && payer == operation.Legs[0].From:
			firstPayerDenial = describeUnreadableKey(payer, key, err)
		case isDenied:
			otherPayerDenial = describeUnreadableKey(payer, key, err)
		case err != nil:
			return owner, ownerStatus, describeUnreadableKey(payer, key, err)
		case status.Status == keyed.StatusConsumed:
			return payer, status.Status, nil
		case status.Status == keyed.StatusCanceled && ownerStatus == keyed.StatusOpen:
			owner, ownerStatus = payer, status.Status
		}
	}
	if ownerStatus == keyed.StatusOpen {
		return owner, ownerStatus, otherPayerDenial // The ledger checks the key of the first leg's payer.
	}
	return owner, ownerStatus, cmp.Or(otherPayerDenial, firstPayerDenial)
}

// checkOtherPayers rejects a settlement whose plain key another payer has closed since the draft was
// created. The ledger would execute it, because it reads only the key of the first leg's payer.
func checkOtherPayers(command *cobra.Command, ledger *client.Client, draft *offline.Draft) error {
	ctx, contents, flags := command.Context(), draft.Payment, command.Flags()
	// The flags take precedence, because the file of an earlier build does not record the kind of its key.
	hasPlainKey := flags.Changed(idempotencyKeyFlag) || (draft.HasPlainKey() && !flags.Changed(paymentIDFlag))
	if contents.Kind != "settlement" || !hasPlainKey {
		return nil
	}
	operation := contents.BuildOperation().(settlement.Settlement)
	if len(operation.ListSigners()) == 1 {
		return nil
	}
	owner, status, err := findKeyOwner(ctx, ledger, operation, contents.Key)
	switch {
	case err != nil:
		return explainFailedKeyRead(draft, err)
	case owner == contents.Account:
		return nil
	case status == keyed.StatusCanceled:
		return fmt.Errorf("nothing was submitted, because payer %s has canceled idempotency key %s; "+
			"the signed file stays valid until it expires or account %s runs 'nerova cancel --transaction'", owner, contents.Key, contents.Account)
	}
	reordered, err := payment.AttachDetails(payment.MoveLegToFront(operation, owner), contents.Key, contents.Reference)
	if err != nil {
		return err
	}
	code, subject := exitKeyConsumed, "an earlier payment"
	if resolutions, err := ledger.ResolvePayments(ctx, owner, []protocol.Operation{reordered}); err != nil {
		return explainFailedComparison(contents.Key, err)
	} else if resolutions[0].Status == client.PaymentConflict {
		code, subject = exitConflict, "a payment with other contents"
	}
	return &exitError{code: code, cause: fmt.Errorf("nothing was submitted, because %s has consumed idempotency key %s of payer %s", subject, contents.Key, owner)}
}

// errOnlyRelease4KeyCanceled is for a file of this build, whose creation has searched for payments of release 4.
var errOnlyRelease4KeyCanceled = errors.New("the canceled file can no longer pay, but it has a key of release 4, so its payment ID may be paid or open: " +
	"run 'nerova cancel --payment-id'; for a settlement, pass its lowest debited address as --from, and the contents of any leg")

// cancelDraft cancels the key of --transaction, and then release 4's key of its payment ID.
// It fails for a file of release 4, whose key is not that of its payment ID.
func cancelDraft(command *cobra.Command, ledger *client.Client, keyFiles []string, build buildOperationFunc) error {
	sender, signers, operation, err := loadOperation(command, ledger, keyFiles, build)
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
