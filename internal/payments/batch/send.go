package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const (
	// chunkSize is the number of transactions signed at once, and of receipts per journal record.
	chunkSize = 4096
	// maxInFlight is below the capacity of a block, so other clients keep a share.
	maxInFlight = 8 * chunkSize
	// claimSize is the least number of transactions per claim, which takes two blocks.
	// They must be sent within validity, which takes 550 transactions a second.
	claimSize        = 16 * chunkSize
	validity         = 2 * time.Minute
	progressInterval = time.Second
)

// checkPayable requires that the network accepts the rows' format and that the
// sender's balances cover them. It returns the time of a recent block.
func (b *Batch) checkPayable(ctx context.Context, rows []*Row) (blockTimeMs uint64, err error) {
	totals := assetSums{}
	var requiredVersion protocol.Version
	for _, row := range rows {
		operation, err := payment.NewTransfer(row.transfer, row.reference)
		if err != nil {
			return 0, err
		}
		totals.addTransfer(row.transfer)
		requiredVersion = max(requiredVersion, operation.Format().Version)
	}
	for _, asset := range slices.Sorted(maps.Keys(totals)) {
		balance, err := b.options.Ledger.GetBalance(ctx, b.journal.sender.Address(), asset)
		switch {
		case err != nil:
			return 0, err
		case balance.Block.Header.NextVersion < requiredVersion:
			return 0, protocol.NewRefusal(protocol.RefusalFeatureNotActive,
				"references need protocol version %d, the network has version %d", requiredVersion, balance.Block.Header.NextVersion)
		case balance.Amount.Compare(totals[asset]) < 0:
			return 0, fmt.Errorf("%d rows were not sent: they need %s, and the account holds %s",
				len(rows), b.formatAmount(asset, totals[asset]), b.formatAmount(asset, balance.Amount))
		}
		blockTimeMs = balance.Block.Header.TimeMs
	}
	return blockTimeMs, nil
}

// sendRows gives each row a new transaction and waits for the outcomes.
func (b *Batch) sendRows(ctx context.Context, rows []*Row) error {
	if len(rows) == 0 {
		return nil
	}
	blockTimeMs, err := b.checkPayable(ctx, rows)
	if err != nil {
		return err
	}
	if err := b.publishSketch(); err != nil {
		return err
	}
	// Block time, unlike the local clock, cannot produce an expiry that blocks a row for hours.
	startedAt := time.Now()
	return b.submitChunks(ctx, len(rows), func(start, end int) ([]*attempt, error) {
		expiryMs := blockTimeMs + uint64((time.Since(startedAt) + validity).Milliseconds())
		return b.journal.recordAttempts(rows[start:end], expiryMs, b.options.Ledger.GetVerifiedHeight())
	})
}

// resubmitUnknown sends the recorded bytes again, which is always safe.
func (b *Batch) resubmitUnknown(ctx context.Context) error {
	attempts := selectUnknown(b.journal.attempts)
	if len(attempts) == 0 {
		return nil
	}
	return b.submitChunks(ctx, len(attempts), func(start, end int) ([]*attempt, error) { return attempts[start:end], nil })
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

func (b *Batch) submitChunks(ctx context.Context, count int, prepareAttempts func(start, end int) ([]*attempt, error)) error {
	// After a crash, an old result file would list paid rows as not sent.
	if err := b.removeResults(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p := pipeline{batch: b, outcomes: make(chan outcome, min(count, maxInFlight)), progressDue: time.Tick(progressInterval)}
	for start, size := 0, claimSize; start < count && p.err == nil; {
		startedAt := time.Now()
		var attempts []*attempt
		if attempts, p.err = prepareAttempts(start, min(start+size, count)); p.err == nil {
			p.err = b.claimAttempts(ctx)
		}
		for chunk := range slices.Chunk(attempts, chunkSize) {
			if p.err == nil {
				p.err = p.submitAttempts(ctx, chunk)
				p.collectOutcomes(maxInFlight - chunkSize)
			}
		}
		start, size = start+size, computeClaimSize(size, time.Since(startedAt))
	}
	p.collectOutcomes(0)
	if p.recordReceipts(); p.err != nil {
		return p.err
	}
	return b.resolveFromBlocks(ctx, p.expired)
}

// computeClaimSize lets a fast network pause for fewer claims. At the rate of the
// previous claim, the next one takes at most a quarter of validity.
func computeClaimSize(previousSize int, elapsed time.Duration) int {
	return min(max(previousSize*int(validity/4/max(elapsed, time.Second)), claimSize), 4*claimSize)
}

func (p *pipeline) submitAttempts(ctx context.Context, attempts []*attempt) error {
	transactions := make(protocol.Transactions, len(attempts))
	err := parallel.ForEachRange(len(attempts), 64, func(start, end int) error {
		for index := start; index < end; index++ {
			body, err := p.batch.journal.buildBody(attempts[index])
			if err == nil {
				transactions[index], err = body.Sign(p.batch.options.Key)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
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
	refusal, isRefusal := errors.AsType[*protocol.Refusal](received.err)
	switch {
	case received.err == nil:
		if p.unrecorded = append(p.unrecorded, received.CommittedTransaction); len(p.unrecorded) == chunkSize {
			p.recordReceipts()
		}
	case isExpiryClaim(received.err):
		p.expired = append(p.expired, received.attempt)
	case isRefusal && refusal.Code == protocol.RefusalOverloaded: // The next pass resubmits it.
	default:
		p.err = cmp.Or(p.err, received.err)
	}
}

func (p *pipeline) recordReceipts() {
	p.err = cmp.Or(p.err, p.batch.journal.recordReceipts(p.unrecorded))
	p.unrecorded = p.unrecorded[:0]
}
