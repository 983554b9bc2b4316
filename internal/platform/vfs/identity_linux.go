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
