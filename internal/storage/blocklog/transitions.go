package blocklog

import (
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const transitionExtension = ".transition"

func formatTransitionName(height uint64) string {
	return fmt.Sprintf("%020d%s", height, transitionExtension)
}

func parseTransitionName(fileName string) (height uint64, isValid bool) {
	height, err := strconv.ParseUint(strings.TrimSuffix(fileName, transitionExtension), 10, 64)
	return height, err == nil && formatTransitionName(height) == fileName
}

// listTransitions omits the files above maxHeight, whose records a crash prevented.
func (l *Log) listTransitions(maxHeight uint64) ([]uint64, error) {
	heights, err := listFiles(l, parseTransitionName)
	return slices.DeleteFunc(heights, func(height uint64) bool { return height > maxHeight }), err
}

// writeTransition gives each transition a file of its own: they are rare and outlive their block files.
func (l *Log) writeTransition(checkpoint protocol.Checkpoint) error {
	var w codec.Writer
	w.Uint16(formatVersion)
	checkpoint.EncodeTo(&w)
	return vfs.WriteFileAtomically(l.fs, filepath.Join(l.directory, formatTransitionName(checkpoint.Header.Height)), checksum.Append(w))
}

// writeTransitionOf does nothing unless record is a transition.
func (l *Log) writeTransitionOf(record *Record) error {
	if !record.Header.IsTransition() {
		return nil
	}
	return l.writeTransition(record.getCheckpoint())
}

func (l *Log) readTransition(height uint64) (protocol.Checkpoint, error) {
	path := filepath.Join(l.directory, formatTransitionName(height))
	contents, err := vfs.ReadFile(l.fs, path)
	if err != nil {
		return protocol.Checkpoint{}, classifyReadError(path, err)
	}
	encoded, isValid := checksum.Strip(contents)
	if !isValid {
		return protocol.Checkpoint{}, newCorruptionError(path, "checksum mismatch")
	}
	r := codec.NewReader(encoded)
	readFormatVersion(r)
	checkpoint := protocol.ReadCheckpoint(r)
	if err := r.Finish(); err != nil {
		return protocol.Checkpoint{}, fmt.Errorf("%s: %w", path, err)
	}
	return checkpoint, nil
}

// ReadTransitions returns the first maxCount checkpoints above afterHeight that change the
// validator set or the protocol version, in ascending order. They are never pruned. With an error
// it returns those before the unreadable one.
func (l *Log) ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error) {
	heights := l.view.Load().transitionHeights
	heights = heights[sort.Search(len(heights), func(index int) bool { return heights[index] > afterHeight }):]
	var checkpoints []protocol.Checkpoint
	for index := range min(len(heights), maxCount) {
		checkpoint, err := l.readTransition(heights[index])
		if err != nil {
			return checkpoints, err
		}
		checkpoints = append(checkpoints, checkpoint)
	}
	return checkpoints, nil
}

// FindLastTransition returns the latest transition whose file or record is readable, or a zero Checkpoint.
func (l *Log) FindLastTransition() protocol.Checkpoint {
	for _, height := range slices.Backward(l.view.Load().transitionHeights) {
		if checkpoint, err := l.readTransition(height); err == nil {
			return checkpoint
		}
		if record, err := l.ReadRecordWithoutTransactions(height); err == nil && record.NextValidators != nil {
			return record.getCheckpoint()
		}
	}
	return protocol.Checkpoint{}
}

// RestoreTransition stores checkpoint, which the caller has verified, unless its file is intact or
// its height is not committed.
func (l *Log) RestoreTransition(checkpoint protocol.Checkpoint) (isRestored bool, err error) {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return false, l.writeErr
	}
	height := checkpoint.Header.Height
	if height > l.Height() {
		return false, nil
	}
	if _, err := l.readTransition(height); err == nil && slices.Contains(l.view.Load().transitionHeights, height) {
		return false, nil
	}
	if err := l.writeTransition(checkpoint); err != nil {
		return false, err
	}
	l.updateView(func(v *view) {
		if index, isListed := slices.BinarySearch(v.transitionHeights, height); !isListed {
			v.transitionHeights = slices.Insert(slices.Clone(v.transitionHeights), index, height)
		}
	})
	return true, nil
}
