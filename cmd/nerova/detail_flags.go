package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const (
	paymentIDFlag      = "payment-id"
	idempotencyKeyFlag = "idempotency-key"
)

// detailFlags describe the reference and the idempotency key of a payment.
type detailFlags struct{ reference, paymentID, keyText string }

func addDetailFlags(command *cobra.Command, kind protocol.Kind) *detailFlags {
	f, flags := &detailFlags{}, command.Flags()
	if kind == protocol.KindTransfer {
		flags.StringVar(&f.reference, "reference", "", "payment reference `text` of at most 140 bytes; needs protocol version 2")
	} else {
		flags.StringVar(&f.reference, "reference", "", "payment reference `text` of at most 140 bytes; needs protocol version 4")
	}
	flags.StringVar(&f.paymentID, paymentIDFlag, "", "your `name` for this payment, which makes repeating the command safe; needs protocol version 4")
	flags.StringVar(&f.keyText, idempotencyKeyFlag, "", "`SERIES:INDEX` that at most one payment of the account can consume; needs protocol version 4")
	command.MarkFlagsMutuallyExclusive(paymentIDFlag, idempotencyKeyFlag)
	return f
}

// attachDetails rejects an empty flag, or an unset shell variable would remove the protection.
func (f *detailFlags) attachDetails(
	command *cobra.Command, ledger *client.Client, operation protocol.Operation, sender protocol.Address,
) (_ protocol.Operation, err error) {
	var key protocol.IdempotencyKey
	if command.Flags().Changed(idempotencyKeyFlag) {
		if key, err = parseIdempotencyKey(f.keyText); err != nil {
			return nil, err
		}
	}
	detailed, err := payment.AttachDetails(operation, key, f.reference)
	if err != nil {
		return nil, newUsageError("--reference: %w", err)
	} else if !command.Flags().Changed(paymentIDFlag) {
		return detailed, nil
	}
	if key, err = parsePaymentID(f.paymentID); err != nil {
		return nil, err
	}
	operation, _, err = ledger.PreparePayment(command.Context(), client.Payment{ID: f.paymentID, From: sender, Operation: operation, Reference: f.reference})
	if errors.Is(err, client.ErrOutcomeUnknown) {
		err = &pendingTransactionError{key: key, cause: err}
	}
	return operation, err
}

// listKeys returns the idempotency keys under which any release pays operation with these flags.
func (f *detailFlags) listKeys(operation protocol.Operation) []protocol.IdempotencyKey {
	if key, err := parsePaymentID(f.paymentID); err == nil {
		return []protocol.IdempotencyKey{key, payment.DeriveRelease4Key(f.paymentID, operation, f.reference)}
	} else if key, err := parseIdempotencyKey(f.keyText); err == nil {
		return []protocol.IdempotencyKey{key}
	}
	return nil
}

// parsePaymentID returns the idempotency key of the value of --payment-id.
func parsePaymentID(text string) (protocol.IdempotencyKey, error) {
	id, err := payment.ParseID(text)
	if err != nil {
		return protocol.IdempotencyKey{}, newUsageError("--%s: %w", paymentIDFlag, err)
	}
	return id.Key(), nil
}

func parseIdempotencyKey(text string) (key protocol.IdempotencyKey, err error) {
	if err := key.UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
		return key, newUsageError("%w", err)
	}
	return key, nil
}
