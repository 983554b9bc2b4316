package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

var adviceFlags = [...]int{
	AdviseRandom:   unix.FADV_RANDOM,
	AdviseWillNeed: unix.FADV_WILLNEED,
	AdviseDontNeed: unix.FADV_DONTNEED,
}

// Sync uses fdatasync, which skips timestamps: an overwrite then needs no journal commit.
func (f *osFile) Sync() error {
	if err := f.callWithDescriptor(unix.Fdatasync); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f *osFile) Advise(offset, length int64, advice Advice) {
	// A rejected hint affects only speed.
	_ = f.callWithDescriptor(func(descriptor int) error {
		return unix.Fadvise(descriptor, offset, length, adviceFlags[advice])
	})
}

func (f *osFile) readCached(requests []Request) (completedCount int) {
	// The caller repeats a failed read, and reports its error.
	_ = f.callWithDescriptor(func(descriptor int) error {
		for ; completedCount < len(requests); completedCount++ {
			request := &requests[completedCount]
			if size, err := unix.Preadv2(descriptor, [][]byte{request.Buffer}, request.Offset, unix.RWF_NOWAIT); size < len(request.Buffer) {
				return err
			}
		}
		return nil
	})
	return completedCount
}

func (f *osFile) getAvailableSize() (int64, error) {
	var status unix.Statfs_t
	err := f.callWithDescriptor(func(descriptor int) error { return unix.Fstatfs(descriptor, &status) })
	return int64(status.Bavail) * status.Frsize, err
}

// callWithDescriptor keeps the descriptor open during systemCall and retries it after a signal.
func (f *osFile) callWithDescriptor(systemCall func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = unix.EINTR
	if err := connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = systemCall(int(descriptor))
		}
	}); err != nil {
		return err
	}
	return callErr
}

func getBlockSize(volume *unix.Statfs_t) int64 { return volume.Frsize }
