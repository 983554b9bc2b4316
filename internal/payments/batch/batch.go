// Package batch pays each row of a payment file once.
//
// The ledger pays a payment ID once, so it rejects a second payment from any file on any
// machine. The journal only tells this batch's payments from those of others, keeps their
// receipts and detects a dropped ID. The files named release4_* serve networks that began
// without payment records. journal/payment-file-ids.md gives the reasons.
package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	// maxIdlePassCount bounds the passes of one run in which no row gets an outcome.
	maxIdlePassCount = 3
	stateSuffix      = ".batch"
	resultsSuffix    = ".results.csv"
)

// Paths names the files of a batch.
type Paths struct {
	PaymentFile    string `json:"-"`
	StateDirectory string `json:"state_directory"`
	Results        string `json:"results_file"`
	Receipts       string `json:"receipts_file"`
}

// NewPaths returns the paths beside a payment file. A stateDirectory other than ""
// continues the batch of a file that had another name.
func NewPaths(paymentFile, stateDirectory string) Paths {
	// An extension with a digit, as in payments.001, is what distinguishes the file from others.
	stem := paymentFile
	if !strings.ContainsAny(filepath.Ext(paymentFile), "0123456789") {
		stem = trimExtension(paymentFile)
	}
	return Paths{
		PaymentFile: paymentFile, StateDirectory: filepath.Clean(cmp.Or(stateDirectory, paymentFile+stateSuffix)),
		Results: stem + resultsSuffix, Receipts: stem + ".receipts",
	}
}

func trimExtension(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) }

// Options configure a run.
type Options struct {
	FS     vfs.FS
	Paths  Paths
	Format csvfile.Options
	Ledger *client.Client
	// Account pays the rows.
	Account protocol.Address
	// IsAccountExplicit means that the user named Account, instead of omitting it.
	IsAccountExplicit bool
	// Signers may differ between the runs of a batch. A dry run needs none.
	Signers []protocol.Signer
	// Approval, unless it is nil, replaces Signers.
	Approval *Approval
	// ClaimDirectory, unless it is empty, is shared by runs of Approval, of which only one then reports a row as StatusPaid.
	ClaimDirectory string
	// RetriesFailed sends the rows again that failed in an earlier run.
	RetriesFailed bool
	// RepeatsRelease4Rows pays rows although a file of release 4 has paid equal contents.
	RepeatsRelease4Rows bool
	// IsDryRun makes the checks of a run, and sends and writes nothing.
	IsDryRun bool
	// ReportProgress receives a line of text about once a second.
	ReportProgress func(message string)
}

func (o Options) listSignerKeys() []protocol.PublicKey {
	if o.Approval != nil {
		return o.Approval.Signers
	}
	return protocol.ListPublicKeys(o.Signers)
}

// Batch is a payment file joined with its journal.
type Batch struct {
	options Options
	lock    io.Closer
	journal *journal
	rows    []Row
	pacer   signingPacer
	// mode and encoding are set by selectEncoding. encoding is that of new transactions and of lookups.
	mode     client.PaymentMode
	encoding Encoding
	// startHeight was committed before this run sent anything.
	startHeight uint64
	// outputs names the files that Run has written.
	outputs Paths
}

// Open validates the whole payment file in input, and locks and reads its state directory.
func Open(input io.Reader, options Options) (*Batch, error) {
	b := &Batch{options: options, journal: newJournal(options)}
	err := rejectEarlierRelease(options)
	if err != nil {
		return nil, err
	}
	b.rows, err = ReadRows(input, options.Format, options.Account)
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, because %s is invalid:\n%w", options.Paths.PaymentFile, err)
	}
	b.journal.attemptsByKey = make(map[protocol.IdempotencyKey]*attempt, len(b.rows))
	if !options.IsDryRun {
		if err = options.FS.MkdirAll(options.Paths.StateDirectory); err != nil {
			return nil, err
		}
	}
	switch b.lock, err = options.FS.LockDirectory(options.Paths.StateDirectory); {
	case options.IsDryRun && errors.Is(err, fs.ErrNotExist):
		return b, nil
	case errors.Is(err, vfs.ErrLocked):
		return nil, fmt.Errorf("another run is paying this file: %w", err)
	case err != nil:
		return nil, err
	}
	if err = b.journal.loadRecords(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close releases the lock.
func (b *Batch) Close() error {
	if b.lock == nil {
		return nil
	}
	return b.lock.Close()
}

// Run pays the rows whose IDs are open, and writes the result files even if it ends
// early. It returns nil if no row remains unknown or not sent.
func (b *Batch) Run(ctx context.Context) error {
	b.attachAttempts()
	for _, a := range b.journal.attempts {
		b.startHeight = max(b.startHeight, a.position.Height)
	}
	if err := b.readStartHeight(ctx); err != nil {
		return err
	} else if err := b.selectEncoding(ctx, true); err != nil {
		return err
	}
	err := b.payRows(ctx)
	// The results of such a file would omit a payment.
	if droppedErr := b.checkDroppedRows(); droppedErr != nil {
		return cmp.Or(err, droppedErr)
	}
	return errors.Join(err, b.writeOutputs(ctx))
}

func (b *Batch) payRows(ctx context.Context) error {
	if err := b.recoverAttempts(ctx); err != nil {
		return err
	} else if b.options.IsDryRun {
		_, err := b.selectPayableRows(ctx, b.options.RetriesFailed)
		return err
	}
	for retriesFailed, idlePassCount := b.options.RetriesFailed, 0; idlePassCount < maxIdlePassCount; {
		previousCount := b.countRemainingRows()
		rows, err := b.selectPayableRows(ctx, retriesFailed)
		if err == nil && len(b.journal.listUnknown()) > 0 {
			// The receipts can show a conflict, which stops the other rows.
			if err = b.resubmitUnknown(ctx); err == nil {
				rows, err = b.selectPayableRows(ctx, retriesFailed)
			}
		}
		if err == nil {
			err, retriesFailed = b.sendRowsKeepingFunds(ctx, rows), false
		}
		if errors.Is(err, errMigrated) {
			err = b.selectEncoding(ctx, false)
		}
		remainingCount := b.countRemainingRows()
		switch {
		case err == nil && remainingCount == 0:
			return nil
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

// recoverAttempts leaves an attempt of an earlier run unknown only if this run can send it again.
func (b *Batch) recoverAttempts(ctx context.Context) error {
	pending, err := b.resolveAttempts(ctx, b.journal.listUnknown())
	if err == nil && !b.options.IsDryRun {
		err = b.waitForOutcomes(ctx, slices.DeleteFunc(pending, b.canResubmit))
	}
	return cmp.Or(err, b.checkDroppedRows())
}

// attachAttempts links each row and the attempt with its key.
func (b *Batch) attachAttempts() {
	for index := range b.rows {
		row := &b.rows[index]
		a := b.journal.attemptsByKey[row.key]
		if row.attempt = a; a == nil {
			continue
		}
		if a.row = row; a.isPaid() && a.instruction != row.instruction {
			row.closedKey = b.newConflict(row, a.outcome, b.formatInstruction(a.instruction))
		} else if a.isPaid() && a.id != row.id && (a.encoding.IsRecorded || hasOtherSpelling(a.id, row.id)) {
			row.closedKey = newSpellingConflict(row, a.outcome, a.id)
		}
	}
}

// checkDroppedRows stops a file that lacks a paid ID. If the row is still there under another ID, it would be paid again.
func (b *Batch) checkDroppedRows() error {
	b.attachAttempts()
	var dropped errorList
	for _, a := range b.journal.attempts {
		if a.row == nil && a.mayHavePaid() {
			dropped.addError(fmt.Errorf("%s is %s: %s", cmp.Or(a.id, a.key.String()), a.status, b.formatInstruction(a.instruction)))
		}
	}
	if dropped.count == 0 {
		return nil
	}
	return fmt.Errorf("the file no longer contains payments that %s records:\n%w\nnothing was sent: restore these rows, or save new payments under a new file name",
		b.options.Paths.StateDirectory, dropped.joinErrors())
}

func (b *Batch) countRemainingRows() int {
	counts := b.countRows()
	return counts[StatusUnknown] + counts[StatusNotSent]
}

func (b *Batch) selectRows(statuses ...Status) (rows []*Row) {
	for index := range b.rows {
		if slices.Contains(statuses, b.rows[index].getStatus()) {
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
