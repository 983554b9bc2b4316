package vfs

import (
	"fmt"
	"syscall"
	"time"
)

// FileIdentity distinguishes a file from its copies. It survives writes, renames, changes of
// owner and mode, reboots and block-level images. It omits the device number, which a reboot
// can change.
type FileIdentity struct {
	Inode uint64
	// BirthTimeNs is zero if the file system does not report it.
	BirthTimeNs uint64
	// Generation differs between the files that reuse an inode number. It is zero unless
	// BirthTimeNs is zero and the file system reports a generation.
	Generation uint32
}

// Matches reports whether i and other can belong to one file.
func (i FileIdentity) Matches(other FileIdentity) bool {
	return i.Inode == other.Inode && isEqualOrUnknown(i.BirthTimeNs, other.BirthTimeNs) && isEqualOrUnknown(i.Generation, other.Generation)
}

func isEqualOrUnknown[T uint32 | uint64](a, b T) bool { return a == b || a == 0 || b == 0 }

// FileOrigin is what the metadata of a file says about its creation.
type FileOrigin struct {
	FileIdentity
	// IsBackdated means that the modification time precedes the birth time, as in a copy
	// by tar, rsync -a or cp -a.
	IsBackdated bool
	// HasPreallocation means that the file has the blocks that Preallocate adds.
	HasPreallocation bool
}

func (f *osFile) GetOrigin() (origin FileOrigin, err error) {
	info, err := f.Stat()
	if err != nil {
		return origin, err
	}
	status, hasInode := info.Sys().(*syscall.Stat_t)
	if !hasInode {
		return origin, fmt.Errorf("%s has no inode number", f.Name())
	}
	if origin.Inode, origin.BirthTimeNs = status.Ino, f.getBirthTimeNs(); origin.BirthTimeNs == 0 {
		origin.Generation = f.getGeneration()
	}
	// Some file systems round only the modification time down to a second.
	origin.IsBackdated = time.Unix(0, int64(origin.BirthTimeNs)).Sub(info.ModTime()) > time.Second
	const statBlockSize = 512
	origin.HasPreallocation = status.Blocks*statBlockSize >= info.Size()+preallocationSize*3/4
	return origin, nil
}

// preallocationSize exceeds the metadata and the padding that count as blocks of a small file.
const preallocationSize = 128 << 10

// Preallocate adds unwritten blocks beyond the end of file, if its file system keeps them through a
// power loss and has the space. They are durable after Sync. Any truncation frees them, even to the
// same size, so GetOrigin shows whether a copy has been written into the file since.
func Preallocate(file File) {
	if allocator, isSupported := file.(interface{ Preallocate() }); isSupported {
		allocator.Preallocate()
	}
}
