package setup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// progressStep is the number of balances between two progress reports and cancellation checks.
const progressStep = 1 << 16

// maxRowErrorCount is the number of invalid rows after which reading stops.
const maxRowErrorCount = 20

// ReadBalancesFile returns the rows of the CSV file at path, in the assets of
// document. An empty path has no rows.
func ReadBalancesFile(path string, document *genesis.Document, options csvfile.Options) iter.Seq2[csvfile.Row, error] {
	for _, asset := range document.Assets {
		options.Assets = append(options.Assets, asset.Asset)
	}
	return func(yield func(csvfile.Row, error) bool) {
		if path == "" {
			return
		}
		file, err := os.Open(path)
		if err != nil {
			yield(csvfile.Row{}, err)
			return
		}
		defer file.Close()
		csvfile.ReadBalances(file, options)(yield)
	}
}

// Assembly turns an unsealed document and its opening balances into the files
// of a genesis. Its memory does not depend on the number of balances.
type Assembly struct {
	// Document holds the control total of each asset as its Supply.
	Document *genesis.Document
	// Balances yields only assets of Document, with sums within 128 bits.
	// It is iterated a second time to locate a duplicate.
	Balances        iter.Seq2[csvfile.Row, error]
	OutputDirectory string
	// ReportProgress receives "reading", "sorting" or "hashing" with a count of balances.
	ReportProgress func(stage string, balanceCount uint64)
}

// Run seals Document and writes it, after the sorted balances, to
// OutputDirectory, which must be absent or empty. After an error it is empty.
func (a Assembly) Run(ctx context.Context) error {
	if err := createEmptyDirectory(a.OutputDirectory); err != nil {
		return err
	}
	path := filepath.Join(a.OutputDirectory, BalancesFileName)
	if err := a.sortBalances(ctx, path); err != nil {
		return err
	}
	err := a.Document.Seal(func(systemEntries []trie.Entry) (protocol.Hash, error) {
		return computeStateRoot(ctx, systemEntries, path, a.ReportProgress)
	})
	if err == nil {
		err = a.Document.Save(config.GenesisPath(a.OutputDirectory))
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (a Assembly) sortBalances(ctx context.Context, path string) error {
	var balanceCount uint64
	var rowErrors []error
	sorter, sums := entryfile.NewSorter(path), make([]protocol.Amount, len(a.Document.Assets))
	for balance, err := range trackProgress(ctx, a.Balances, "reading", a.ReportProgress) {
		if err != nil {
			if rowErrors = append(rowErrors, err); len(rowErrors) == maxRowErrorCount || ctx.Err() != nil {
				break
			}
			continue
		}
		sums[balance.Asset], _ = sums[balance.Asset].Add(balance.Amount)
		if err := sorter.Add(genesis.NewBalanceEntry(balance.Address, balance.Asset, balance.Amount)); err != nil {
			return err
		}
		balanceCount++
	}
	if len(rowErrors) > 0 {
		return fmt.Errorf("read the opening balances: %w", errors.Join(rowErrors...))
	}
	a.ReportProgress("sorting", balanceCount)
	// A duplicate row also changes a sum, and is the more specific cause.
	if err := sorter.Finish(); err != nil {
		return a.locateDuplicate(err)
	}
	if err := a.checkSupplies(sums); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (a Assembly) checkSupplies(sums []protocol.Amount) (err error) {
	for index, asset := range a.Document.Assets {
		if sums[index] != asset.Supply {
			err = errors.Join(err, fmt.Errorf("opening balances of %s sum to %s, but its supply is %s",
				asset.Code, sums[index].FormatDecimal(asset.Scale), asset.Supply.FormatDecimal(asset.Scale)))
		}
	}
	return err
}

// locateDuplicate replaces a hashed key in sortErr with the lines that share it.
func (a Assembly) locateDuplicate(sortErr error) error {
	duplicate, isDuplicate := errors.AsType[*entryfile.DuplicateKeyError](sortErr)
	if !isDuplicate {
		return sortErr
	}
	var lines []int
	for balance, err := range a.Balances {
		if err != nil {
			return errors.Join(sortErr, err)
		}
		if protocol.ComputeBalanceKey(balance.Address, balance.Asset) != duplicate.Key {
			continue
		}
		if lines = append(lines, balance.Line); len(lines) == 2 {
			return fmt.Errorf("lines %d and %d both give %s an opening balance in %s",
				lines[0], lines[1], balance.Address, a.Document.Assets[balance.Asset].Code)
		}
	}
	return sortErr
}

func computeStateRoot(ctx context.Context, systemEntries []trie.Entry, balancesPath string, report func(string, uint64)) (protocol.Hash, error) {
	return trie.ComputeRoot(entryfile.Merge(systemEntries, trackProgress(ctx, entryfile.Read(balancesPath), "hashing", report)))
}

func trackProgress[T any](ctx context.Context, source iter.Seq2[T, error], stage string, report func(string, uint64)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var count uint64
		for value, err := range source {
			if count++; err == nil && count%progressStep == 0 {
				report(stage, count)
				err = ctx.Err()
			}
			if !yield(value, err) {
				return
			}
		}
	}
}
