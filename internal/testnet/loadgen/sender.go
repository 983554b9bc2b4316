package loadgen

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// A full queue blocks the stage before it.
const (
	batchSize = 256
	// maxUnwrittenBatches lets 8 million lines follow the oldest unanswered one,
	// which is more than validityMs at 50,000 tx/s. Beyond that, lines are late.
	maxUnwrittenBatches = 1 << 15
)

// batch is a run of consecutive lines that passes through the pipeline:
// signBatches, submitBatch, writeHistory.
type batch struct {
	records []HistoryRecord
	// transactions has a nil element for a line that could not be encoded, or has an element in calls.
	transactions        []*protocol.Transaction
	calls               []*paymentCall
	signing, unanswered sync.WaitGroup
}

func (r *runner) sendTrace(ctx context.Context) (*Statistics, error) {
	group, ctx := errgroup.WithContext(ctx)
	endMs := max(r.Trace.DurationMs, r.MinDuration.Milliseconds())
	submitContext, cancel := context.WithDeadline(ctx, r.convertTime(endMs).Add(r.DrainTimeout))
	defer cancel()
	go r.cancelAfterStop(submitContext, cancel)

	signed, submitted := make(chan *batch, cmp.Or(r.SignAheadCount, DefaultSignAheadCount)/batchSize), make(chan *batch, maxUnwrittenBatches)
	statistics := newStatistics(r.Trace.ListPhases())
	group.Go(func() error { return r.signBatches(ctx, signed) })
	group.Go(func() error {
		defer close(submitted)
		for next := range signed {
			r.submitBatch(submitContext, next)
			if err := enqueueBatch(ctx, submitted, next); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error { return r.writeHistory(submitted, statistics) })
	return statistics, group.Wait()
}

func (r *runner) cancelAfterStop(ctx context.Context, cancel context.CancelFunc) {
	select {
	case <-r.Stop:
		r.waitUntil(ctx, r.readClockMs()+r.DrainTimeout.Milliseconds())
		cancel()
	case <-ctx.Done():
	}
}

func enqueueBatch(ctx context.Context, queue chan<- *batch, next *batch) error {
	select {
	case queue <- next:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// signBatches queues batches in line order while workers are still signing them.
func (r *runner) signBatches(ctx context.Context, signed chan<- *batch) error {
	defer close(signed)
	signer := NewSigner(r.Genesis, r.StartTime)
	signer.UsesRecordFormats = r.GenesisVersion >= record.Version
	// One core stays free, so that filling the queue does not delay due lines.
	workerSlots := make(chan struct{}, max(parallel.WorkerCount()-1, 1))
	var submissions []submission
	flushBatch := func() error {
		next, input := &batch{}, submissions
		submissions = make([]submission, 0, batchSize)
		workerSlots <- struct{}{}
		next.signing.Go(func() {
			r.fillBatch(next, input, signer)
			<-workerSlots
		})
		return enqueueBatch(ctx, signed, next)
	}
	for entry, err := range r.Trace.resolveSubmissions {
		if err != nil {
			return err
		}
		entry.scheduled.Node = r.selectEndpoint(entry.scheduled)
		if !r.isSelected(entry.scheduled) {
			continue
		}
		if entry.original.PaymentID != "" {
			if entry.payer, err = r.openPayer(entry.scheduled.Node); err != nil {
				return err
			}
		}
		if submissions = append(submissions, entry); len(submissions) == batchSize {
			if err := flushBatch(); err != nil {
				return err
			}
		}
	}
	return flushBatch()
}

func (r *runner) isSelected(operation Operation) bool {
	if repeat, isRepeated := r.Trace.repeatedIDs[operation.Line]; isRepeated {
		operation = Operation{Line: repeat.firstLine, Node: repeat.firstNode}
	}
	return r.IsSelected == nil || r.IsSelected(operation.Line, r.selectEndpoint(operation))
}

func (r *runner) selectEndpoint(operation Operation) int {
	if operation.Node == AnyNode {
		return int(operation.Line % uint64(r.NodeCount))
	}
	return operation.Node % r.NodeCount
}

func (r *runner) fillBatch(b *batch, submissions []submission, signer *Signer) {
	b.records, b.transactions = make([]HistoryRecord, len(submissions)), make([]*protocol.Transaction, len(submissions))
	b.calls = make([]*paymentCall, len(submissions))
	for index, entry := range submissions {
		record := &b.records[index]
		*record = HistoryRecord{
			Line: entry.scheduled.Line, AtMs: entry.scheduled.AtMs, Op: entry.scheduled.Kind, Node: entry.scheduled.Node,
			PermittedRefusal: entry.original.findPermittedRefusal(r.Trace.Header), PaymentLine: entry.paymentLine,
			IsResubmitted: r.Trace.targets[entry.scheduled.Line].isResubmitted,
		}
		if record.Op == KindResubmit {
			record.OriginalLine = entry.original.Line
		}
		if entry.payer != nil {
			b.calls[index] = signer.preparePayment(entry.payer, entry.original, record)
			continue
		}
		transaction, err := signer.SignOperation(entry.original)
		if err != nil {
			record.DoneMs = record.AtMs
			record.setAnswer(nil, err)
			continue
		}
		b.transactions[index], record.ID, record.Version = transaction, transaction.ID(), transaction.Format().Version
	}
}

func (r *runner) submitBatch(ctx context.Context, b *batch) {
	b.signing.Wait()
	for index, transaction := range b.transactions {
		select {
		case <-r.Stop:
			b.records, b.transactions, b.calls = b.records[:index], nil, nil
			return
		default:
		}
		record := &b.records[index]
		r.waitUntil(ctx, record.AtMs)
		r.Progress.Sent.Add(1)
		switch {
		case b.calls[index] != nil:
			r.startPayment(ctx, b.calls[index], record, &b.unanswered)
		case transaction != nil:
			r.submitTransaction(ctx, transaction, record, &b.unanswered)
		default:
			r.Progress.addOutcome(record.Outcome)
		}
	}
	b.transactions, b.calls = nil, nil
}

func (r *runner) submitTransaction(ctx context.Context, transaction *protocol.Transaction, record *HistoryRecord, unanswered *sync.WaitGroup) {
	record.LatenessMs = r.readClockMs() - record.AtMs
	unanswered.Add(1)
	var wasInactive atomic.Bool
	// A line records the outcome of its own copies. The checker relates the lines of one transaction.
	options := []client.Option{client.WithEndpoint(record.Node), client.WithFirstSubmission()}
	if record.Version > 1 {
		options = append(options, client.WithRefusalHandler(func(refusal *protocol.Refusal) {
			wasInactive.CompareAndSwap(false, refusal.Code == protocol.RefusalFeatureNotActive)
		}))
	}
	r.selectClient(record).SubmitAsync(ctx, transaction, func(receipt *protocol.Receipt, err error) {
		record.DoneMs, record.WasInactive = r.readClockMs(), wasInactive.Load()
		record.setAnswer(receipt, err)
		if r.selectClient(record) == r.Client {
			r.raiseReturnedHeight(record.Height)
		}
		r.Progress.addOutcome(record.Outcome)
		unanswered.Done()
	}, options...)
}

// isLightLine selects one line in 997, a prime, so that every client machine has some.
func (r *runner) isLightLine(record *HistoryRecord) bool {
	return r.LightClient != nil && record.Line%997 == 0 && record.Op != KindResubmit && !record.IsCall()
}

func (r *runner) selectClient(record *HistoryRecord) Client {
	switch {
	case r.isLightLine(record):
		return r.LightClient
	case record.Op == KindResubmit && r.ResubmissionClient != nil:
		return r.ResubmissionClient
	default:
		return r.Client
	}
}

func (r *runner) writeHistory(submitted <-chan *batch, statistics *Statistics) error {
	return writeLines(r.HistoryPath, func(encoder *json.Encoder) error {
		for next := range submitted {
			next.unanswered.Wait()
			for index := range next.records {
				statistics.addRecord(&next.records[index], r.isLightLine(&next.records[index]))
				if err := encoder.Encode(&next.records[index]); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
