package blocklog

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
)

// PrunedFile is a sealed block file that Prune has moved to an archive directory.
type PrunedFile struct {
	FirstHeight uint64
	fs          vfs.FS
	directory   string
	name        blockFileName
	// suffix is what selectArchivePath appended to the name.
	suffix string
}

// ListPrunedFiles returns the block files in archiveDirectory, oldest first. The directory may be missing.
func (l *Log) ListPrunedFiles(archiveDirectory string) ([]PrunedFile, error) {
	return ListPrunedFiles(l.fs, archiveDirectory)
}

// ListPrunedFiles is Log.ListPrunedFiles without an open log.
func ListPrunedFiles(fs vfs.FS, archiveDirectory string) (files []PrunedFile, err error) {
	fileNames, err := fs.List(archiveDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, fileName := range fileNames {
		stem, suffix, hasExtension := strings.Cut(fileName, blockFileExtension)
		if name, isValid := parseBlockFileName(stem + blockFileExtension); isValid && hasExtension && strings.Trim(suffix, ".0123456789") == "" {
			files = append(files, PrunedFile{name.firstHeight, fs, archiveDirectory, name, suffix})
		}
	}
	return files, err
}

// ReadPruned applies read to the files of archiveDirectory that may hold height, until one succeeds.
// It records any damage for ListPrunedDamage.
func ReadPruned[T any](l *Log, archiveDirectory string, height uint64, read func(*Log, uint64) (T, error)) (value T, err error) {
	files, err := l.ListPrunedFiles(archiveDirectory)
	files = slices.DeleteFunc(files, func(file PrunedFile) bool { return file.FirstHeight > height })
	for _, file := range files {
		// After a restore, an earlier file may extend beyond a later one.
		if file.FirstHeight < files[len(files)-1].FirstHeight && file.FirstHeight+maxBlockFileRecords <= height {
			continue
		}
		log, fileErr := file.Open()
		if fileErr == nil {
			if value, fileErr = read(log, height); fileErr == nil {
				return value, nil
			}
		}
		l.recordPrunedDamage(file, fileErr)
		err = errors.Join(err, fileErr)
	}
	return value, errors.Join(l.view.Load().newPrunedError(height), err)
}

// Open returns a read-only log of this file alone, which can be read only by height and needs no Close.
func (f PrunedFile) Open() (*Log, error) {
	l := &Log{fs: f.fs, directory: f.directory, writeErr: ErrReadOnly}
	stored, err := readBlockFile(f.fs, f.GetPath(), func(file blockFileReader) (*blockFile, error) {
		return file.readSealedBlockFile(f.FirstHeight)
	})
	if err != nil {
		return nil, err
	}
	l.view.Store(&view{names: []blockFileName{f.name}, active: stored, bounds: stored.bounds, cache: &blockFileCache{}})
	return l, nil
}

// VerifyChecksums checks every byte of the file. An error of checkCanceled ends the work.
func (f PrunedFile) VerifyChecksums(checkCanceled func() error) error {
	_, err := readBlockFile(f.fs, f.GetPath(), func(file blockFileReader) (*blockFile, error) {
		stored, err := file.readSealedBlockFile(f.FirstHeight)
		for index := 0; err == nil && index < len(stored.summaries); index++ {
			_, err = file.verifyRecord(&stored.summaries[index], stored.marker)
			err = errors.Join(err, checkCanceled())
		}
		return stored, err
	})
	return err
}

// MeasureSize returns the size of the file in bytes, or 0 if it cannot be opened.
func (f PrunedFile) MeasureSize() int64 {
	size, _ := readBlockFile(f.fs, f.GetPath(), blockFileReader.Size)
	return size
}

// WithDirectory returns the file that has the same name in directory. It may not exist.
func (f PrunedFile) WithDirectory(directory string) PrunedFile {
	f.directory = directory
	return f
}

// MoveTo durably moves the file to archiveDirectory. Like Prune, it replaces no different file.
func (f PrunedFile) MoveTo(archiveDirectory string) error {
	_, err := f.moveFile(archiveDirectory)
	return err
}

// moveFile is MoveTo that also returns the file at its new path.
func (f PrunedFile) moveFile(archiveDirectory string) (PrunedFile, error) {
	if err := f.fs.MkdirAll(archiveDirectory); err != nil {
		return f, err
	}
	l, moved, preferredPath := &Log{fs: f.fs}, f.WithDirectory(archiveDirectory), filepath.Join(archiveDirectory, f.name.String())
	path, err := l.selectArchivePath(f.GetPath(), preferredPath)
	if err == nil {
		moved.suffix, err = strings.TrimPrefix(path, preferredPath), l.moveBlockFile(f.GetPath(), path)
	}
	return moved, errors.Join(err, f.fs.SyncDirectory(archiveDirectory))
}

// Remove deletes the file.
func (f PrunedFile) Remove() error { return f.fs.Remove(f.GetPath()) }

// GetPath returns the path of the file.
func (f PrunedFile) GetPath() string { return filepath.Join(f.directory, f.name.String()+f.suffix) }
