package blocklog

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

const rangeMarkerFormat = "%d-%d-%d.range"

// rollbackSentinelName is an empty file that earlier releases take for a temporary block file, and
// so delete before they can prune. No real block file has that height.
var rollbackSentinelName = blockFileName{firstHeight: math.MaxInt64}.String() + vfs.TemporarySuffix

// rangeMarker is an empty file whose name distinguishes lost oldest block files from pruned ones.
// Earlier releases prune without updating it, so it counts only while it names the newest block file
// and the file rollbackSentinelName exists.
type rangeMarker struct {
	oldest            blockFileName
	newestFirstHeight uint64
}

func (m rangeMarker) String() string {
	return fmt.Sprintf(rangeMarkerFormat, m.oldest.firstHeight, m.oldest.firstPendingBucket, m.newestFirstHeight)
}

func parseRangeMarker(fileName string) (m rangeMarker, isValid bool) {
	_, err := fmt.Sscanf(fileName, rangeMarkerFormat, &m.oldest.firstHeight, &m.oldest.firstPendingBucket, &m.newestFirstHeight)
	return m, err == nil && m.String() == fileName
}

// listBlockFiles includes a lost oldest block file, whose first read then reports damage.
func (l *Log) listBlockFiles() ([]blockFileName, error) {
	names, err := listFiles(l, parseBlockFileName)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if fileNames, err := l.fs.List(l.directory); err != nil || !slices.Contains(fileNames, rollbackSentinelName) {
		return names, err
	}
	// Pruning removes the marker first, so this order is also right beside a running node.
	markers, err := listFiles(l, parseRangeMarker)
	for _, marker := range markers {
		if marker.newestFirstHeight == names[len(names)-1].firstHeight && marker.oldest.firstHeight < names[0].firstHeight {
			names = slices.Insert(names, 0, marker.oldest)
		}
	}
	return names, err
}

// UpdateRangeMarker records which block files the log has, so that Open detects the loss of the
// oldest ones. That lasts until a block file is sealed or pruned. It never delays Append.
func (l *Log) UpdateRangeMarker() error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return l.writeErr
	}
	names := l.view.Load().names
	if len(names) < 2 {
		return nil
	}
	marker := rangeMarker{names[0], names[len(names)-1].firstHeight}
	if marker == l.storedMarker {
		return nil
	}
	if err := l.removeRangeMarkers(); err != nil {
		return err
	}
	for _, fileName := range []string{rollbackSentinelName, marker.String()} {
		file, err := l.fs.Open(filepath.Join(l.directory, fileName), vfs.OpenOrCreate)
		if err != nil {
			return err
		} else if err := file.Close(); err != nil {
			return err
		}
	}
	err := l.fs.SyncDirectory(l.directory)
	if err == nil {
		l.storedMarker = marker
	}
	return err
}

// removeRangeMarkers is durable and needs no free space. The caller holds pruneMutex.
func (l *Log) removeRangeMarkers() error {
	l.storedMarker = rangeMarker{}
	markers, err := listFiles(l, parseRangeMarker)
	for _, marker := range markers {
		err = errors.Join(err, l.fs.Remove(filepath.Join(l.directory, marker.String())), l.fs.SyncDirectory(l.directory))
	}
	return err
}
