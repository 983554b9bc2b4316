package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that an atomic write has not yet renamed. A crash can
// leave one behind; the next write of the same path replaces it.
const TemporarySuffix = ".tmp"

// GetAvailableSize returns the bytes by which file could grow before its file system is full, or
// math.MaxInt64 if that is unknown.
func GetAvailableSize(file File) int64 {
	if reporter, isSupported := file.(interface{ getAvailableSize() (int64, error) }); isSupported {
		if size, err := reporter.getAvailableSize(); err == nil {
			return size
		}
	}
	return math.MaxInt64
}

// ReadFile returns the contents of the file at path.
func ReadFile(fs FS, path string) (data []byte, err error) {
	file, err := fs.Open(path, ReadOnly)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return ReadRange(file, 0, size)
}

// ReadRange returns exactly size bytes at offset. If the file is shorter, the error matches io.EOF.
func ReadRange(file File, offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	if readSize, err := file.ReadAt(data, offset); readSize < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", size, offset, err)
	}
	return data, nil
}

// WriteDurably writes data at offset and syncs the file.
func WriteDurably(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// WriteFileAtomically durably replaces the file at path. After a crash the file has either its old
// contents or data.
func WriteFileAtomically(fs FS, path string, data []byte) error {
	return WriteStreamAtomically(fs, path, bytes.NewReader(data))
}

// WriteStreamAtomically is WriteFileAtomically for contents too large to hold in memory.
func WriteStreamAtomically(fs FS, path string, contents io.Reader) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Open(temporaryPath, CreateOrTruncate)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.NewOffsetWriter(file, 0), contents); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}
