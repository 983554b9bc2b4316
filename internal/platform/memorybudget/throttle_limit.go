package memorybudget

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

const cgroupMountPath = "sys/fs/cgroup"

// readThrottleLimit returns the lowest memory.high of the process's cgroup v2 and its ancestors,
// or math.MaxInt64 if none is set. root is the root directory. Above that limit the kernel stalls
// the process instead of ending it, and memlimit reads only memory.max.
func readThrottleLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // A system without cgroups has no limit.
	for line := range strings.Lines(string(memberships)) {
		group, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for directory := path.Join(cgroupMountPath, group); isUnified && strings.HasPrefix(directory, cgroupMountPath); directory = path.Dir(directory) {
			contents, _ := fs.ReadFile(root, path.Join(directory, "memory.high")) // Like "max", a missing file is no number.
			if size, err := strconv.ParseUint(strings.TrimSpace(string(contents)), 10, 64); err == nil {
				limit = min(limit, size)
			}
		}
	}
	return limit
}
