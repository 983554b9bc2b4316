// Package batch pays each row of a payment file at most once, however often the
// run is interrupted and repeated.
//
// A row's transaction is recorded durably before it is signed, and a later run
// sends the same bytes. The row gets another transaction only after verified
// blocks show that the previous one failed or can never execute. Markers on the
// ledger stop a copy of the file whose record is missing or outdated.
// journal/payment-batches.md gives the reasons.
package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// maxPassCount bounds how often one run sends a row that expired or met overload.
const maxPassCount = 3

// Status is what is known about a row.
type Status uint8

// The statuses, from the most to the least binding.
const (
	// StatusPaid has a verified receipt of success.
	StatusPaid Status = iota
	// StatusUnknown means that the row may be paid, now or until its expiry.
	StatusUnknown
	// StatusFailed has a verified receipt of failure: nothing moved.
	StatusFailed
	// StatusNotSent means that no transaction of the row can execute.
	StatusNotSent
)

func (s Status) String() string { return [...]string{"paid", "unknown", "failed", "not_sent"}[s] }

// Options configure a run.
type Options struct {
	FS     vfs.FS
	Paths  Paths
	Ledger *client.Client
	Key    *protocol.PrivateKey
	// Assets is indexed by protocol.AssetID.
	Assets []protocol.Asset
	// RetriesFailed sends the rows again that failed in an earlier run.
	RetriesFailed bool
	// Label, unless "", compares a new batch only with the batches of that label.
	Label string
	// IsDryRun makes the checks of a run, and sends and writes nothing.
	IsDryRun bool
	// ReportProgress receives a line of text about once a second.
	ReportProgress func(message string)
}

// Batch is a payment file joined with its journal.
type Batch struct {
	options Options
	lock    io.Closer
	journal *journal
	rows    []Row
	// unmatched holds the attempts whose rows were edited or removed.
	unmatched        []*attempt
	earlierPaidCount int
	getSketch        func() []uint64
	getSamples       func() []rowSample
	// unmarkedSamples selects the row markers of this run's first claim.
	unmarkedSamples []rowSample
	// isSuperseded means that another batch or copy may have paid rows that the journal lists as unpaid.
	isSuperseded bool
}

// Open locks and reads the state of the batch. It retains rows.
func Open(rows []Row, options Options) (*Batch, error) {
	directory := options.Paths.StateDirectory
	b := &Batch{options: options, rows: rows, journal: newJournal(options.FS, directory, options.Ledger.GetGenesisHash(), options.Key.PublicKey())}
	b.getSketch = sync.OnceValue(b.computeSketch)
	b.getSamples = sync.OnceValue(func() []rowSample { return b.sampleRows("", includeEveryRow) })
	var err error
	if !options.IsDryRun {
		if err = options.FS.MkdirAll(directory); err != nil {
			return nil, err
		}
	}
	switch b.lock, err = options.FS.LockDirectory(directory); {
	case options.IsDryRun && errors.Is(err, fs.ErrNotExist):
		return b, nil
	case errors.Is(err, vfs.ErrLocked):
		return nil, fmt.Errorf("another run is paying this file: %w", err)
	case err != nil:
		return nil, err
	}
	if err := b.journal.loadRecords(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	b.matchRows()
	b.earlierPaidCount = b.countRows()[StatusPaid]
	return b, nil
}

// Close releases the lock.
func (b *Batch) Close() error {
	if b.lock == nil {
		return nil
	}
	return b.lock.Close()
}

// Run pays the rows that are not paid yet, and writes the result files even if
// it ends early. It returns nil if every row has a receipt.
func (b *Batch) Run(ctx context.Context) error {
	if b.options.IsDryRun {
		_, err := b.checkPayable(ctx, b.selectUnsentRows(b.options.RetriesFailed))
		return cmp.Or(b.checkEarlierRuns(ctx), err)
	}
	err := b.payRows(ctx)
	b.isSuperseded = errors.Is(err, ErrDuplicate) || errors.Is(err, ErrOutdatedState)
	return errors.Join(err, b.writeOutputs(ctx))
}

// checkEarlierRuns requires that the journal accounts for every payment of the rows.
func (b *Batch) checkEarlierRuns(ctx context.Context) error {
	if err := cmp.Or(b.checkUnmatched(), b.checkDuplicate()); err != nil {
		return err
	}
	_, _, err := b.checkMarkers(ctx, b.listConflictingMarkers())
	return err
}

func (b *Batch) payRows(ctx context.Context) error {
	if err := b.settleClaim(ctx); err != nil {
		return err
	}
	if err := b.resolveFromBlocks(ctx, selectUnknown(b.unmatched)); err != nil {
		return err
	}
	if err := b.checkEarlierRuns(ctx); err != nil {
		return err
	}
	b.unmarkedSamples = b.sampleRows("", func(row *Row) bool {
		return row.getStatus() != StatusPaid && (row.getStatus() != StatusFailed || b.options.RetriesFailed)
	})
	for pass := 0; ; pass++ {
		if err := b.resubmitUnknown(ctx); err != nil {
			return err
		}
		if err := b.sendRows(ctx, b.selectUnsentRows(b.options.RetriesFailed && pass == 0)); err != nil {
			return err
		}
		counts := b.countRows()
		if remainingCount := counts[StatusUnknown] + counts[StatusNotSent]; remainingCount == 0 {
			return nil
		} else if pass+1 == maxPassCount {
			return fmt.Errorf("%d rows expired or were refused as overloaded %d times", remainingCount, maxPassCount)
		}
	}
}

func (b *Batch) selectUnsentRows(includesFailed bool) (rows []*Row) {
	for index := range b.rows {
		if status := b.rows[index].getStatus(); status == StatusNotSent || (includesFailed && status == StatusFailed) {
			rows = append(rows, &b.rows[index])
		}
	}
	return rows
}

func selectUnknown(attempts []*attempt) (unknown []*attempt) {
	for _, a := range attempts {
		if a.status == StatusUnknown {
			unknown = append(unknown, a)
		}
	}
	return unknown
}

// countRows returns the number of rows of each status.
func (b *Batch) countRows() (counts [StatusNotSent + 1]int) {
	for index := range b.rows {
		counts[b.rows[index].getStatus()]++
	}
	return counts
}

func (b *Batch) formatAmount(asset protocol.AssetID, amount protocol.Amount) string {
	return amount.FormatDecimal(b.options.Assets[asset].Scale) + " " + b.options.Assets[asset].Code
}
