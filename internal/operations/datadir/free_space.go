package datadir

import (
	"fmt"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/history"
)

const (
	// A backup leaves backupReservePercent of a volume free if the node also writes to it.
	backupReservePercent = 20
	// On a volume far larger than the node, the node's size plus backupReserveMargin suffices.
	backupReserveMargin = 1 << 30
)

// computeBackupReserve returns the bytes that a backup of backupSize bytes in directory
// must leave free for the node in home.
func computeBackupReserve(home, directory string, backupSize int64) int64 {
	target, _ := vfs.GetVolume(directory) // checkSpace reports the error.
	for _, path := range append(config.ListStoreDirectories(home), config.DataDirectory(home), home) {
		if volume, err := vfs.GetVolume(path); err == nil && volume.MayShareSpace(target) {
			// An incremental or state-only backup is far smaller than the log, whose size determines the node's reserve.
			logSize, _ := measureStore(config.BlocksDirectory(home)) // A missing directory has no size.
			return min(volume.TotalSize/100*backupReservePercent, max(backupSize, history.ComputeReserveBound(logSize))+backupReserveMargin)
		}
	}
	return 0
}

// checkSpace checks that reservedSize bytes stay free after size bytes are written to directory.
func checkSpace(directory string, size, reservedSize int64) error {
	volume, err := vfs.GetVolume(directory)
	if err != nil || size+reservedSize <= volume.AvailableSize {
		return err
	}
	const mebibyte = 1 << 20
	return fmt.Errorf("not enough space on the volume of %s: %.1f MiB are free, the copy needs %.1f MiB and %.1f MiB must remain for the node",
		directory, float64(volume.AvailableSize)/mebibyte, float64(size)/mebibyte, float64(reservedSize)/mebibyte)
}
