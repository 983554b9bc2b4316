package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// detectLegacyState reports whether an earlier release began j. It refuses any other batch of a
// file beside the state or the results of such a release, because payment IDs would pay it anew.
func detectLegacyState(options Options, j *journal) (bool, error) {
	const advice = "save new payments under a new file name"
	if j.isFromEarlierRelease() {
		return true, nil
	}
	paths := options.Paths
	names, err := options.FS.List(filepath.Dir(paths.PaymentFile))
	for _, directory := range selectLabeledPaths(names, paths.PaymentFile+stateSuffix, stateSuffix) {
		if (&journal{fs: options.FS, directory: directory}).isFromEarlierRelease() {
			return false, fmt.Errorf("nothing was sent, because an earlier release has paid this file: pass --state-directory %s to get those results, and %s",
				directory, advice)
		}
	}
	for _, path := range selectLabeledPaths(names, trimExtension(paths.PaymentFile)+resultsSuffix, resultsSuffix) {
		if hasLegacyResults(options.FS, path) {
			return false, fmt.Errorf("nothing was sent, because %s has the results of an earlier release, and %s has no record of that run: "+
				"pass its --state-directory, and %s", path, paths.StateDirectory, advice)
		}
	}
	return false, err
}

// selectLabeledPaths returns those of names, the entries beside path, that equal it except for a label before suffix.
func selectLabeledPaths(names []string, path, suffix string) (paths []string) {
	directory, stem := filepath.Split(strings.TrimSuffix(path, suffix))
	for _, name := range names {
		rest, hasStem := strings.CutPrefix(name, stem)
		if label, hasSuffix := strings.CutSuffix(rest, suffix); hasStem && hasSuffix && labelPattern.MatchString(label) {
			paths = append(paths, directory+name)
		}
	}
	return paths
}

var labelPattern = regexp.MustCompile(`^(\.[a-z0-9_-]+)?$`)

// isFromEarlierRelease needs no lock, because a record never changes.
func (j *journal) isFromEarlierRelease() bool {
	kind := readPrefix(j.fs, j.getRecordPath(0), 1)
	return kind != "" && (kind[0] == recordRelease3Signed || kind[0] == recordRelease4Signed)
}

func hasLegacyResults(fileSystem vfs.FS, path string) bool {
	header := readPrefix(fileSystem, path, len(resultHeader))
	return strings.HasPrefix(header, resultHeaderPrefix) && !strings.Contains(header, idColumnName)
}

// readPrefix returns "" for a file that cannot be read.
func readPrefix(fileSystem vfs.FS, path string, maxSize int) string {
	file, err := fileSystem.Open(path, vfs.ReadOnly)
	if err != nil {
		return ""
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(maxSize)))
	return string(prefix)
}

func readLegacyRows(input io.Reader, options Options) ([]Row, error) {
	rows, err := readRows(input, options.Format, options.Account, func(*Row) error { return nil })
	if options.Format.IDColumn != "" || options.Approval != nil {
		err = errors.New("--id-column and --approval do not apply")
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nan earlier release wrote %s, so the file is read without payment IDs, and only to find which rows that release paid: "+
			"save new payments under a new file name", err, options.Paths.StateDirectory)
	}
	return rows, nil
}

// prepareMigration gives the rows and attempts the keys, and the outputs the names, that they have in release 4.
func (b *Batch) prepareMigration() {
	j, label := b.journal, b.journal.legacy.label
	if paths := b.options.Paths; label != "" {
		b.options.Paths = newPaths(paths.PaymentFile, paths.StateDirectory, "."+label)
	}
	assignKey := newKeyAssigner(label)
	for _, a := range j.attempts {
		// An attempt that release 4 signed again still counts among the identical ones of release 3.
		if key := assignKey(a.instruction); a.isUnkeyed {
			a.key = key
		}
		j.attemptsByKey[a.key] = a
	}
	assignKey = newKeyAssigner(label)
	for index := range b.rows {
		b.rows[index].key = assignKey(b.rows[index].instruction)
	}
}

// migrate resolves the rows, and exports those that nothing can pay any more.
func (b *Batch) migrate(ctx context.Context) error {
	var refundErr error
	if !b.options.IsDryRun {
		if err := b.refundDeposits(ctx); err != nil {
			refundErr = fmt.Errorf("refund the deposits that release 3 left in its markers: %w", err)
		}
	}
	return errors.Join(b.migrateRows(ctx), refundErr)
}

func (b *Batch) migrateRows(ctx context.Context) error {
	// Without the blocks, keys still decide every attempt that has one.
	scanErr := b.scanBlocks(ctx, b.journal.listUnknown())
	err := b.waitForOutcomes(ctx, slices.DeleteFunc(b.journal.listUnknown(), func(a *attempt) bool { return a.isUnkeyed }))
	b.matchIdenticalRows()
	if err := cmp.Or(err, b.checkDroppedRows()); err != nil {
		return err
	} else if len(b.journal.listUnknown()) == 0 {
		scanErr = nil
	}
	if err := b.resolveRows(ctx, b.selectRows(StatusNotSent, StatusFailed)); err != nil {
		return err
	}
	if open := b.selectRows(StatusNotSent, StatusFailed); len(open) > 0 && !b.options.IsDryRun {
		if err := b.checkRelease3State(ctx); err != nil {
			for _, row := range open {
				row.closedKey = &outcome{status: StatusUnknown, detail: err.Error()}
			}
			return err
		} else if err := b.cancelRows(ctx, open); err != nil {
			return err
		}
	}
	return errors.Join(scanErr, b.selectExportedRows(ctx))
}

// matchIdenticalRows takes the unpaid ones among identical rows to be those that were removed.
func (b *Batch) matchIdenticalRows() {
	unpaid := map[protocol.Series][]*Row{}
	for _, row := range b.selectRows(StatusNotSent, StatusFailed) {
		unpaid[row.key.Series] = append(unpaid[row.key.Series], row)
	}
	for _, a := range b.journal.attempts {
		if rows := unpaid[a.key.Series]; a.row == nil && a.mayHavePaid() && len(rows) > 0 {
			rows[0].key, unpaid[a.key.Series] = a.key, rows[1:]
		}
	}
}

// scanBlocks decides attempts from every block in which one of them can have committed.
func (b *Batch) scanBlocks(ctx context.Context, attempts []*attempt) error {
	if len(attempts) == 0 {
		return nil
	}
	undecided, absentHeight, lastExpiryMs := map[protocol.TransactionID]*attempt{}, uint64(math.MaxUint64), findLastExpiry(attempts)
	for _, a := range attempts {
		undecided[b.journal.buildBody(a).ComputeID()], absentHeight = a, min(absentHeight, b.journal.legacy.absentHeights[a])
	}
	b.options.ReportProgress(fmt.Sprintf("Verifying the blocks from height %d until %s at the latest, for the outcome of %d transactions",
		absentHeight+1, formatTime(lastExpiryMs), len(attempts)))
	for block, err := range b.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: absentHeight + 1}) {
		if err != nil {
			return fmt.Errorf("read the blocks after height %d, which decide whether %d rows are paid: %w", absentHeight, len(undecided), err)
		}
		var receipts []client.CommittedTransaction
		for index, result := range block.Results {
			if undecided[result.ID] != nil {
				delete(undecided, result.ID)
				receipts = append(receipts, client.CommittedTransaction{Body: block.Transactions[index].Body(), Receipt: block.BuildReceipt(index)})
			}
		}
		if err := b.journal.recordReceipts(receipts); err != nil {
			return err
		} else if len(undecided) == 0 || block.Header.TimeMs >= lastExpiryMs {
			break
		}
	}
	// The record spares a later run these blocks, which may be pruned by then.
	w := codec.Writer{recordUnsuccessful}
	w.Uint32(uint32(len(undecided)))
	for _, a := range undecided {
		w.Uint32(uint32(a.nonce - b.journal.legacy.firstNonce))
	}
	return b.journal.appendRecord(w)
}

// recordCancels also makes every earlier release refuse the state directory.
func (b *Batch) recordCancels(keys []protocol.IdempotencyKey) error {
	w := codec.Writer{recordCancels}
	codec.WriteList(&w, keys)
	return b.journal.appendRecord(w)
}

// cancelRows closes the open keys of rows.
func (b *Batch) cancelRows(ctx context.Context, rows []*Row) error {
	j, keys := b.journal, make([]protocol.IdempotencyKey, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	if err := b.recordCancels(keys); err != nil {
		return err
	}
	b.options.ReportProgress(fmt.Sprintf("Canceling the old keys of %d unpaid rows", len(rows)))
	// A cancel needs an asset that the account has held, as it did that of its first attempt.
	if err := cmp.Or(b.cancelKeys(ctx, keys, j.attempts[0].transfer.Asset), b.resolveRows(ctx, rows)); err != nil {
		return fmt.Errorf("cancel the old keys of the unpaid rows: %w", err)
	}
	if open := b.selectRows(StatusNotSent, StatusFailed); len(open) > 0 {
		return fmt.Errorf("the cancels of %d old keys failed, the first for line %d", len(open), open[0].line)
	}
	return nil
}

// writeUnpaid writes a payment file whose IDs are the old keys. Its references are exact, except that none is a spreadsheet formula.
func (b *Batch) writeUnpaid(output io.Writer) error {
	return writeTable(output, "\uFEFF"+idColumnName+",to,asset,amount,reference\n", len(b.exported), func(index int) []string {
		row := b.describeRow(b.exported[index].Row)
		// With exactly three decimals, the point could also separate thousands.
		if _, decimals, _ := strings.Cut(row.Amount, "."); len(decimals) == 3 {
			row.Amount += "0"
		}
		reference := csvfile.EscapeFormulas(row.Reference)
		if reference != row.Reference {
			b.options.ReportProgress(fmt.Sprintf("The reference of line %d is exported as %q, which a spreadsheet does not evaluate", row.Line, reference))
		}
		return []string{b.exported[index].exportedID, row.To.String(), row.Asset, row.Amount, reference}
	})
}
