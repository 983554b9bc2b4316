package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// chunkSize is the result of computeChunkSize for minInFlight.
	chunkSize = 4096
	// The transactions in flight are limited to the responses of the last windowIntervalCount progress intervals, so a
	// slow network gets no long queue. maxInFlight is below the capacity of a block, so other clients keep a share.
	minInFlight         = 8 * chunkSize
	maxInFlight         = 24 * chunkSize
	windowIntervalCount = 3
	validity            = 2 * time.Minute
	progressInterval    = time.Second
)

func (b *Batch) estimateTimeMs(ctx context.Context) uint64 {
	return uint64(b.options.Ledger.EstimateBlockTime(ctx).UnixMilli())
}

func (b *Batch) computeExpiry(ctx context.Context) (expiryMs uint64) {
	return b.estimateTimeMs(ctx) + uint64(validity.Milliseconds())
}

// sendRows gives each of rows a new transaction and waits for the outcomes.
func (b *Batch) sendRows(ctx context.Context, rows []*Row) error {
	if len(rows) == 0 {
		return nil
	} else if err := b.runElection(ctx); err != nil {
		return err
	}
	return b.submitChunks(ctx, len(rows), func(start, end int) ([]*attempt, error) {
		chunk, approval := rows[start:end], b.options.Approval
		if approval == nil {
			return b.journal.recordAttempts(chunk, b.encoding, rand.Uint64(), b.computeExpiry(ctx))
		}
		expiryMs, err := approval.checkRows(chunk, b.estimateTimeMs(ctx))
		if err != nil {
			return nil, err
		}
		return b.journal.recordAttempts(chunk, approval.Encoding, approval.nonce, expiryMs)
	})
}

func (b *Batch) signAttempt(a *attempt) (*protocol.Transaction, error) {
	if b.options.Approval != nil {
		return b.options.Approval.buildTransaction(a)
	}
	return protocol.SignBody(b.journal.buildBody(a), b.options.Signers)
}

func (b *Batch) canResubmit(a *attempt) bool {
	if approval := b.options.Approval; approval != nil && !approval.hasTransaction(a) {
		return false
	}
	return a.row != nil && a.row.instruction == a.instruction && (!a.encoding.IsRecorded || a.row.id == a.id) && slices.Equal(a.signers, b.journal.signers)
}

// resubmitUnknown sends the recorded bytes again, so a row never has two transactions that can succeed.
func (b *Batch) resubmitUnknown(ctx context.Context) error {
	attempts := b.journal.listUnknown()
	return b.submitChunks(ctx, len(attempts), func(start, end int) ([]*attempt, error) { return attempts[start:end], nil })
}

// errMigrated ends a pass whose keyed transactions the ledger no longer executes.
var errMigrated = errors.New("the account has migrated to payment records")

type response struct {
	client.CommittedTransaction
	attempt *attempt
	err     error
}

// pipeline keeps up to maxInFlight transactions submitted. Only the goroutine
// of submitChunks uses it; the SDK's callbacks write to responses.
type pipeline struct {
	batch         *Batch
	responses     chan response
	progressDue   <-chan time.Time
	inFlightCount int
	// paidCount and failedCount are for the progress report.
	paidCount, failedCount int
	// responseCounts is that of the current progress interval, and then of the earlier ones.
	responseCounts [windowIntervalCount]int
	unrecorded     []client.CommittedTransaction
	// expired holds the attempts that a node claims never executed.
	expired []*attempt
	// consumed holds the rows whose keys another transaction has consumed, until checkConflicts resolves them.
	consumed []*Row
	// err is the first error. No further chunk is sent after it.
	err error
}

func (b *Batch) submitChunks(ctx context.Context, count int, getChunk func(start, end int) ([]*attempt, error)) error {
	if count == 0 {
		return nil
	}
	// After a crash, an old result file would list paid rows as not sent.
	if err := b.removeResults(); err != nil {
		return err
	}
	p := pipeline{batch: b, responses: make(chan response, min(count, maxInFlight)), progressDue: time.Tick(progressInterval)}
	p.paidCount = b.countRows()[StatusPaid]
	for start, end := 0, 0; start < count && p.err == nil; start = end {
		end = min(start+b.pacer.getChunkSize(p.computeChunkSize()), count)
		// The capacity of responses covers the window, so no callback of the SDK blocks.
		if p.collectResponses(p.computeWindowSize() - (end - start)); p.err != nil {
			break
		}
		var chunk []*attempt
		if chunk, p.err = getChunk(start, end); p.err == nil {
			err := p.submitAttempts(ctx, chunk)
			p.err = cmp.Or(p.err, err)
		}
	}
	p.collectResponses(0)
	if p.recordReceipts(); p.err != nil {
		return p.err
	}
	return b.waitForOutcomes(ctx, p.expired)
}

// signConcurrently has more workers than cores, because an external signer may have a long round trip.
func signConcurrently[T any](count int, sign func(index int) (T, error)) ([]T, error) {
	const workerCount = 128
	results := make([]T, count)
	var group errgroup.Group
	for workerIndex := range min(workerCount, count) {
		group.Go(func() (err error) {
			for index := workerIndex; index < count && err == nil; index += workerCount {
				results[index], err = sign(index)
			}
			return err
		})
	}
	return results, group.Wait()
}

func (p *pipeline) submitAttempts(ctx context.Context, attempts []*attempt) error {
	var transactions []*protocol.Transaction
	signed := make(chan error, 1)
	go func() {
		var err error
		transactions, err = p.batch.pacer.signChunk(len(attempts), func(index int) (*protocol.Transaction, error) { return p.batch.signAttempt(attempts[index]) })
		signed <- err
	}()
	// The responses change only attempts that are in flight, which the signers do not read.
	p.collectResponses(p.inFlightCount - len(p.responses))
	err := <-signed
	if err != nil {
		return err
	} else if err := p.checkConflicts(ctx); err != nil {
		return err
	}
	p.inFlightCount += len(attempts)
	for index, transaction := range transactions {
		p.batch.options.Ledger.SubmitAsync(ctx, transaction, func(receipt *protocol.Receipt, err error) {
			p.responses <- response{client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt}, attempts[index], err}
		})
	}
	return nil
}

// checkConflicts applies the responses that have arrived, and resolves the rows whose keys they found consumed.
func (p *pipeline) checkConflicts(ctx context.Context) error {
	if p.collectResponses(p.inFlightCount - len(p.responses)); p.err != nil || len(p.consumed) == 0 {
		return p.err
	}
	rows := p.consumed
	p.consumed = nil
	if p.recordReceipts(); p.err != nil {
		return p.err
	} else if err := p.batch.resolveRows(ctx, rows); err != nil {
		return err
	} else if slices.ContainsFunc(rows, func(row *Row) bool { return row.getStatus() == StatusConflict }) {
		return ErrConflict
	}
	return nil
}

func (p *pipeline) computeWindowSize() (size int) {
	for _, count := range p.responseCounts {
		size += count
	}
	return min(max(size, minInFlight), maxInFlight)
}

// computeChunkSize bounds the transactions signed at once, and the entries of a journal record, each of which costs two fsyncs.
func (p *pipeline) computeChunkSize() int { return p.computeWindowSize() / (minInFlight / chunkSize) }

// collectResponses returns once at most maxCount transactions are in flight.
func (p *pipeline) collectResponses(maxCount int) {
	for p.inFlightCount > maxCount {
		select {
		case received := <-p.responses:
			p.inFlightCount--
			p.responseCounts[0]++
			p.applyResponse(received)
		case <-p.progressDue:
			copy(p.responseCounts[1:], p.responseCounts[:])
			p.responseCounts[0] = 0
			p.recordReceipts()
			p.batch.options.ReportProgress(fmt.Sprintf("%d of %d rows paid, %d failed, %d in flight", p.paidCount, len(p.batch.rows), p.failedCount, p.inFlightCount))
		}
	}
}

// applyResponse leaves a refused attempt unknown, because a refusal proves nothing.
func (p *pipeline) applyResponse(received response) {
	switch {
	case received.err == nil:
		switch received.Receipt.Result.Code {
		case protocol.ResultSucceeded:
			p.paidCount++
		case protocol.ResultKeyConsumed, protocol.ResultPaymentConflict:
			p.consumed = append(p.consumed, received.attempt.row)
		case protocol.ResultMigrated:
			p.err = cmp.Or(p.err, errMigrated)
		case protocol.ResultAlreadyPaid, protocol.ResultKeyCanceled, protocol.ResultTooOld:
		default:
			p.failedCount++
		}
		if p.unrecorded = append(p.unrecorded, received.CommittedTransaction); len(p.unrecorded) >= p.computeChunkSize() {
			p.recordReceipts()
		}
	case isExpiryClaim(received.err):
		p.expired = append(p.expired, received.attempt)
	default:
		received.attempt.detail, p.err = received.err.Error(), cmp.Or(p.err, received.err)
	}
}

func (p *pipeline) recordReceipts() {
	p.err = cmp.Or(p.err, p.batch.journal.recordReceipts(p.unrecorded))
	p.unrecorded = p.unrecorded[:0]
}

func isExpiryClaim(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	return (isRefusal && refusal.Code == protocol.RefusalExpired) || errors.Is(err, client.ErrExpiryUnconfirmed)
}
