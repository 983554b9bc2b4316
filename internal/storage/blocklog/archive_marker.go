package blocklog

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

// archiveMarkerFormat names an empty file after the lowest height that an archive has stored. Unlike a
// rangeMarker it does not affect Open, so an archive claims only the blocks that it holds, and backfills the others.
const archiveMarkerFormat = "%d.archive"

func parseArchiveMarker(fileName string) (height uint64, isValid bool) {
	_, err := fmt.Sscanf(fileName, archiveMarkerFormat, &height)
	return height, err == nil && fmt.Sprintf(archiveMarkerFormat, height) == fileName
}

func (l *Log) getArchiveMarkerPath(height uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf(archiveMarkerFormat, height))
}

// UpdateArchiveMarker records the first stored height for CheckArchiveMarker, unless a lower one is recorded.
func (l *Log) UpdateArchiveMarker() error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return l.writeErr
	}
	names := l.view.Load().names
	if len(names) == 0 || names[0].firstHeight == l.markedArchiveHeight {
		return nil
	}
	height := names[0].firstHeight
	recorded, err := listFiles(l, parseArchiveMarker)
	if err == nil && (len(recorded) == 0 || height < slices.Min(recorded)) {
		if err := vfs.WriteFileAtomically(l.fs, l.getArchiveMarkerPath(height), nil); err != nil {
			return err
		}
		for _, previous := range recorded {
			err = errors.Join(err, l.fs.Remove(l.getArchiveMarkerPath(previous)))
		}
	}
	if err == nil {
		l.markedArchiveHeight = height
	}
	return err
}

// CheckArchiveMarker returns ErrCorrupt if the log starts above the height of UpdateArchiveMarker.
func (l *Log) CheckArchiveMarker() error {
	recorded, err := listFiles(l, parseArchiveMarker)
	if height := l.view.Load().getFirstStoredHeight(); len(recorded) > 0 && slices.Min(recorded) < height {
		return fmt.Errorf("%w: the archive has lost blocks %d to %d; start it, which downloads them, or delete %s if no copy exists",
			ErrCorrupt, slices.Min(recorded), height-1, l.getArchiveMarkerPath(slices.Min(recorded)))
	}
	return err
}
