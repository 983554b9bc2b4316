package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
)

const (
	// backupBytesPerSecond leaves most of a disk's bandwidth to the running node.
	backupBytesPerSecond = 100 << 20
	// copyStepSize is synced at a time, so that a vote's fsync never waits behind more.
	copyStepSize = 8 << 20
)

// WriteBackup copies the committed state and blocks of the running node in home to
// directory, which must be empty or missing, and returns the state's height. The
// copy has the layout of a home directory, without the key and the signing record:
// a restored record would be outdated. genesis.json is written last.
func WriteBackup(ctx context.Context, home string, source *chain.Chain, directory string) (uint64, error) {
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		return 0, errors.Join(fmt.Errorf("backup directory %s is not empty", directory), err)
	}
	if err := vfs.OS.MkdirAll(config.BlocksDirectory(directory)); err != nil {
		return 0, err
	}
	limiter := rate.NewLimiter(backupBytesPerSecond, copyStepSize)
	// The view is acquired first, so the copied log reaches its height.
	_, view := source.AcquireView()
	defer view.Release()
	if err := source.Log().ForEachFile(func(path string, size int64) error {
		return copyFile(ctx, path, config.BlocksDirectory(directory), size, limiter)
	}); err != nil {
		return 0, fmt.Errorf("copy the block log: %w", err)
	}
	if err := copyState(ctx, view, config.StateDirectory(directory), limiter); err != nil {
		return 0, fmt.Errorf("copy the state: %w", err)
	}
	document, err := os.ReadFile(config.GenesisPath(home))
	if err != nil {
		return 0, err
	}
	return view.Height(), vfs.WriteFileAtomically(vfs.OS, config.GenesisPath(directory), document)
}

func copyState(ctx context.Context, view *state.View, directory string, limiter *rate.Limiter) error {
	importer, err := state.OpenImporter(vfs.OS, directory, state.Options{})
	if err != nil {
		return err
	}
	defer importer.Close()
	for importer.SetTarget(view.Height(), view.Root()); !importer.IsComplete(); {
		chunk, err := view.ReadChunk(importer.ListMissing(1)[0])
		if err != nil {
			return err
		}
		if err := errors.Join(importer.AddChunk(chunk), limiter.WaitN(ctx, len(chunk.Entries))); err != nil {
			return err
		}
	}
	return importer.Finish()
}

// copyFile durably copies the first size bytes of sourcePath into directory.
func copyFile(ctx context.Context, sourcePath, directory string, size int64, limiter *rate.Limiter) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(filepath.Join(directory, filepath.Base(sourcePath)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer destination.Close()
	for ; size > 0; size -= copyStepSize {
		copiedSize, err := io.CopyN(destination, source, min(size, copyStepSize))
		if err := errors.Join(err, destination.Sync(), limiter.WaitN(ctx, int(copiedSize))); err != nil {
			return fmt.Errorf("copy %s: %w", sourcePath, err)
		}
	}
	return vfs.OS.SyncDirectory(directory)
}
