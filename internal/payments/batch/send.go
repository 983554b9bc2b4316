package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

const (
	// chunkSize is the number of transactions signed at once, and of entries per journal record.
	chunkSize = 4096
	// maxInFlight is below the capacity of a block, so other clients keep a share.
	maxInFlight      = 8 * chunkSize
	validity         = 2 * time.Minute
	progressInterval = time.Second
)

func (b *Batch) computeExpiry(ctx context.Context) (expiryMs uint64) {
	return uint64(b.options.Ledger.EstimateBlockTime(ctx).Add(validity).UnixMilli())
}

// sendPayableRows gives each payable row a new transaction and waits for the outcomes.
func (b *Batch) sendPayableRows(ctx context.Context, includesFailed bool) error {
	rows, err := b.selectPayableRows(ctx, includesFailed)
	if err != nil {
		return err
	}
	return b.submitChunks(ctx, len(rows), func(yield func([]*attempt, error) bool) {
		for chunk, err := range b.closeUnlabeledKeys(ctx, rows) {
			var attempts []*attempt
			if err == nil {
				attempts, err = b.journal.recordAttempts(chunk, b.computeExpiry(ctx), b.options.Ledger.GetVerifiedHeight())
			}
			if !yield(attempts, err) {
				return
			}
		}
	})
}

// resubmitUnknown sends the recorded bytes again, so a row never has two transactions that can succeed.
func (b *Batch) resubmitUnknown(ctx context.Context) error {
	// The bytes of other signers cannot be signed again, so those attempts must commit or expire.
	canSign := func(a *attempt) bool { return slices.Equal(a.signers, b.options.Signers) }
	if unsignable := slices.DeleteFunc(selectUnknown(b.journal.attempts), canSign); len(unsignable) > 0 {
		if err := b.waitForOutcomes(ctx, unsignable); err != nil {
			return err
		}
	}
	attempts := selectUnknown(b.journal.attempts)
	return b.submitChunks(ctx, len(attempts), splitIntoChunks(attempts))
}

func splitIntoChunks[T any](elements []T) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		slices.Chunk(elements, chunkSize)(func(chunk []T) bool { return yield(chunk, nil) })
	}
}

type outcome struct {
	client.CommittedTransaction
	attempt *attempt
	err     error
}

// pipeline keeps up to maxInFlight transactions submitted. Only the goroutine
// of submitChunks uses it; the SDK's callbacks write to outcomes.
type pipeline struct {
	batch         *Batch
	outcomes      chan outcome
	progressDue   <-chan time.Time
	inFlightCount int
	unrecorded    []client.CommittedTransaction
	// expired holds the attempts that a node claims never executed.
	expired []*attempt
	// err is the first error. No further chunk is sent after it.
	err error
}

func (b *Batch) submitChunks(ctx context.Context, maxCount int, chunks iter.Seq2[[]*attempt, error]) error {
	if maxCount == 0 {
		return nil
	}
	// After a crash, an old result file would list paid rows as not sent.
	if err := b.removeResults(); err != nil {
		return err
	}
	p := pipeline{batch: b, outcomes: make(chan outcome, min(maxCount, maxInFlight)), progressDue: time.Tick(progressInterval)}
	for chunk, err := range chunks {
		if p.err = err; err == nil {
			p.err = p.submitAttempts(ctx, chunk)
			p.collectOutcomes(maxInFlight - chunkSize)
		}
		if p.err != nil {
			break
		}
	}
	p.collectOutcomes(0)
	if p.recordReceipts(); p.err != nil {
		return p.err
	}
	return b.waitForOutcomes(ctx, p.expired)
}

func (b *Batch) signBodies(count int, buildBody func(index int) (protocol.Body, error)) (protocol.Transactions, error) {
	transactions := make(protocol.Transactions, count)
	return transactions, parallel.ForEachRange(count, 64, func(start, end int) error {
		for index := start; index < end; index++ {
			body, err := buildBody(index)
			if err == nil {
				transactions[index], err = b.options.SignBody(body)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *pipeline) submitAttempts(ctx context.Context, attempts []*attempt) error {
	transactions, err := p.batch.signBodies(len(attempts), func(index int) (protocol.Body, error) { return p.batch.journal.buildBody(attempts[index]) })
	if err != nil {
		return err
	}
	p.inFlightCount += len(attempts)
	for index, transaction := range transactions {
		p.batch.options.Ledger.SubmitAsync(ctx, transaction, func(receipt *protocol.Receipt, err error) {
			p.outcomes <- outcome{client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt}, attempts[index], err}
		})
	}
	return nil
}

// collectOutcomes returns once at most maxCount transactions are in flight.
func (p *pipeline) collectOutcomes(maxCount int) {
	for p.inFlightCount > maxCount {
		select {
		case received := <-p.outcomes:
			p.inFlightCount--
			p.applyOutcome(received)
		case <-p.progressDue:
			p.recordReceipts()
			counts := p.batch.countRows()
			p.batch.options.ReportProgress(fmt.Sprintf("%d of %d rows paid, %d failed, %d in flight",
				counts[StatusPaid], len(p.batch.rows), counts[StatusFailed], p.inFlightCount))
		}
	}
}

// applyOutcome leaves a refused attempt unknown, because a refusal proves nothing.
func (p *pipeline) applyOutcome(received outcome) {
	received.attempt.cause = received.err
	switch {
	case received.err == nil:
		if p.unrecorded = append(p.unrecorded, received.CommittedTransaction); len(p.unrecorded) == chunkSize {
			p.recordReceipts()
		}
	case isExpiryClaim(received.err):
		p.expired = append(p.expired, received.attempt)
	default:
		p.err = cmp.Or(p.err, received.err)
	}
}

func (p *pipeline) recordReceipts() {
	p.err = cmp.Or(p.err, p.batch.journal.recordReceipts(p.unrecorded))
	p.unrecorded = p.unrecorded[:0]
}

func isExpiryClaim(err error) bool {
	return hasRefusalCode(err, protocol.RefusalExpired) || errors.Is(err, client.ErrExpiryUnconfirmed)
}

func hasRefusalCode(err error, code protocol.RefusalCode) bool {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	return isRefusal && refusal.Code == code
}
