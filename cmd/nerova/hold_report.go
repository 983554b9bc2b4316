package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// holdReport has the terms of a hold. Asset and Amount are empty unless the asset's definition is known.
type holdReport struct {
	Payer      protocol.Address `json:"payer"`
	Payee      protocol.Address `json:"payee"`
	Resolver   protocol.Address `json:"resolver"`
	Asset      string           `json:"asset,omitempty"`
	Amount     string           `json:"amount,omitempty"`
	AssetID    protocol.AssetID `json:"asset_id"`
	Units      protocol.Amount  `json:"units"`
	DeadlineMs uint64           `json:"deadline_ms"`
	HashLock   protocol.Hash    `json:"hash_lock,omitzero"`
}

func describeHold(held *hold.Hold, assets map[protocol.AssetID]protocol.Asset) holdReport {
	report := holdReport{
		Payer: held.Payer, Payee: held.Payee, Resolver: held.GetResolver(), AssetID: held.Asset, Units: held.Amount, DeadlineMs: held.DeadlineMs, HashLock: held.HashLock,
	}
	if asset, isDefined := assets[held.Asset]; isDefined {
		report.Asset, report.Amount = asset.Code, held.Amount.FormatDecimal(asset.Scale)
	}
	return report
}

func (r holdReport) formatAmount() string {
	if r.Asset == "" {
		return fmt.Sprintf("%s smallest units of asset %d", r.Units, r.AssetID)
	}
	return r.Amount + " " + r.Asset
}

func (r holdReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Hold:\t%s\n  payer\t%s\n  payee\t%s\n", r.formatAmount(), r.Payer, r.Payee)
	if r.Resolver != r.Payee {
		fmt.Fprintf(w, "  resolver\t%s\n", r.Resolver)
	}
	if r.HashLock != (protocol.Hash{}) {
		fmt.Fprintf(w, "  hash lock\t%s\n", r.HashLock)
	}
	fmt.Fprintf(w, "  deadline\t%s\n", formatUnixMs(r.DeadlineMs))
}

// holdDetailsReport is what an operation on a hold or a return adds to a paymentReport.
type holdDetailsReport struct {
	Hold       *holdReport `json:"hold,omitempty"`
	Preimage   string      `json:"preimage,omitempty"`
	Reason     string      `json:"reason,omitempty"`
	OriginalID string      `json:"original_payment_id,omitempty"`
}

func describeHoldDetails(decoded payment.Payment, assets map[protocol.AssetID]protocol.Asset) holdDetailsReport {
	report := holdDetailsReport{Preimage: hex.EncodeToString(decoded.Preimage), Reason: decoded.Reason}
	if decoded.Hold != nil {
		report.Hold = new(describeHold(decoded.Hold, assets))
	}
	if decoded.Original != nil {
		report.OriginalID = decoded.Original.ID
	}
	return report
}

func (r holdDetailsReport) writeText(w io.Writer) {
	if r.Hold != nil {
		r.Hold.writeText(w)
	}
	if r.Preimage != "" {
		fmt.Fprintf(w, "Preimage:\t%s\n", r.Preimage)
	}
	if r.OriginalID != "" {
		fmt.Fprintf(w, "Returns payment ID:\t%s\n", r.OriginalID)
	}
	if r.Reason != "" {
		fmt.Fprintf(w, "Reason:\t%q\n", r.Reason)
	}
}

type holdStateReport struct {
	Status client.PaymentStatus `json:"status"`
	holdReport
	PaymentID     string        `json:"payment_id"`
	Reference     string        `json:"reference"`
	MessageDigest protocol.Hash `json:"message_digest,omitzero"`
	IsReleased    bool          `json:"is_released"`
	// These have the asset's decimal places, if its definition is known.
	SettledAmount  string `json:"settled_amount"`
	ReturnedAmount string `json:"returned_amount"`
	Reason         string `json:"reason,omitempty"`
	// Preimage is empty unless a node has supplied the settlement of a hash lock.
	Preimage string `json:"preimage,omitempty"`
	// RecordHeight is that of the reservation, or of the transaction that ended the hold.
	RecordHeight uint64 `json:"record_height"`
	Height       uint64 `json:"height"`
	TimeMs       uint64 `json:"block_time_ms"`
}

func describeHoldState(command *cobra.Command, ledger *client.Client, state client.HoldState) holdStateReport {
	assets, _ := fetchAssetsByID(command.Context(), ledger) // Without them, amounts are in smallest units.
	scale := assets[state.Asset].Scale
	return holdStateReport{
		Status: state.Status, holdReport: describeHold(&state.Hold, assets), PaymentID: state.ID, Reference: state.Reference, MessageDigest: state.MessageDigest,
		IsReleased: state.IsReleased, SettledAmount: state.SettledAmount.FormatDecimal(scale), ReturnedAmount: state.ReturnedAmount.FormatDecimal(scale), Reason: state.Reason,
		RecordHeight: state.RecordHeight, Height: state.Block.Header.Height, TimeMs: state.Block.Header.TimeMs,
	}
}

func (r holdStateReport) writeText(w io.Writer) {
	fmt.Fprintf(w, "Status:\t%s\nAs of:\theight %d, %s\nPayment ID:\t%s\n", r.Status, r.Height, formatUnixMs(r.TimeMs), r.PaymentID)
	r.holdReport.writeText(w)
	if r.Reference != "" {
		fmt.Fprintf(w, "Reference:\t%q\n", r.Reference)
	}
	holdDetailsReport{Preimage: r.Preimage}.writeText(w)
	switch {
	case r.Status == client.HoldSettled:
		fmt.Fprintf(w, "Settled:\t%s %s\nReturned:\t%s %s\n", r.SettledAmount, r.Asset, r.ReturnedAmount, r.Asset)
	case r.Reason != "":
		fmt.Fprintf(w, "Reason:\t%q\n", r.Reason)
	case r.Status == client.HoldExpired && !r.IsReleased:
		fmt.Fprintln(w, "Funds:\tstill held; the validators release them in one of the next blocks")
	}
}

// reportHoldSubmission reports a transaction that begins or ends a hold. Its exit code follows the hold, whichever transaction decided it.
func reportHoldSubmission(command *cobra.Command, ledger *client.Client, transaction *protocol.Transaction, receipt *protocol.Receipt, submitError error) error {
	contents := decodeContents(transaction.Body())
	if receipt != nil {
		saveReceiptOrWarn(command, ledger, client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt})
	}
	result, err := ledger.ResolveHoldSubmission(command.Context(), contents, receipt, submitError)
	switch _, isFailure := errors.AsType[*client.FailureError](err); {
	case isFailure:
		return reportReceipt(command, receipt, contents)
	case errors.Is(err, client.ErrHoldEnded):
		err = &exitError{code: exitTransactionFailed, cause: err}
	case errors.Is(err, client.ErrOutcomeUnknown):
		return &exitError{code: exitNoAnswer, cause: fmt.Errorf("%w; run this command again, or see 'nerova hold status'", err)}
	case err != nil:
		return err
	}
	report := struct {
		holdStateReport
		Transaction *outcomeReport `json:"transaction,omitempty"`
		Receipt     []byte         `json:"receipt,omitempty"`
	}{holdStateReport: describeHoldState(command, ledger, result.HoldState)}
	if receipt != nil {
		report.Transaction, report.Receipt = new(describeOutcome(receipt)), codec.Encode(receipt)
	}
	printError := printResult(command, report, func(w io.Writer) {
		if report.writeText(w); receipt != nil {
			report.Transaction.writeText(w)
		}
	})
	if printError != nil {
		printWarning(command, fmt.Sprintf("the status %s was not printed: %v", result.Status, printError))
	}
	return err
}

// holdFailures explains the result codes of holds and returns that need it.
var holdFailures = map[protocol.ResultCode]string{
	protocol.ResultUnknownHold:     "the payer has no record of this hold",
	protocol.ResultInvalidDeadline: "the deadline had passed before the block, or lies too far beyond the duration; the payment ID is still open",
	protocol.ResultUnknownOriginal: "no record shows this transfer or settled hold from the payer to this account; it may have been pruned",
	protocol.ResultReturnExceeded:  "together with the earlier returns, the amount exceeds the original",
}

// explainCancelOfHold returns outcome, the error of a cancel that found its ID consumed, unless the ID is that of an unsettled hold.
func explainCancelOfHold(command *cobra.Command, ledger *client.Client, cancel payment.Payment, outcome error) error {
	if state, err := ledger.GetHold(command.Context(), cancel.Account, cancel.ID); err == nil && state.Status != client.HoldSettled {
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("the payment ID is that of a hold, which its payer cannot cancel, and which is %s", state.Status)}
	}
	return outcome
}
