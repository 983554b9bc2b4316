package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

const (
	paymentIDFlag      = "payment-id"
	idempotencyKeyFlag = "idempotency-key"
	createdAtFlag      = "created-at"
)

// detailFlags describe the reference of a payment, and its ID or idempotency key.
type detailFlags struct{ reference, paymentID, keyText string }

func addDetailFlags(command *cobra.Command, kind protocol.Kind) *detailFlags {
	f, flags := &detailFlags{}, command.Flags()
	if kind == protocol.KindTransfer {
		flags.StringVar(&f.reference, "reference", "", "payment reference `text` of at most 140 bytes; needs protocol version 2")
	} else {
		flags.StringVar(&f.reference, "reference", "", "payment reference `text` of at most 140 bytes; needs protocol version 4")
	}
	flags.StringVar(&f.paymentID, paymentIDFlag, "", "your `name` for this payment, which the payee sees and which makes repeating the command safe; needs protocol version 4")
	addCreatedAtFlag(command)
	flags.StringVar(&f.keyText, idempotencyKeyFlag, "", "`SERIES:INDEX` that at most one payment of the account can consume; needs protocol version 4")
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, idempotencyKeyFlag)
	return f
}

func addCreatedAtFlag(command *cobra.Command) {
	command.Flags().String(createdAtFlag, "", "creation `time` of the payment in your own data, never the current time; "+
		"the ledger then keeps the ID only for its retention period (default: forever)")
}

// hasPaymentRecords reports whether protocol version 6 is active. It selects between this file and those named keyed_*.
func hasPaymentRecords(command *cobra.Command, ledger *client.Client) (bool, error) {
	hasRecords, err := ledger.HasPaymentRecords(command.Context())
	if err != nil {
		return false, fmt.Errorf("nothing was submitted: read the protocol version: %w", err)
	}
	return hasRecords, nil
}

// selectFormat is hasPaymentRecords for a payment or a cancel with details. An earlier run may have paid, so a failed read leaves the outcome unknown.
func selectFormat(command *cobra.Command, ledger *client.Client, details record.Details) (isRecorded bool, err error) {
	if isRecorded, err = hasPaymentRecords(command, ledger); err != nil {
		return false, &pendingTransactionError{key: details.SelectKey(), cause: err}
	} else if !isRecorded && details.ID != "" {
		err = checkKeyedID(details.ID)
	}
	return isRecorded, err
}

// parseDetails rejects an empty flag, or an unset shell variable would remove the protection.
func (f *detailFlags) parseDetails(command *cobra.Command) (details record.Details, err error) {
	flags := command.Flags()
	details = record.Details{Reference: f.reference, IsAccountExplicit: flags.Changed(fromFlag)}
	switch {
	case flags.Changed(paymentIDFlag):
		details.ID = f.paymentID
		if _, err = parsePaymentID(f.paymentID); err == nil {
			details.CreatedMs, err = parseTimeMs(command.Flag(createdAtFlag))
		}
	case flags.Changed(createdAtFlag):
		err = newUsageError("--%s requires --%s", createdAtFlag, paymentIDFlag)
	case flags.Changed(idempotencyKeyFlag):
		details.Key, err = parseIdempotencyKey(f.keyText)
	}
	return details, err
}

// buildQuery returns the payment of --payment-id without its operation.
func (f *detailFlags) buildQuery(command *cobra.Command, payer protocol.Address) (client.Payment, error) {
	details, err := f.parseDetails(command)
	query := client.Payment{ID: details.ID, From: payer, Reference: details.Reference}
	if details.CreatedMs != 0 {
		query.CreatedAt = time.UnixMilli(int64(details.CreatedMs))
	}
	return query, err
}

// attachDetails returns operation in the format that the network's protocol version requires.
func (f *detailFlags) attachDetails(command *cobra.Command, ledger *client.Client, operation protocol.Operation, sender protocol.Address) (protocol.Operation, error) {
	details, err := f.parseDetails(command)
	if err != nil {
		return nil, err
	}
	detailed, err := payment.AttachDetails(operation, details.Key, f.reference)
	if err != nil {
		return nil, newUsageError("--reference: %w", err)
	} else if details.ID == "" && details.Key.IsZero() {
		return detailed, nil
	}
	if isRecorded, err := selectFormat(command, ledger, details); err != nil {
		return nil, err
	} else if !isRecorded {
		return prepareKeyedPayment(command, ledger, operation, sender, details)
	}
	// The ledger knows only the co-signers who have signed for another account.
	if transfer, isTransfer := operation.(protocol.Transfer); isTransfer {
		if err := checkRecipientStatements(command, ledger, sender, map[protocol.Address][]protocol.IdempotencyKey{transfer.To: {details.SelectKey()}}); err != nil {
			return nil, err
		}
	}
	return payment.NewRecorded(operation, details)
}

// parsePaymentID returns the idempotency key of the value of --payment-id.
func parsePaymentID(text string) (protocol.IdempotencyKey, error) {
	if err := record.ValidateID(text); err != nil {
		return protocol.IdempotencyKey{}, newUsageError("--%s: %w", paymentIDFlag, err)
	}
	return record.DeriveKey(text), nil
}

func parseIdempotencyKey(text string) (key protocol.IdempotencyKey, err error) {
	if err := key.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
		return key, newUsageError("%w", err)
	}
	return key, nil
}
