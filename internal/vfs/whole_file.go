package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that an atomic write has not yet renamed. A crash can
// leave one behind; the next write of the same path replaces it.
const TemporarySuffix = ".tmp"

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
	data = make([]byte, size)
	if readSize, err := file.ReadAt(data, 0); readSize < len(data) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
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
