package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// applyQuota lowers the sizes of volume to the limits of the Btrfs quota groups of path. A limit that it cannot read does not apply.
func applyQuota(path string, volume *Volume) {
	group, isFound := findQuotaGroup(path)
	if !isFound {
		return
	}
	applyGroupLimits(group, volume)
	parents, _ := filepath.Glob(filepath.Join(filepath.Dir(group), "[1-9]*_*"))
	for _, parent := range parents {
		limited := *volume
		if applyGroupLimits(parent, &limited); limited != *volume && isInQuotaGroup(path, group, parent, limited.AvailableSize, volume.AvailableSize) {
			*volume = limited
		}
	}
}

// applyGroupLimits expects the sysfs directory of a quota group as group.
func applyGroupLimits(group string, volume *Volume) {
	readSize := func(name string) int64 {
		text, _ := os.ReadFile(filepath.Join(group, name))
		if size, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			return size
		}
		return 0
	}
	for _, measure := range []string{"referenced", "exclusive"} {
		if limit := readSize("max_" + measure); limit > 0 {
			// A write counts as reserved until its transaction commits.
			usedSize := readSize(measure) + readSize("rsv_data") + readSize("rsv_meta_pertrans") + readSize("rsv_meta_prealloc")
			volume.TotalSize, volume.AvailableSize = min(volume.TotalSize, limit), min(volume.AvailableSize, max(limit-usedSize, 0))
		}
	}
}

// findQuotaGroup returns the sysfs directory of the subvolume that holds path. It exists only while quotas are enabled.
func findQuotaGroup(path string) (directory string, isFound bool) {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil || uint32(volume.Type) != unix.BTRFS_SUPER_MAGIC {
		return "", false
	}
	file, err := os.Open(path)
	if err != nil {
		return "", false
	}
	defer file.Close()
	// These are BTRFS_IOC_FS_INFO and BTRFS_IOC_INO_LOOKUP. A lookup of a subvolume's root needs no privilege.
	const infoRequest, lookupRequest, rootObjectID = 0x8400941f, 0xd0009412, 256
	var info struct {
		_  [2]uint64
		id [16]byte
		_  [992]byte
	}
	lookup := struct {
		treeID, objectID uint64
		_                [4080]byte
	}{objectID: rootObjectID}
	_, _, infoErr := unix.Syscall(unix.SYS_IOCTL, file.Fd(), infoRequest, uintptr(unsafe.Pointer(&info)))
	_, _, lookupErr := unix.Syscall(unix.SYS_IOCTL, file.Fd(), lookupRequest, uintptr(unsafe.Pointer(&lookup)))
	id := info.id[:]
	return fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x/qgroups/0_%d", id[:4], id[4:6], id[6:8], id[8:10], id[10:], lookup.treeID), infoErr == 0 && lookupErr == 0
}
