// Package batch pays each row of a payment file once for each label.
//
// A row's idempotency key follows from its label and contents, so the ledger
// rejects a second payment from any file on any machine. The journal only tells
// this batch's payments from those of others, keeps their receipts and detects an
// edited row. The release3 files protect rows that were paid without keys.
// journal/payment-keys.md gives the reasons.
package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// maxIdlePassCount bounds the passes of one run in which no row gets an outcome.
const maxIdlePassCount = 3

// Options configure a run.
type Options struct {
	FS     vfs.FS
	Paths  Paths
	Ledger *client.Client
	// Account pays the rows. Its Signers may differ between the runs of a batch.
	Account protocol.Address
	Signers []protocol.PublicKey
	// SignBody signs as Signers. It is called concurrently.
	SignBody func(protocol.Body) (*protocol.Transaction, error)
	// Release3Seed is the seed of Account's original key, or nil. Only the markers of release 3 need it.
	Release3Seed *[protocol.SeedSize]byte
	// IsAfterRelease3 is the payer's statement that release 3 paid none of the rows, which replaces Release3Seed.
	IsAfterRelease3 bool
	// Assets is indexed by protocol.AssetID.
	Assets []protocol.Asset
	// RetriesFailed sends the rows again that failed in an earlier run.
	RetriesFailed bool
	// Label is a result of ParseLabel, or "".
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
	// unmatched holds the paid or unknown attempts whose rows were edited or removed.
	unmatched []*attempt
	// startHeight was committed before this run sent anything.
	startHeight uint64
	// blockTimes has the time in milliseconds of heights at which keys were closed.
	blockTimes map[uint64]uint64
	// isSuperseded means that release 3 may have paid rows that the journal lists as unpaid.
	isSuperseded bool
}

// Open locks and reads the state of the batch. It retains rows.
func Open(rows []Row, options Options) (*Batch, error) {
	directory := options.Paths.StateDirectory
	b := &Batch{options: options, rows: rows, journal: newJournal(options), blockTimes: map[uint64]uint64{}}
	var err error
	if !options.IsDryRun {
		if err = options.FS.MkdirAll(directory); err != nil {
			return nil, err
		}
	}
	switch b.lock, err = options.FS.LockDirectory(directory); {
	case options.IsDryRun && errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, vfs.ErrLocked):
		return nil, fmt.Errorf("another run is paying this file: %w", err)
	case err != nil:
		return nil, err
	default:
		if err := b.journal.loadRecords(); err != nil {
			return nil, errors.Join(err, b.Close())
		}
	}
	for index := range rows {
		rows[index].key.Series = rows[index].deriveSeries(options.Label)
	}
	for _, a := range b.journal.attempts {
		b.startHeight = max(b.startHeight, a.position.Height)
	}
	b.unmatched = matchRows(rows, b.journal.attempts)
	return b, nil
}

// Close releases the lock.
func (b *Batch) Close() error {
	if b.lock == nil {
		return nil
	}
	return b.lock.Close()
}

// Run pays the rows whose keys are open, and writes the result files even if it
// ends early. It returns nil if no row remains unknown or not sent.
func (b *Batch) Run(ctx context.Context) error {
	start, err := b.options.Ledger.GetBalance(ctx, b.options.Account, b.rows[0].transfer.Asset)
	if err != nil {
		return err
	}
	b.startHeight = max(b.startHeight, start.Block.Header.Height)
	if b.options.IsDryRun {
		_, err := b.selectPayableRows(ctx, b.options.RetriesFailed)
		b.readBlockTimes(ctx)
		return cmp.Or(b.checkUnmatched(), b.checkRelease3(ctx), err)
	}
	err = b.recoverAttempts(ctx, start.Block.Header.TimeMs)
	b.isSuperseded = errors.Is(err, ErrDuplicate) || errors.Is(err, ErrOutdatedState)
	if err == nil {
		err = b.payRows(ctx)
		b.readBlockTimes(ctx)
	}
	return errors.Join(err, b.writeOutputs(ctx))
}

func (b *Batch) payRows(ctx context.Context) error {
	for retriesFailed, idlePassCount := b.options.RetriesFailed, 0; idlePassCount < maxIdlePassCount; {
		previousCount := b.countRemainingRows()
		err := b.resubmitUnknown(ctx)
		if err == nil {
			err, retriesFailed = b.sendPayableRows(ctx, retriesFailed), false
		}
		remainingCount := b.countRemainingRows()
		switch {
		case err == nil && remainingCount == 0:
			return b.readKeysOfRejectedRows(ctx)
		case remainingCount < previousCount && (err == nil || errors.Is(err, client.ErrOutcomeUnknown)) && ctx.Err() == nil:
			// Overloaded nodes accept a part of the file in each pass.
		case err != nil:
			return err
		default:
			idlePassCount++
		}
	}
	return fmt.Errorf("the transactions of %d rows expired %d times", b.countRemainingRows(), maxIdlePassCount)
}

func (b *Batch) countRemainingRows() int {
	counts := b.countRows()
	return counts[StatusUnknown] + counts[StatusNotSent]
}

func (b *Batch) selectRows(isSelected func(*Row) bool) (rows []*Row) {
	for index := range b.rows {
		if isSelected(&b.rows[index]) {
			rows = append(rows, &b.rows[index])
		}
	}
	return rows
}

// countRows returns the number of rows of each status.
func (b *Batch) countRows() (counts [len(statusNames)]int) {
	for index := range b.rows {
		counts[b.rows[index].getStatus()]++
	}
	return counts
}

func (b *Batch) formatAmount(asset protocol.AssetID, amount protocol.Amount) string {
	return amount.FormatDecimal(b.options.Assets[asset].Scale) + " " + b.options.Assets[asset].Code
}
