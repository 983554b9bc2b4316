package vfs

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

// OS is the operating system's file system.
var OS FS = osFS{}

var openFlags = [...]int{
	ReadOnly:         os.O_RDONLY,
	ReadWrite:        os.O_RDWR,
	OpenOrCreate:     os.O_RDWR | os.O_CREATE,
	CreateOrTruncate: os.O_RDWR | os.O_CREATE | os.O_TRUNC,
}

type osFS struct{}

func (osFS) Open(path string, mode OpenMode) (File, error) {
	file, err := os.OpenFile(filepath.Clean(path), openFlags[mode], filePermissions)
	if err != nil {
		return nil, err
	}
	return &osFile{File: file}, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) RemoveAll(path string) error { return os.RemoveAll(path) }

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}

func (fs osFS) MkdirAll(directory string) error {
	if info, err := os.Stat(directory); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if parent != directory {
		if err := fs.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, directoryPermissions); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(filepath.Clean(directory))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) LockDirectory(directory string) (io.Closer, error) {
	file, err := os.Open(filepath.Clean(directory))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(&os.PathError{Op: "lock", Path: directory, Err: err}, file.Close())
	}
	return directoryLock{file}, nil
}

type directoryLock struct{ file *os.File }

// Close unlocks explicitly, because a child process shares the lock between fork and exec.
func (l directoryLock) Close() error {
	return errors.Join(syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN), l.file.Close())
}

type osFile struct {
	*os.File
	isDirect atomic.Bool
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
