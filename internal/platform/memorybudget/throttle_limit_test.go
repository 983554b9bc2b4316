package memorybudget

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestLimitIncludesMemoryHighOfTheCgroupAndItsAncestors(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup": {Data: []byte("1:cpu:/other\n0::/system.slice/nerova.service\n")},
		"sys/fs/cgroup/system.slice/nerova.service/memory.high": {Data: []byte("max\n")},
		"sys/fs/cgroup/other/memory.high":                       {Data: []byte("1\n")},
	}
	require.EqualValues(t, math.MaxInt64, readThrottleLimit(root))

	root["sys/fs/cgroup/system.slice/memory.high"] = &fstest.MapFile{Data: []byte("8192\n")}
	require.EqualValues(t, 8192, readLowestLimit(root))

	root["sys/fs/cgroup/system.slice/nerova.service/memory.high"].Data = []byte("4096\n")
	require.EqualValues(t, 4096, readLowestLimit(root))
}
