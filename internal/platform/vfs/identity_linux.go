package vfs

import "golang.org/x/sys/unix"

func (f *osFile) getBirthTimeNs() uint64 {
	var status unix.Statx_t
	err := f.callWithDescriptor(func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status)
	})
	if err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}

func (f *osFile) getGeneration() (generation uint32) {
	// Package unix lacks FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its type.
	const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8
	_ = f.callWithDescriptor(func(descriptor int) (err error) { // The result is zero after an error.
		generation, err = unix.IoctlGetUint32(descriptor, getVersionRequest)
		return err
	})
	return generation
}

func (f *osFile) Preallocate() {
	// The gap keeps the blocks out of the extent that later writes change.
	const gapSize = 1 << 20
	size, err := f.Size()
	if err != nil {
		return
	}
	_ = f.callWithDescriptor(func(descriptor int) error { // GetOrigin shows the result.
		var volume unix.Statfs_t
		if err := unix.Fstatfs(descriptor, &volume); err != nil {
			return err
		}
		switch uint32(volume.Type) {
		case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC:
			return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, size+gapSize, preallocationSize)
		}
		return nil
	})
}
