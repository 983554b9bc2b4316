package blocklog

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
)

// Prune removes the sealed block files whose blocks are all below belowHeight, oldest first. It moves
// them to archiveDirectory, which may be on another file system, or deletes them if that is empty.
// It keeps what replay protection needs. The caller must keep what the state needs for recovery:
// belowHeight is at most the height of its last durable savepoint. Prune never delays Append.
func (l *Log) Prune(belowHeight uint64, archiveDirectory string) (err error) {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return l.writeErr
	}
	if archiveDirectory != "" {
		archiveLock, lockErr := l.lockArchive(archiveDirectory)
		if lockErr != nil {
			return lockErr
		}
		defer func() { err = errors.Join(err, archiveLock.Close()) }()
	}
	requiredHeight, err := l.findFirstRequiredHeight(l.view.Load())
	if err != nil {
		return err
	}
	for v := l.view.Load(); len(v.names) > 1 && v.names[1].firstHeight <= min(belowHeight, requiredHeight); v = l.view.Load() {
		if err := l.removeOldestBlockFile(v, archiveDirectory); err != nil {
			return fmt.Errorf("prune blocks from height %d: %w", v.names[0].firstHeight, err)
		}
	}
	return nil
}

// lockArchive also rejects the log's own directory under any name.
func (l *Log) lockArchive(directory string) (io.Closer, error) {
	if err := l.fs.MkdirAll(directory); err != nil {
		return nil, err
	}
	lock, err := l.fs.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("archive directory must be lockable and separate from every block directory: %w", err)
	}
	return lock, nil
}

// findFirstRequiredHeight returns the last height at or before the start of the index rebuild. Its
// time proves at Open that no block of the replay-protection window is missing.
func (l *Log) findFirstRequiredHeight(v *view) (height uint64, err error) {
	last := v.active.getLastSummary()
	err = l.walkBackward(v, v.getLastPosition(), func(at position) (bool, error) {
		height = at.getSummary().height
		return at.getSummary().timeMs > last.computeRebuildStart(), nil
	})
	return height, err
}

// removeOldestBlockFile unpublishes the block file first, so a reader that misses its file can retry.
func (l *Log) removeOldestBlockFile(previous *view, archiveDirectory string) error {
	if err := l.removeRangeMarkers(); err != nil {
		return err
	}
	coverageStartMs, _ := l.readCoverageStart(previous, 1)
	var err error
	l.updateView(func(v *view) { v.names, v.coverageStartMs = v.names[1:], coverageStartMs })
	if path := l.getBlockFilePath(previous.names[0]); archiveDirectory == "" {
		err = l.fs.Remove(path)
	} else {
		err = l.moveBlockFile(path, filepath.Join(archiveDirectory, filepath.Base(path)))
	}
	if err != nil && !l.isMissing(previous.names[0]) {
		l.updateView(func(v *view) {
			v.names, v.coverageStartMs = slices.Concat(previous.names[:1], v.names), previous.coverageStartMs
		})
		return err
	}
	if archiveDirectory != "" {
		if err := l.fs.SyncDirectory(archiveDirectory); err != nil {
			return err
		}
	}
	return l.fs.SyncDirectory(l.directory)
}

func (l *Log) isMissing(name blockFileName) bool {
	fileNames, err := l.fs.List(l.directory)
	return err == nil && !slices.Contains(fileNames, name.String())
}

// moveBlockFile leaves the source in place if it fails.
func (l *Log) moveBlockFile(sourcePath, preferredPath string) error {
	destinationPath, err := l.selectArchivePath(sourcePath, preferredPath)
	if err != nil {
		return err
	}
	if err := l.fs.Rename(sourcePath, destinationPath); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	source, err := l.fs.Open(sourcePath, vfs.ReadOnly)
	if err != nil {
		return err
	}
	size, err := source.Size()
	if err == nil {
		err = vfs.WriteStreamAtomically(l.fs, destinationPath, io.NewSectionReader(source, 0, size))
	}
	if err = errors.Join(err, source.Close()); err != nil {
		return err
	}
	return l.fs.Remove(sourcePath)
}

// selectArchivePath returns preferredPath, with a numeric suffix if a different file has that name, as
// after a restore. Only an equal file, such as the copy that an interrupted move left, may be replaced.
func (l *Log) selectArchivePath(sourcePath, preferredPath string) (string, error) {
	fileNames, err := l.fs.List(filepath.Dir(preferredPath))
	path := preferredPath
	for number := 2; slices.Contains(fileNames, filepath.Base(path)) && !AreFilesEqual(l.fs, sourcePath, path); number++ {
		path = fmt.Sprintf("%s.%d", preferredPath, number)
	}
	return path, err
}
