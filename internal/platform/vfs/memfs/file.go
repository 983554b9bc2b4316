package memfs

import (
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
)

// unsyncedWrite is the undo record of a write, or of a truncation to offset. Undo records avoid a
// second, durable copy of every file.
type unsyncedWrite struct {
	offset, length int
	isTruncation   bool
	oldSize        int
	oldData        []byte
}

func (n *inode) resize(size int) {
	n.data = append(n.data, make([]byte, max(size-len(n.data), 0))...)[:size]
}

func (n *inode) cloneRange(start, end int) []byte {
	return slices.Clone(n.data[min(start, len(n.data)):min(end, len(n.data))])
}

func (n *inode) storeData(data []byte, offset int) {
	if len(data) > 0 {
		n.resize(max(len(n.data), offset+len(data)))
		copy(n.data[offset:], data)
	}
}

func (n *inode) write(data []byte, offset int) {
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{
		offset: offset, length: len(data), oldSize: len(n.data), oldData: n.cloneRange(offset, offset+len(data)),
	})
	n.storeData(data, offset)
}

func (n *inode) truncate(size int) {
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{
		offset: size, isTruncation: true, oldSize: len(n.data), oldData: n.cloneRange(size, len(n.data)),
	})
	n.resize(size)
	n.hasPreallocation = false
}

type file struct {
	fs         *FS
	inode      *inode
	path       string
	generation int
	isReadOnly bool
	isClosed   bool
	isDirect   atomic.Bool
}

func (f *file) runIfOpen(operation string, action func() error) error {
	return f.fs.runLocked(operation, f.path, func() error {
		if f.isClosed || f.generation != f.fs.generation {
			return os.ErrClosed
		}
		return action()
	})
}

func (f *file) runMutation(operation string, offset int64, action func() error) error {
	return f.runIfOpen(operation, func() error {
		if f.isReadOnly {
			return syscall.EBADF
		}
		if offset < 0 {
			return syscall.EINVAL
		}
		if err := f.fs.countOperation(); err != nil {
			return err
		}
		return action()
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (readSize int, err error) {
	err = f.runIfOpen("read", func() error {
		if offset < 0 || f.isMisaligned(buffer, offset) {
			return syscall.EINVAL
		}
		readSize = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
		return nil
	})
	if err == nil && readSize < len(buffer) {
		err = io.EOF
	}
	return readSize, err
}

func (f *file) WriteAt(data []byte, offset int64) (writtenSize int, err error) {
	err = f.runMutation("write", offset, func() error {
		if f.isMisaligned(data, offset) {
			return syscall.EINVAL
		}
		writtenSize = int(min(int64(len(data)), max(f.fs.computeMaxSize(f.inode)-offset, 0)))
		f.inode.write(data[:writtenSize], int(offset))
		if writtenSize < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return writtenSize, err
}

func (f *file) Truncate(size int64) error {
	return f.runMutation("truncate", size, func() error {
		if size > f.fs.computeMaxSize(f.inode) {
			return syscall.ENOSPC
		}
		f.inode.truncate(int(size))
		return nil
	})
}

func (f *file) Sync() error {
	return f.runIfOpen("sync", func() error {
		if err := f.fs.countOperation(); err != nil {
			return err
		}
		f.fs.syncCount++
		f.inode.unsyncedWrites = nil
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.runIfOpen("stat", func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	return f.runIfOpen("close", func() error {
		f.isClosed = true
		return nil
	})
}

func (*file) Advise(int64, int64, vfs.Advice) {}
