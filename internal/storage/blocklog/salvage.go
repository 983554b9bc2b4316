package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// DamagedSuffix is appended to the name of a block file that DetachNewestBlockFile removes from the log.
	DamagedSuffix = ".damaged"
	// markerSearchSize is read at a time in the search for the record after a damaged one.
	markerSearchSize = 1 << 20
)

// salvageBlockFile finds the records of a damaged file by their prefixes. The result has a summary for
// each height from the first to the last one found, at least one. Its bounds are zero if the header is lost.
func (l *Log) salvageBlockFile(name blockFileName) (*blockFile, error) {
	salvaged := &blockFile{path: l.getBlockFilePath(name)}
	_, err := readBlockFile(l.fs, salvaged.path, func(file blockFileReader) (any, error) {
		if err := file.salvageHeader(salvaged); err != nil {
			return nil, err
		}
		return nil, file.salvageRecords(salvaged, name.firstHeight)
	})
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	if len(salvaged.summaries) == 0 {
		salvaged.summaries = []summary{{height: name.firstHeight, timeMs: 1, isLost: true}}
	}
	return salvaged, nil
}

// salvageHeader takes the marker from the first record if the header is damaged.
func (f blockFileReader) salvageHeader(salvaged *blockFile) error {
	intact, err := f.readHeader()
	if err == nil {
		salvaged.blockFileHeader = intact.blockFileHeader
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	prefix, readErr := f.readRange(blockFileHeaderSize, int64(recordPrefixSize))
	if readErr != nil {
		return readErr
	}
	if _, isValid := decodeRecordPrefix(prefix, binary.BigEndian.Uint64(prefix), 0); !isValid {
		return err
	}
	salvaged.marker = binary.BigEndian.Uint64(prefix)
	return nil
}

func (f blockFileReader) salvageRecords(salvaged *blockFile, nextHeight uint64) error {
	fileSize, err := f.Size()
	if err != nil {
		return err
	}
	for offset := blockFileHeaderSize; offset+int64(recordPrefixSize) <= fileSize; {
		prefix, _ := f.readRange(offset, int64(recordPrefixSize)) // An unreadable prefix is an invalid one.
		record, isValid := decodeRecordPrefix(prefix, salvaged.marker, offset)
		if !isValid || record.height < nextHeight {
			offset = f.findMarker(salvaged.marker, offset+1, fileSize)
			continue
		}
		for ; nextHeight < record.height; nextHeight++ {
			// The later time makes a search for the start of the replay-protection window continue.
			salvaged.summaries = append(salvaged.summaries, summary{height: nextHeight, timeMs: record.timeMs, isLost: true})
		}
		salvaged.summaries = append(salvaged.summaries, record)
		nextHeight, offset = nextHeight+1, record.computeEndOffset()
	}
	return nil
}

// findMarker returns the first offset from start that holds marker, or fileSize.
func (f blockFileReader) findMarker(marker uint64, start, fileSize int64) int64 {
	for ; start < fileSize; start += markerSearchSize - markerSize {
		data, _ := f.readRange(start, min(markerSearchSize, fileSize-start)) // An unreadable range is skipped.
		if index := bytes.Index(data, binary.BigEndian.AppendUint64(nil, marker)); index >= 0 {
			return start + int64(index)
		}
	}
	return fileSize
}

// readRecord includes the transactions if they are stored.
func (f blockFileReader) readRecord(stored *summary) (*Record, error) {
	data, err := f.readSections(stored, sectionHeader, sectionValidators)
	if err != nil {
		return nil, err
	}
	record, err := codec.Decode(data, func(r *codec.Reader) *Record {
		if stored.hasBody() {
			return readRecord(r)
		}
		return (&Record{CertifiedHeader: protocol.ReadCertifiedHeader(r)}).readOutcome(r)
	})
	if err != nil {
		return nil, newCorruptionError(f.path, "block %d: %v", stored.height, err)
	}
	return record, nil
}

// loadForRepair is loadDirectory that builds no index, writes nothing and tolerates damage.
func (l *Log) loadForRepair() (err error) {
	v := newView()
	if v.names, err = listFiles(l, parseBlockFileName); err != nil {
		return err
	}
	if len(v.names) > 0 {
		if _, err = l.scanNewestBlockFile(v); errors.Is(err, ErrCorrupt) {
			l.damage.recordError(err)
			v.active, err = l.salvageBlockFile(v.names[len(v.names)-1])
		}
		if err != nil {
			return err
		}
		if v.bounds = v.active.bounds; v.bounds == (bounds{}) {
			v.bounds = l.inferBounds(v)
		}
	}
	if v.transitionHeights, err = l.listTransitions(v.getHeight()); err != nil {
		return err
	}
	l.updateView(func(published *view) { *published = *v })
	return nil
}

// inferBounds replaces the lost header of the active block file. The result is never too low.
func (l *Log) inferBounds(v *view) bounds {
	firstHeight := v.active.summaries[0].height
	inferred := bounds{firstHeight, firstHeight}
	if len(v.names) > 1 {
		if previous, err := l.loadBlockFile(v, len(v.names)-2); err == nil && previous.getLastSummary().height == firstHeight-1 {
			inferred = previous.bounds
		}
	}
	for _, record := range v.active.summaries {
		if !record.hasBody() {
			inferred.firstBodyHeight = record.height + 1
		}
	}
	return inferred
}

// RepairTail repairs the block files that a start reads: those of the replay-protection window, and
// those from firstReplayedHeight on. It calls report after each.
func (l *Log) RepairTail(firstReplayedHeight uint64, source Source, report func(Damage, Rewritten)) error {
	for height := l.Height(); height >= l.view.Load().getFirstStoredHeight(); {
		v := l.view.Load()
		firstHeight := v.names[v.findBlockFileIndex(height)].firstHeight
		_, err := l.VerifyBlockFile(height, source.Throttle)
		found := l.ListDamage()
		if index := slices.IndexFunc(found, func(damage Damage) bool { return damage.FirstHeight == firstHeight }); index >= 0 {
			rewritten, err := l.Repair(found[index], source)
			if err != nil {
				return fmt.Errorf("repair after %q: %w", found[index].Cause.Error(), err)
			}
			report(found[index], rewritten)
			continue
		} else if err != nil {
			return err
		}
		first, err := l.findHeight(v, firstHeight)
		last := v.active.getLastSummary()
		if err != nil || (firstHeight <= firstReplayedHeight && first.getSummary().timeMs < last.computeRebuildStart()) {
			return err
		}
		height = firstHeight - 1
	}
	return nil
}

// Recover completes an Open with Options.ForRepair. After ErrCorrupt the log is still open for repair.
func (l *Log) Recover() (err error) {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if !errors.Is(l.writeErr, errNotRecovered) {
		return l.writeErr
	}
	if l.discardedTailSize, err = l.loadDirectory(nil); err == nil {
		l.writeErr = nil
	}
	return err
}

// DetachNewestBlockFile shortens a log that is open for repair by one block file, and returns the new
// path of its file. It is for damaged blocks that no source holds.
func (l *Log) DetachNewestBlockFile() (string, error) {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	path := l.view.Load().active.path
	if !errors.Is(l.writeErr, errNotRecovered) || path == "" {
		return "", fmt.Errorf("block log %s is empty or not open for repair", l.directory)
	}
	if err := errors.Join(l.fs.Rename(path, path+DamagedSuffix), l.fs.SyncDirectory(l.directory)); err != nil {
		return "", err
	}
	return path + DamagedSuffix, l.loadForRepair()
}
