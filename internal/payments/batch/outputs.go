package batch

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// receiptsDigestName holds the hash of the receipt file that this state directory last wrote.
const receiptsDigestName = "receipts.sha256"

// HasReceipts reports whether any run has signed a row.
func (b *Batch) HasReceipts() bool { return b.journal.recordCount > 0 }

// HasResults reports whether any row was signed or has a closed key, and the file accounts for every payment.
func (b *Batch) HasResults() bool {
	return (b.HasReceipts() || b.countRows()[StatusNotSent] < len(b.rows)) && !b.isSuperseded && len(b.unmatched) == 0
}

func (b *Batch) removeResults() error {
	if err := b.options.FS.Remove(b.options.Paths.Results); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return b.options.FS.SyncDirectory(filepath.Dir(b.options.Paths.Results))
}

func (b *Batch) writeOutputs(ctx context.Context) error {
	if !b.HasResults() {
		return nil
	}
	var results errgroup.Group
	results.Go(func() error { return b.writeFile(b.options.Paths.Results, b.writeResults) })
	if b.HasReceipts() {
		if err := b.writeReceipts(ctx); err != nil {
			return errors.Join(results.Wait(), fmt.Errorf("update %s: %w", b.options.Paths.Receipts, err))
		}
	}
	return results.Wait()
}

func (b *Batch) writeReceipts(ctx context.Context) error {
	assets := map[protocol.AssetID]bool{}
	for _, a := range b.journal.attempts {
		assets[a.transfer.Asset] = true
	}
	proof, err := b.options.Ledger.GetChainProof(ctx, slices.Collect(maps.Keys(assets)))
	if err != nil {
		return err
	}
	digest, digestPath := sha256.New(), filepath.Join(b.options.Paths.StateDirectory, receiptsDigestName)
	if err := b.preserveForeignReceipts(digestPath); err != nil {
		return err
	}
	err = b.writeFile(b.options.Paths.Receipts, func(output io.Writer) error {
		return client.WriteReceiptFile(io.MultiWriter(output, digest), proof, b.journal.readReceipts())
	})
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(b.options.FS, digestPath, digest.Sum(nil))
}

// preserveForeignReceipts renames a receipt file that this state directory did not
// write. If the state was lost or restored, it may hold the only copy of a receipt.
func (b *Batch) preserveForeignReceipts(digestPath string) error {
	fileSystem, path := b.options.FS, b.options.Paths.Receipts
	file, err := fileSystem.Open(path, vfs.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	digest := sha256.New()
	_, err = io.Copy(digest, io.NewSectionReader(file, 0, math.MaxInt64))
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if expected, err := vfs.ReadFile(fileSystem, digestPath); err == nil && bytes.Equal(expected, digest.Sum(nil)) {
		return nil
	}
	preservedPath := fmt.Sprintf("%s.%.8x", path, digest.Sum(nil))
	if err := fileSystem.Rename(path, preservedPath); err != nil {
		return err
	}
	b.options.ReportProgress("Kept the previous receipt file as " + preservedPath)
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func (b *Batch) writeFile(path string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		buffered := bufio.NewWriterSize(writer, 1<<20)
		writer.CloseWithError(errors.Join(write(buffered), buffered.Flush()))
	}()
	err := errors.Join(vfs.WriteStreamAtomically(b.options.FS, path, reader), reader.Close())
	<-finished
	return err
}
