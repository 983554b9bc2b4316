package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"strings"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
)

// loadDirectory derives all state from the files. It reads the newest block file's record prefixes
// and the results of the replay-protection window, however long the log is.
func (l *Log) loadDirectory(read func(*Log)) (discardedSize int64, err error) {
	v := newView()
	if v.names, err = l.listBlockFiles(); err != nil {
		return 0, err
	}
	if len(v.names) > 0 {
		if discardedSize, err = l.recoverActiveBlockFile(v); err != nil {
			return 0, err
		}
	}
	// A transition is written before its record, so listing after the scan misses none.
	if v.transitionHeights, err = l.listTransitions(v.getHeight()); err != nil {
		return 0, err
	}
	if read != nil {
		l.view.Store(v)
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() { read(l) })
	}
	index, err := l.rebuildIndex(v)
	if err != nil {
		return 0, err
	}
	l.updateView(func(published *view) { *published, l.index = *v, index })
	return discardedSize, nil
}

// listFiles returns the parsed names in ascending order. A writer also removes the temporary
// files that a crash left, which can be large.
func listFiles[T any](l *Log, parse func(fileName string) (T, bool)) ([]T, error) {
	fileNames, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	var values []T
	for _, fileName := range fileNames {
		finalName, isTemporary := strings.CutSuffix(fileName, vfs.TemporarySuffix)
		switch value, isValid := parse(finalName); {
		case isValid && !isTemporary:
			values = append(values, value)
		case isValid && !l.options.ReadOnly && fileName != rollbackSentinelName:
			if err := l.fs.Remove(filepath.Join(l.directory, fileName)); err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

// scanNewestBlockFile sets v.active.
func (l *Log) scanNewestBlockFile(v *view) (fileSize int64, err error) {
	name := v.names[len(v.names)-1]
	v.active, err = readBlockFile(l.fs, l.getBlockFilePath(name), func(file blockFileReader) (*blockFile, error) {
		if fileSize, err = file.Size(); err != nil {
			return nil, err
		}
		return file.scanActiveBlockFile(name.firstHeight, fileSize)
	})
	return fileSize, err
}

func (l *Log) recoverActiveBlockFile(v *view) (discardedSize int64, err error) {
	fileSize, err := l.scanNewestBlockFile(v)
	if err != nil {
		return 0, err
	}
	v.bounds = v.active.bounds
	var skipErr error
	v.coverageStartMs, skipErr = l.readCoverageStart(v, 0)
	if l.options.ReadOnly {
		return 0, nil
	}
	if requiredMs := computeWindowStart(v.active.getLastSummary().timeMs); v.coverageStartMs > requiredMs {
		return 0, errors.Join(skipErr, newCorruptionError(l.directory, "blocks start at time %d ms, but replay protection needs those from %d ms",
			v.coverageStartMs, requiredMs))
	}
	return fileSize - v.active.computeEndOffset(), l.resumeBlockFile(v.active)
}

// resumeBlockFile removes a torn tail and makes the last record durable. It writes that record
// again, because after a failed fsync Linux may keep its pages readable but no longer dirty.
func (l *Log) resumeBlockFile(active *blockFile) error {
	if err := l.openActiveFile(active.path); err != nil {
		return err
	}
	if err := l.activeFile.Truncate(active.computeEndOffset()); err != nil {
		return err
	}
	offset := active.getLastSummary().offset
	lastRecord, err := vfs.ReadRange(l.activeFile, offset, active.computeEndOffset()-offset)
	if err != nil {
		return err
	}
	return errors.Join(vfs.WriteDurably(l.activeFile, lastRecord, offset), l.fs.SyncDirectory(l.directory))
}

// scanActiveBlockFile finds the complete records. Each record is synced before the next write
// starts, so only the last write can be torn: any defect followed by a later write is corruption.
func (f blockFileReader) scanActiveBlockFile(firstHeight uint64, fileSize int64) (*blockFile, error) {
	active, err := f.readHeader()
	if err != nil {
		return nil, err
	}
	for offset := blockFileHeaderSize; offset+int64(recordPrefixSize) <= fileSize; offset = active.computeEndOffset() {
		prefix, err := f.readRange(offset, int64(recordPrefixSize))
		if err != nil {
			return nil, err
		}
		record, isValid := decodeRecordPrefix(prefix, active.marker, offset)
		if !isValid || record.computeEndOffset() > fileSize {
			break
		}
		if err := active.addSummary(record, firstHeight); err != nil {
			return nil, err
		}
	}
	if err := f.excludeTornTail(active, fileSize); err != nil {
		return nil, err
	}
	// The first record and all records of a snapshot were synced before the file was renamed.
	if height := firstHeight + uint64(len(active.summaries)); height == firstHeight || height < active.firstBodyHeight {
		return nil, newCorruptionError(f.path, "block %d is unreadable", height)
	}
	return active, nil
}

func (f blockFileReader) excludeTornTail(active *blockFile, fileSize int64) error {
	endOffset := active.computeEndOffset()
	if count := len(active.summaries); count > 0 {
		_, err := f.readSections(&active.summaries[count-1], sectionHeader, sectionRunPages)
		if errors.Is(err, ErrCorrupt) && !IsReadError(err) && endOffset == fileSize {
			active.summaries = active.summaries[:count-1]
		} else if err != nil {
			return err
		}
	}
	tail, err := f.readRange(endOffset, min(fileSize-endOffset, maxRecordSize))
	if err != nil {
		return err
	}
	if len(tail) == maxRecordSize || containsLaterRecord(tail, active.marker) {
		return newCorruptionError(f.path, "record at offset %d is invalid and is not the last", endOffset)
	}
	return nil
}

// containsLaterRecord reports whether a record starts after the first byte of tail.
func containsLaterRecord(tail []byte, marker uint64) bool {
	encodedMarker := binary.BigEndian.AppendUint64(nil, marker)
	for len(tail) > 0 {
		index := bytes.Index(tail[1:], encodedMarker)
		if index < 0 {
			break
		}
		tail = tail[1+index:]
		if _, isValid := decodeRecordPrefix(tail, marker, 0); isValid {
			return true
		}
	}
	return false
}
