package blocklog

import (
	"bytes"
	"errors"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
)

// File is the prefix of one of the log's files that holds committed blocks.
type File struct {
	Path string
	Size int64
}

// UseFiles calls use with the files that Prune(fromHeight) would keep. Copies of them form a
// valid log. Append continues meanwhile; Prune, repairs and Close wait.
func (l *Log) UseFiles(fromHeight uint64, use func([]File) error) error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	v := l.view.Load()
	requiredHeight, err := l.findFirstRequiredHeight(v)
	if err != nil {
		return err
	}
	var files []File
	for _, name := range v.names[max(v.findBlockFileIndex(min(fromHeight, requiredHeight)), 0):] {
		files = append(files, File{Path: l.getBlockFilePath(name)})
	}
	for _, height := range v.transitionHeights {
		files = append(files, File{Path: filepath.Join(l.directory, formatTransitionName(height))})
	}
	for index := range files {
		if file := &files[index]; file.Path == v.active.path {
			file.Size = v.active.computeEndOffset()
		} else if file.Size, err = readBlockFile(l.fs, file.Path, blockFileReader.Size); err != nil {
			return err
		}
	}
	return use(files)
}

// AreFilesEqual reports whether the files at path and otherPath are both readable and hold the same bytes.
func AreFilesEqual(fs vfs.FS, path, otherPath string) bool {
	isEqual, err := readBlockFile(fs, path, func(file blockFileReader) (bool, error) {
		return readBlockFile(fs, otherPath, file.hasSameContents)
	})
	return isEqual && err == nil
}

func (f blockFileReader) hasSameContents(other blockFileReader) (bool, error) {
	const stepSize = 8 << 20
	size, err := f.Size()
	otherSize, otherErr := other.Size()
	if err = errors.Join(err, otherErr); err != nil || size != otherSize {
		return false, err
	}
	for offset := int64(0); offset < size; offset += stepSize {
		data, err := f.readRange(offset, min(size-offset, stepSize))
		otherData, otherErr := other.readRange(offset, min(size-offset, stepSize))
		if err = errors.Join(err, otherErr); err != nil || !bytes.Equal(data, otherData) {
			return false, err
		}
	}
	return true, nil
}
