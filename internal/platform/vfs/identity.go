package vfs

import (
	"fmt"
	"syscall"
)

// FileIdentity distinguishes a file from its copies. It survives writes, renames, changes of
// owner and mode, reboots and block-level images. It omits the device number, which a reboot
// can change.
type FileIdentity struct {
	Inode uint64
	// BirthTimeNs is zero if the file system does not report it.
	BirthTimeNs uint64
}

// Matches reports whether i and other can belong to one file.
func (i FileIdentity) Matches(other FileIdentity) bool {
	return i.Inode == other.Inode && (i.BirthTimeNs == other.BirthTimeNs || i.BirthTimeNs == 0 || other.BirthTimeNs == 0)
}

func (f *osFile) GetIdentity() (FileIdentity, error) {
	info, err := f.Stat()
	if err != nil {
		return FileIdentity{}, err
	}
	status, hasInode := info.Sys().(*syscall.Stat_t)
	if !hasInode {
		return FileIdentity{}, fmt.Errorf("%s has no inode number", f.Name())
	}
	return FileIdentity{Inode: status.Ino, BirthTimeNs: f.getBirthTimeNs()}, nil
}
