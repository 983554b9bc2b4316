package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

// duplicateReport compares a payment that found its idempotency key consumed with the one that consumed it.
type duplicateReport struct {
	Status         client.PaymentStatus `json:"status"`
	WasPaidEarlier bool                 `json:"was_paid_earlier,omitempty"`
	Earlier        *committedReport     `json:"earlier_payment,omitempty"`
	EarlierReceipt []byte               `json:"earlier_receipt,omitempty"`
	// Attempted is set in a conflict.
	Attempted *paymentReport `json:"attempted_payment,omitempty"`
}

var duplicateSummaries = map[client.PaymentStatus]string{
	client.PaymentPaid:     "paid by an earlier transaction",
	client.PaymentConflict: "conflict: an earlier transaction with other contents or another spelling of the ID consumed the key",
	client.PaymentConsumed: "consumed: no node in --node shows which transaction consumed the key",
}

func (r *duplicateReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Payment:\t%s\n", duplicateSummaries[r.Status])
	if r.Earlier != nil {
		r.Earlier.writeText(w)
	}
	fmt.Fprintln(w, "\nThis transaction moved nothing:")
	if r.Attempted != nil {
		r.Attempted.writeText(w)
	}
}

// consumerLookupTimeout bounds a lookup that only adds details to a proven status.
const consumerLookupTimeout = 10 * time.Second

// findConsumer returns the transaction that paid id, or nil if it is not paid or no node supplies that transaction.
func findConsumer(command *cobra.Command, ledger *client.Client, payer protocol.Address, id string, resolution client.Resolution) *client.CommittedTransaction {
	if resolution.Consumer != nil || (resolution.Status != client.PaymentPaid && resolution.Status != client.PaymentConflict) {
		return resolution.Consumer
	}
	ctx, cancel := context.WithTimeout(command.Context(), consumerLookupTimeout)
	defer cancel()
	consumer, _ := ledger.FindPayment(ctx, payer, id) // The record has decided the status.
	return consumer
}

// explainFailedComparison reports the outcome as unknown, because exit code 6 could hide a conflict.
func explainFailedComparison(key protocol.IdempotencyKey, lookupError error) error {
	err := fmt.Errorf("nothing moved, because an earlier payment has consumed idempotency key %s, and it is unknown whether that one had the same contents; "+
		"run this command again: %w", key, lookupError)
	if errors.Is(lookupError, context.Canceled) {
		return err
	}
	return &exitError{code: exitNoAnswer, cause: err}
}

// reportDuplicate reports a payment whose ID or key an earlier one has used. If it is paid, --receipt
// gets the receipt of the transaction that paid, or else its own.
func reportDuplicate(
	command *cobra.Command, ledger *client.Client, duplicate client.CommittedTransaction, contents payment.Payment, resolution client.Resolution,
) error {
	report := &duplicateReport{Status: resolution.Status, WasPaidEarlier: resolution.Status == client.PaymentPaid}
	if consumer := resolution.Consumer; consumer != nil {
		assets, _ := fetchAssetsByID(command.Context(), ledger) // Without them, amounts are in smallest units.
		report.Earlier = &committedReport{describeOutcome(consumer.Receipt), describePayment(decodeContents(consumer.Body), assets)}
		report.EarlierReceipt = codec.Encode(consumer.Receipt)
		if !report.WasPaidEarlier {
			report.Attempted = new(describePayment(contents, assets))
		}
	}
	saved := duplicate
	if report.WasPaidEarlier && resolution.Consumer != nil {
		saved = *resolution.Consumer
	}
	saveReceiptOrWarn(command, ledger, saved)
	printReceipt(command, duplicate.Receipt, contents, report)
	switch code := duplicate.Receipt.Result.Code; {
	case code == protocol.ResultPaymentConflict && report.Earlier == nil:
		return convertResultCode(code, contents.Key)
	case code == protocol.ResultPaymentConflict && report.Earlier.PaymentID != contents.ID:
		return &exitError{code: exitConflict, cause: fmt.Errorf("conflict: payment ID %q is not paid, because it was paid with the spelling %q, "+
			"and IDs that differ only in letter case cannot both be paid", contents.ID, report.Earlier.PaymentID)}
	case resolution.Status == client.PaymentConflict:
		return &exitError{code: exitConflict, cause: errors.New("conflict: this payment is not paid, because one with other contents has used its ID")}
	case !report.WasPaidEarlier:
		return &exitError{code: exitKeyConsumed, cause: fmt.Errorf("%w: unless the account's migration listed the ID, run this command again with an archive in --node", client.ErrPaymentConsumed)}
	case command.Flags().Changed(paymentIDFlag):
		return nil
	default:
		// The key of a transaction file may not be that of a payment ID.
		return convertResultCode(code, contents.Key)
	}
}
