package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
)

// verifyAndWriteManifest makes the checks of a restore, because files are copied and linked without any.
func (b Backup) verifyAndWriteManifest(ctx context.Context) error {
	if _, err := (&logVerifier{progress: b.Progress}).verifyHome(ctx, config.GenesisPath(b.Home), b.Directory); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("verify backup %s: %w; repeat it without --reuse-state, after the node's repair, or on another node", b.Directory, err)
	}
	return writeManifest(b.Directory)
}

func fillBackupDirectory(home, directory string, estimatedSize int64, writeFiles func() error) error {
	for _, reserved := range append(config.ListStoreDirectories(home), getStagingHome(home)) {
		if relative, err := filepath.Rel(resolveLinks(reserved), resolveLinks(directory)); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("backup directory %s is in %s, whose contents the node or a restore may delete", directory, reserved)
		}
	}
	if err := checkSpace(directory, estimatedSize, computeBackupReserve(home, directory, estimatedSize)); err != nil {
		return err
	}
	isNew := !pathExists(directory)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	lock, err := vfs.OS.LockDirectory(directory)
	if errors.Is(err, vfs.ErrLocked) {
		return err
	} else if err == nil { // Some network file systems cannot lock a directory.
		defer lock.Close()
	}
	if names, err := vfs.OS.List(directory); err != nil {
		return err
	} else if slices.ContainsFunc(names, func(name string) bool { return name != vfs.LostAndFoundName }) {
		return fmt.Errorf("backup directory %s is not empty", directory)
	}
	if err = writeFiles(); err != nil {
		if err = errors.Join(err, vfs.RemoveContents(vfs.OS, directory)); isNew {
			err = errors.Join(err, os.Remove(directory))
		}
	}
	return err
}

// resolveLinks returns the absolute form of path, with the symbolic links of its existing part resolved.
func resolveLinks(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, creating the backup fails.
	if resolved, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return resolved
	}
	return filepath.Join(resolveLinks(filepath.Dir(path)), filepath.Base(path))
}
