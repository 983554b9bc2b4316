package batch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const pollInterval = time.Second

// resolvePayments calls apply with what the ledger proves about each element.
func resolvePayments[T any](ctx context.Context, options Options, elements []T, buildOperation func(T) protocol.Operation, apply func(T, client.Resolution)) error {
	err := options.Ledger.VisitPayments(ctx, options.Account, len(elements), func(index int) protocol.Operation { return buildOperation(elements[index]) },
		func(index int, resolution client.Resolution) { apply(elements[index], resolution) }, client.WithConsumers)
	if err != nil {
		return fmt.Errorf("read the statuses of the payment IDs: %w", err)
	}
	return nil
}

// resolveAttempts decides unknown attempts, and returns those that may still get a receipt.
func (b *Batch) resolveAttempts(ctx context.Context, attempts []*attempt) (pending []*attempt, err error) {
	var receipts []client.CommittedTransaction
	err = resolvePayments(ctx, b.options, attempts, (*attempt).buildPayment, func(a *attempt, resolution client.Resolution) {
		switch consumer := resolution.Consumer; {
		case consumer != nil && consumer.Receipt.Result.ID == b.journal.buildBody(a).ComputeID():
			receipts = append(receipts, *consumer)
		case consumer == nil && resolution.Status == client.PaymentConflict:
			a.outcome = outcome{status: StatusNotSent}
		case consumer == nil && resolution.Status != client.PaymentCanceled && resolution.Block.Header.TimeMs <= a.expiryMs:
			pending, a.isKeyOpen = append(pending, a), resolution.Status == client.PaymentOpen
		case resolution.Status == client.PaymentConsumed:
			a.outcome = outcome{status: StatusConsumed, detail: consumedDetail}
		case resolution.Status == client.PaymentUnknown:
			a.outcome = tooOldOutcome
		case consumer == nil && resolution.Status == client.PaymentPaid:
			// The record proves the contents, and no node shows whether this transaction wrote it.
			a.outcome = outcome{status: StatusPaidEarlier}
		default:
			a.outcome = outcome{status: StatusNotSent}
		}
	})
	if err != nil {
		return nil, err
	}
	return pending, b.journal.recordReceipts(receipts)
}

// waitForOutcomes decides each attempt without sending it and without trusting a node.
func (b *Batch) waitForOutcomes(ctx context.Context, attempts []*attempt) (err error) {
	for pollCount := 0; ; pollCount++ {
		if attempts, err = b.resolveAttempts(ctx, attempts); err != nil || len(attempts) == 0 {
			return err
		} else if pollCount == 0 {
			b.options.ReportProgress(fmt.Sprintf("Waiting until %s at the latest, for the outcome of %d transactions", formatTime(findLastExpiry(attempts)), len(attempts)))
		}
		if periodic.Sleep(ctx, pollInterval) != nil {
			return ctx.Err()
		}
	}
}

func findLastExpiry(attempts []*attempt) (expiryMs uint64) {
	return slices.MaxFunc(attempts, func(a, b *attempt) int { return cmp.Compare(a.expiryMs, b.expiryMs) }).expiryMs
}

const consumedDetail = "a payment with this ID succeeded, and no listed node supplies its block: add an archive to --node"

// resolveRows finds which of rows have closed keys. No row may have an unknown
// attempt, whose own success would then count as that of another batch.
func (b *Batch) resolveRows(ctx context.Context, rows []*Row) error {
	if err := b.resolveCurrentKeys(ctx, rows); err != nil || b.encoding.IsRecorded {
		return err
	}
	return b.resolveRelease4Keys(ctx, rows)
}

func (b *Batch) resolveCurrentKeys(ctx context.Context, rows []*Row) error {
	return resolvePayments(ctx, b.options, rows, func(row *Row) protocol.Operation {
		return b.encoding.buildPayment(row.instruction, row.paymentName)
	}, func(row *Row, resolution client.Resolution) {
		row.closedKey = cmp.Or(b.convertResolution(row, resolution), row.closedKey)
	})
}

// convertResolution returns nil if the key is open.
func (b *Batch) convertResolution(row *Row, resolution client.Resolution) *outcome {
	switch resolution.Status {
	case client.PaymentOpen:
	case client.PaymentPaid:
		if resolution.Consumer == nil {
			return &outcome{status: StatusPaidEarlier}
		}
		return new(newOutcome(StatusPaidEarlier, resolution.Consumer.Receipt))
	case client.PaymentConflict:
		if resolution.Consumer == nil {
			return b.newConflict(row, outcome{}, "other contents, had another letter case or belongs to a hold")
		}
		// VisitPayments has decoded the body.
		paid, _ := payment.Decode(resolution.Consumer.Body)
		if paid.ID != "" && paid.ID != row.id {
			return newSpellingConflict(row, newOutcome(StatusPaid, resolution.Consumer.Receipt), paid.ID)
		}
		return b.newConflict(row, newOutcome(StatusPaid, resolution.Consumer.Receipt), b.formatPayment(paid))
	case client.PaymentUnknown:
		return new(tooOldOutcome)
	case client.PaymentConsumed:
		return &outcome{status: StatusConsumed, detail: consumedDetail}
	case client.PaymentCanceled:
		return &outcome{status: StatusCanceled}
	}
	return nil
}

func (b *Batch) newConflict(row *Row, paid outcome, paidContents string) *outcome {
	paid.status, paid.detail = StatusConflict, fmt.Sprintf("the ID paid %s, but the row has %s", paidContents, b.formatInstruction(row.instruction))
	return &paid
}

// hasOtherSpelling takes IDs with one key. Before payment records, a conversion of a whole ID to one letter case keeps its meaning.
func hasOtherSpelling(a, b string) bool {
	isConversion := func(text, source string) bool {
		return text == strings.ToLower(source) || text == strings.ToUpper(source)
	}
	return a != b && !isConversion(a, b) && !isConversion(b, a)
}

func newSpellingConflict(row *Row, paid outcome, paidID string) *outcome {
	paid.status, paid.detail = StatusConflict, fmt.Sprintf("the ID was paid with the spelling %q, but the row has %q", paidID, row.id)
	return &paid
}

// CheckConflicts returns an error that lists the first conflicting rows with both contents, or nil.
func (b *Batch) CheckConflicts() error {
	var conflicts errorList
	for _, row := range b.selectRows(StatusConflict) {
		conflicts.addError(fmt.Errorf("line %d: %s", row.line, row.closedKey.detail))
	}
	if conflicts.count == 0 {
		return nil
	}
	return fmt.Errorf("%d rows conflict with the payments that their IDs name:\n%w\nrestore such a row, and give a correction or a further payment a new ID",
		conflicts.count, conflicts.joinErrors())
}

func (b *Batch) formatPayment(paid payment.Payment) string {
	if leg := paid.Legs[0]; paid.Kind == "transfer" && int(leg.Asset) < len(b.options.Format.Assets) {
		return b.formatInstruction(instruction{transfer: protocol.Transfer{To: *leg.To, Asset: leg.Asset, Amount: leg.Amount}, reference: paid.Reference})
	}
	return fmt.Sprintf("a %s with the reference %q", paid.Kind, paid.Reference)
}

func (b *Batch) formatInstruction(i instruction) string {
	return fmt.Sprintf("%s to %s with the reference %q", b.formatAmount(i.transfer.Asset, i.transfer.Amount), i.transfer.To, i.reference)
}

func (b *Batch) formatAmount(id protocol.AssetID, amount protocol.Amount) string {
	asset := b.options.Format.Assets[id]
	return amount.FormatDecimal(asset.Scale) + " " + asset.Code
}
