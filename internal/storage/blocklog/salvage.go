package blocklog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// DamagedSuffix ends the name of a block file that left the log although it may hold blocks that the log lacks.
	DamagedSuffix = ".damaged"
	// markerSearchSize is read at a time in the search for the record after a damaged one.
	markerSearchSize = 1 << 20
	// readErrorSize is the unit in which a read through the page cache fails.
	readErrorSize = 4096
)

// salvagedBlockFile has a summary for each height from the first to the last one found, at least one.
// Its bounds are zero if the header is lost.
type salvagedBlockFile struct {
	blockFile
	// isMarkerLost means that marker is that of the first record found, which a transaction could imitate.
	isMarkerLost bool
	// mayHoldLaterRecords is false if the summaries describe the file up to its end.
	mayHoldLaterRecords bool
	// endReadErr is the error of a read after the last record found.
	endReadErr error
}

// salvageBlockFile finds the records of a damaged file by their prefixes.
func (l *Log) salvageBlockFile(name blockFileName) (*salvagedBlockFile, error) {
	salvaged := &salvagedBlockFile{blockFile: blockFile{path: l.getBlockFilePath(name)}}
	_, err := readBlockFile(l.fs, salvaged.path, func(file blockFileReader) (any, error) {
		if err := file.salvageHeader(salvaged); err != nil {
			return nil, err
		}
		err := file.salvageRecords(salvaged, name.firstHeight)
		// A read error may have ended meanwhile, and nothing else holds the bounds.
		if intact, headerErr := file.readHeader(); headerErr == nil && intact.marker == salvaged.marker {
			salvaged.blockFileHeader = intact.blockFileHeader
		}
		return nil, err
	})
	if IsReadError(err) {
		salvaged.mayHoldLaterRecords, salvaged.endReadErr = true, err
	} else if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	if len(salvaged.summaries) == 0 {
		salvaged.summaries = []summary{{height: name.firstHeight, timeMs: 1, isLost: true}}
	}
	return salvaged, nil
}

// salvageHeader takes the marker from the first record if the header is damaged.
func (f blockFileReader) salvageHeader(salvaged *salvagedBlockFile) error {
	intact, err := f.readHeader()
	if err == nil {
		salvaged.blockFileHeader = intact.blockFileHeader
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	prefix, _ := f.readAvailableRange(blockFileHeaderSize, int64(recordPrefixSize)) // salvageRecords reads it again.
	salvaged.marker = binary.BigEndian.Uint64(prefix)
	_, isValid := decodeRecordPrefix(prefix, salvaged.marker, 0)
	salvaged.isMarkerLost = !isValid
	return nil
}

func (f blockFileReader) salvageRecords(salvaged *salvagedBlockFile, nextHeight uint64) error {
	fileSize, err := f.Size()
	if err != nil {
		return err
	}
	const prefixSize = int64(recordPrefixSize)
	for offset, readSize := blockFileHeaderSize, prefixSize; offset+prefixSize <= fileSize; {
		data, err := f.readAvailableRange(offset, min(readSize, fileSize-offset))
		record, isFound := salvaged.findRecord(data, offset, nextHeight)
		if !isFound {
			salvaged.endReadErr = cmp.Or(salvaged.endReadErr, err)
			offset, readSize = offset+int64(len(data))-prefixSize+1, markerSearchSize
			continue
		}
		for ; nextHeight < record.height; nextHeight++ {
			// The later time makes a search for the start of the replay-protection window continue.
			salvaged.summaries = append(salvaged.summaries, summary{height: nextHeight, timeMs: record.timeMs, isLost: true})
		}
		salvaged.summaries, salvaged.endReadErr = append(salvaged.summaries, record), nil
		nextHeight, offset, readSize = nextHeight+1, record.computeEndOffset(), prefixSize
	}
	salvaged.mayHoldLaterRecords = salvaged.isMarkerLost || salvaged.computeEndOffset() < fileSize
	return nil
}

// findRecord returns the first record from nextHeight on whose prefix is in data, which lies at offset.
// If the marker is lost, the first record found sets it.
func (s *salvagedBlockFile) findRecord(data []byte, offset int64, nextHeight uint64) (record summary, isFound bool) {
	acceptsAnyMarker := s.isMarkerLost && len(s.summaries) == 0
	maxHeight := nextHeight + uint64(offset+int64(len(data)))/uint64(recordPrefixSize)
	for ; len(data) >= recordPrefixSize; data, offset = data[1:], offset+1 {
		marker, height := binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[markerSize:])
		if (marker != s.marker && !acceptsAnyMarker) || height < nextHeight || height > maxHeight {
			continue
		}
		if record, isFound = decodeRecordPrefix(data, marker, offset); isFound {
			s.marker = marker
			break
		}
	}
	return record, isFound
}

// readAvailableRange returns size bytes even with an error: those that it cannot read are zero.
func (f blockFileReader) readAvailableRange(offset, size int64) (data []byte, firstErr error) {
	if data, err := f.readRange(offset, size); err == nil {
		return data, nil
	}
	data = make([]byte, size)
	for start := int64(0); start < size; {
		partSize := min(size-start, readErrorSize-(offset+start)%readErrorSize)
		part, err := f.readRange(offset+start, partSize)
		copy(data[start:], part)
		start, firstErr = start+partSize, cmp.Or(firstErr, err)
	}
	return data, firstErr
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
	if v.names, err = l.listBlockFiles(); err != nil {
		return err
	}
	if len(v.names) > 0 {
		if _, err = l.scanNewestBlockFile(v); errors.Is(err, ErrCorrupt) {
			l.damage.recordError(err)
			salvaged, err := l.salvageBlockFile(v.names[len(v.names)-1])
			if err != nil {
				return err
			}
			v.active, v.endReadErr = &salvaged.blockFile, salvaged.endReadErr
		} else if err != nil {
			return err
		}
		if v.bounds = v.active.bounds; v.bounds == (bounds{}) {
			v.bounds = l.inferBounds(v, v.active.summaries)
		}
	}
	if v.transitionHeights, err = l.listTransitions(v.getHeight()); err != nil {
		return err
	}
	l.updateView(func(published *view) { *published = *v })
	return nil
}

// CheckEndReadable returns the read error, if any, for which a log that was opened with ForRepair
// may have blocks above Height.
func (l *Log) CheckEndReadable() error { return l.view.Load().endReadErr }

// inferBounds replaces the lost header of the active block file, which has the given records. Only
// evidence of a snapshot raises the bounds. Too low ones make a repair fetch skipped blocks, but too
// high ones would disown intact block files for good.
func (l *Log) inferBounds(v *view, records []summary) bounds {
	firstHeight, earlierNames := records[0].height, v.names[:len(v.names)-1]
	inferred := bounds{v.names[0].firstHeight, v.names[0].firstHeight}
	for _, name := range slices.Backward(earlierNames) {
		if earlier, err := readBlockFile(l.fs, l.getBlockFilePath(name), blockFileReader.readHeader); err == nil {
			inferred = earlier.bounds
			break
		}
	}
	// The block file of a snapshot starts with a record without transactions.
	if mayFollowGap := records[0].isLost || !records[0].hasBody(); mayFollowGap && len(earlierNames) > 0 {
		if previous, err := l.loadBlockFile(v, len(earlierNames)-1); err == nil && previous.getLastSummary().height < firstHeight-1 {
			inferred = bounds{firstHeight, firstHeight}
		}
	}
	for _, record := range records {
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
	l.damage.recordError(err)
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
	newPath, err := l.renameDamagedFile(path)
	if err != nil {
		return "", err
	}
	return newPath, l.loadForRepair()
}

// renameDamagedFile durably gives the file at path an unused name that ends with DamagedSuffix.
func (l *Log) renameDamagedFile(path string) (newPath string, err error) {
	return l.addDamagedName(path, l.fs.Rename)
}

// linkDamagedFile is renameDamagedFile that also keeps path, so that no crash removes the file from
// the log before its replacement is in place. It copies the file if the link is not permitted.
func (l *Log) linkDamagedFile(path string) (newPath string, err error) {
	return l.addDamagedName(path, func(oldPath, newPath string) error {
		if err := l.fs.Link(oldPath, newPath); !errors.Is(err, os.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		_, err := readBlockFile(l.fs, oldPath, func(file blockFileReader) (any, error) {
			return nil, vfs.ReplaceFile(l.fs, newPath, file.copyAvailableBytes)
		})
		if IsReadError(err) {
			return l.fs.Rename(oldPath, newPath) // The file does not open, so the log loses no readable block.
		}
		return err
	})
}

// copyAvailableBytes writes zeros for the bytes that it cannot read.
func (f blockFileReader) copyAvailableBytes(destination vfs.File) error {
	size, err := f.Size()
	for offset := int64(0); offset < size && err == nil; offset += rewriteSyncSize {
		data, _ := f.readAvailableRange(offset, min(size-offset, rewriteSyncSize))
		_, err = destination.WriteAt(data, offset)
	}
	return err
}

func (l *Log) addDamagedName(path string, createName func(oldPath, newPath string) error) (newPath string, err error) {
	fileNames, err := l.fs.List(l.directory)
	if err != nil {
		return "", err
	}
	newPath = path + DamagedSuffix
	for number := 2; slices.Contains(fileNames, filepath.Base(newPath)); number++ {
		newPath = fmt.Sprintf("%s.%d%s", path, number, DamagedSuffix)
	}
	return newPath, errors.Join(createName(path, newPath), l.fs.SyncDirectory(l.directory))
}
