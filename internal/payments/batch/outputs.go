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

// GetOutputs returns the paths of the files that Run has written. The others are empty.
func (b *Batch) GetOutputs() Paths { return b.outputs }

const resultsDigestName = "results.sha256"

func (b *Batch) removeResults() error {
	if err := b.preserveForeignFile(b.options.Paths.Results, filepath.Join(b.options.Paths.StateDirectory, resultsDigestName)); err != nil {
		return err
	}
	if err := b.options.FS.Remove(b.options.Paths.Results); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return b.options.FS.SyncDirectory(filepath.Dir(b.options.Paths.Results))
}

func (b *Batch) writeOutputs(ctx context.Context) error {
	paths, hasRecords := b.options.Paths, b.journal.recordCount > 0
	if b.options.IsDryRun || (!hasRecords && b.countRows()[StatusNotSent] == len(b.rows)) {
		return nil
	}
	b.outputs.StateDirectory = paths.StateDirectory
	var group errgroup.Group
	startWrite := func(writtenPath *string, path string, write func() error) {
		group.Go(func() error {
			if err := write(); err != nil {
				return fmt.Errorf("update %s: %w", path, err)
			}
			*writtenPath = path
			return nil
		})
	}
	startWrite(&b.outputs.Results, paths.Results, func() error { return b.replaceOwnFile(paths.Results, resultsDigestName, b.writeResults) })
	if hasRecords {
		startWrite(&b.outputs.Receipts, paths.Receipts, func() error { return b.writeReceipts(ctx) })
	}
	return group.Wait()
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
	return b.replaceOwnFile(b.options.Paths.Receipts, "receipts.sha256", func(output io.Writer) error {
		return client.WriteReceiptFile(output, proof, readAhead(b.journal.readReceipts(), 1))
	})
}

// replaceOwnFile is writeFile after preserveForeignFile. It keeps the file's hash as digestName in the state directory.
func (b *Batch) replaceOwnFile(path, digestName string, write func(io.Writer) error) error {
	digest, digestPath := sha256.New(), filepath.Join(b.options.Paths.StateDirectory, digestName)
	if err := b.preserveForeignFile(path, digestPath); err != nil {
		return err
	}
	if err := b.writeFile(path, func(output io.Writer) error { return write(io.MultiWriter(output, digest)) }); err != nil {
		return err
	}
	return vfs.WriteFileAtomically(b.options.FS, digestPath, digest.Sum(nil))
}

// preserveForeignFile renames a file that this state directory did not write. It may
// hold the user's edits or, if the state was lost or restored, the only copy of a receipt.
func (b *Batch) preserveForeignFile(path, digestPath string) error {
	fileSystem := b.options.FS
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
	b.options.ReportProgress("Kept the previous file as " + preservedPath)
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func (b *Batch) writeFile(path string, write func(io.Writer) error) error {
	return vfs.WriteOutputAtomically(b.options.FS, path, func(output io.Writer) error {
		buffered := bufio.NewWriterSize(output, 1<<20)
		return errors.Join(write(buffered), buffered.Flush())
	})
}
