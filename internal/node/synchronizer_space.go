package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/history"
)

const (
	spaceCheckInterval = time.Second
	// pruningTimeout exceeds the time between two pruned block files.
	pruningTimeout = 3 * time.Second
	// A probe writes probeFileCount files, and at most maxProbeSize bytes or 1/probeDivisor of its volume.
	probeFileCount = 8
	maxProbeSize   = 4 << 20
	probeDivisor   = 64
)

// errSpaceIsLow means that a volume is full, or that pruning has not finished.
var errSpaceIsLow = errors.New("a volume of the data directory has too little available space")

// openSignerWhenSpaceIsFree returns once the Retainer has pruned, or the operator has freed space. It lets
// pruning finish first, because the node would fill a single block file's space while it catches up.
func (s *Synchronizer) openSignerWhenSpaceIsFree(ctx context.Context) error {
	errorLog, earliestHeight := rate.Sometimes{Interval: time.Minute}, s.storage.log.EarliestHeight()
	var resumesAt time.Time
	if s.hasLackedSpace {
		resumesAt = time.Now().Add(pruningTimeout) // If no check finds the shortage, the API is still open most of the time.
	}
	for isFirstCheck := true; ; isFirstCheck = false {
		if height := s.storage.log.EarliestHeight(); height != earliestHeight {
			earliestHeight, resumesAt = height, time.Now().Add(pruningTimeout)
		}
		err := s.checkSpace()
		if err == nil && time.Now().Before(resumesAt) {
			err = errSpaceIsLow
		} else if err == nil {
			// The signer opens only now, because it writes, also to the volume of the mark.
			err = s.storage.openSigner(lockedFS{vfs.OS}, s.options, s.genesis, s.key)
		}
		if !errors.Is(err, errSpaceIsLow) && !vfs.IsSpaceError(err) {
			return err
		}
		if isFirstCheck {
			s.network.loop.post(s.network.loop.urgent, s.replica.announceLog)
		}
		const reason = "the disk is full; waiting for pruning, for archives or for a larger volume"
		if s.reason.Store(new(reason)); vfs.IsSpaceError(err) {
			s.reason.Store(new(reason + " (" + err.Error() + ")"))
		}
		errorLog.Do(func() { s.options.Logger.Error(reason, "error", err) })
		if err := periodic.Sleep(ctx, spaceCheckInterval); err != nil {
			return err
		}
	}
}

// checkSpace also writes after a failed write, because the available size shows neither inodes nor every quota.
func (s *Synchronizer) checkSpace() error {
	volumes, err := ListVolumes(s.options.Home)
	if err == nil && slices.ContainsFunc(volumes, history.IsFull) {
		return errSpaceIsLow
	} else if err != nil || !s.hasLackedSpace {
		return err
	}
	for index, directory := range listWrittenDirectories(s.options.Home) {
		volume, err := vfs.GetVolume(directory)
		if err == nil {
			err = vfs.ProbeSpace(directory, probeFileCount, min(volume.TotalSize/probeDivisor, maxProbeSize)/probeFileCount)
		}
		if vfs.IsSpaceError(err) { // The step that needs the directory reports any other error.
			if index == 0 {
				s.unusableSize.CompareAndSwap(0, volume.AvailableSize)
			}
			return err
		}
	}
	return nil
}

// listUsableVolumes gives the Retainer a budget that fits the space which the block log really has.
func (s *Synchronizer) listUsableVolumes() ([]vfs.Volume, error) {
	volumes, err := ListVolumes(s.options.Home)
	if unusableSize := s.unusableSize.Load(); err == nil {
		volumes[0].TotalSize, volumes[0].AvailableSize = volumes[0].TotalSize-unusableSize, max(volumes[0].AvailableSize-unusableSize, 0)
	}
	return volumes, err
}
