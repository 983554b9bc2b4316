package vfs

import (
	"errors"
	"fmt"
	"math"
)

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
