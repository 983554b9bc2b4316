package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

// A store directory, such as data/blocks, may be a mount point or a symbolic link to another
// volume. It is therefore never renamed: its files move to and from these subdirectories.
const (
	// stagedName holds the copy of a backup while the previous files are in use.
	stagedName = "restore" + vfs.TemporarySuffix
	// incomingName is its name once the previous files have left.
	incomingName = "restore.incoming"
	// replacedName, with a timestamp, holds previous files that cannot leave their volume.
	replacedName = "replaced"
)

// copyStepSize is synced at a time, so that a vote's fsync never waits behind more.
const copyStepSize = 8 << 20

// listStoreFiles returns the names of the store's own files, in ascending order.
func listStoreFiles(directory string) ([]string, error) {
	names, err := vfs.OS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool {
		if file, err := os.Stat(filepath.Join(directory, name)); err == nil && !file.Mode().IsRegular() {
			return true // A file server may add directories such as .snapshot.
		}
		return slices.Contains([]string{vfs.LostAndFoundName, config.UnarchivedName, stagedName, incomingName}, name) ||
			strings.HasPrefix(name, replacedName+".") || strings.HasSuffix(name, blocklog.DamagedSuffix)
	}), err
}

func measureStore(directory string) (size int64, err error) {
	names, err := listStoreFiles(directory)
	for _, name := range names {
		// A running node may have removed the file.
		if file, err := os.Stat(filepath.Join(directory, name)); err == nil {
			size += file.Size()
		}
	}
	return size, err
}

// moveStoreFilesAside durably moves the files of a store to directory+suffix, or to a
// subdirectory if that is on another volume. After a crash, the same call continues.
func moveStoreFilesAside(directory, suffix string) error {
	replaced := filepath.Join(directory, replacedName+suffix)
	names, err := listStoreFiles(directory)
	if err != nil || (len(names) == 0 && !pathExists(replaced)) {
		return err
	}
	if err := moveFiles(directory, replaced, names); err != nil {
		return err
	}
	_ = renameDurably(replaced, directory+suffix) // The files are safe under either name.
	return nil
}

func moveFiles(source, destination string, names []string) error {
	if err := vfs.OS.MkdirAll(destination); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return errors.Join(vfs.OS.SyncDirectory(destination), vfs.OS.SyncDirectory(source))
}

// readInSteps passes the first size bytes of file to consume, at most copyStepSize at a time.
func readInSteps(file vfs.File, size int64, consume func(data []byte, offset int64) error) error {
	for offset := int64(0); offset < size; offset += copyStepSize {
		data, err := vfs.ReadRange(file, offset, min(size-offset, copyStepSize))
		if err != nil {
			return err
		}
		if err := consume(data, offset); err != nil {
			return err
		}
	}
	return nil
}
