package vfs

import (
	"crypto/rand"
	"errors"
	"os"
	"syscall"
)

// IsSpaceError reports whether err shows a full volume, an exhausted quota or a lack of inodes.
func IsSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ProbeSpace writes fileCount files of fileSize bytes to directory, and leaves none behind. Unlike
// GetVolume, it meets every quota.
func ProbeSpace(directory string, fileCount int, fileSize int64) error {
	contents := make([]byte, fileSize)
	for range fileCount {
		file, err := os.CreateTemp(directory, "probe-*"+TemporarySuffix)
		if err != nil {
			return err
		}
		defer file.Close()
		_, _ = rand.Read(contents) // It never returns an error. Random bytes do not compress.
		if err := errors.Join(os.Remove(file.Name()), WriteDurably(&osFile{File: file}, contents, 0)); err != nil {
			return err
		}
	}
	return nil
}
