package state

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

const slowReadLatency = 10 * time.Millisecond

// slowVolume delays each batch of reads by slowReadLatency.
type slowVolume struct {
	vfs.FS
	readSize atomic.Int64
}

type slowFile struct {
	vfs.File
	vfs.DirectFile
	volume *slowVolume
}

func (v *slowVolume) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := v.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return slowFile{file, file.(vfs.DirectFile), v}, nil
}

func (f slowFile) TransferAsynchronously(requests []vfs.Request, isWrite bool) bool {
	time.Sleep(slowReadLatency)
	f.volume.readSize.Add(int64(len(requests)) * pageSize)
	return f.DirectFile.TransferAsynchronously(requests, isWrite)
}

// The clock is simulated, so only waits for the volume count.
func TestScanOfASlowVolumeKeepsManyReadsInFlight(t *testing.T) {
	contents, _ := newBalances(150_000, 1)
	volume := &slowVolume{FS: importModel(t, contents)}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		summary, err := Verify(volume, testDirectory)
		require.NoError(t, err)
		require.EqualValues(t, 150_000, summary.EntryCount)
		require.Greater(t, float64(volume.readSize.Load())/time.Since(startedAt).Seconds(), 200e6)
	})
}
