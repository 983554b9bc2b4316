package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// prunedRepairName is the temporary file of RepairPrunedFile, in the directory of the damaged file.
const prunedRepairName = "repair" + vfs.TemporarySuffix

// PrunedDamage is a defect of a pruned file.
type PrunedDamage struct {
	File  PrunedFile
	Cause error
}

// recordPrunedDamage ignores a missing file, because a node deletes those that archives have proven.
func (l *Log) recordPrunedDamage(file PrunedFile, err error) {
	if corruption, isCorrupt := errors.AsType[*corruptionError](err); isCorrupt && !errors.Is(err, os.ErrNotExist) {
		l.prunedDamage.LoadOrStore(file.GetPath(), PrunedDamage{file, corruption})
	}
}

// ListPrunedDamage returns the unrepaired damage that ReadPruned and VerifyPrunedFile have found, oldest first.
func (l *Log) ListPrunedDamage() (found []PrunedDamage) {
	for _, damage := range l.prunedDamage.Range {
		found = append(found, damage.(PrunedDamage))
	}
	slices.SortFunc(found, func(a, b PrunedDamage) int { return cmp.Compare(a.File.GetPath(), b.File.GetPath()) })
	return found
}

// VerifyPrunedFile checks every byte of file, and updates its entry in ListPrunedDamage. A missing file
// is no error. It calls throttle with the size of each record before reading it.
func (l *Log) VerifyPrunedFile(file PrunedFile, throttle func(size int64) error) error {
	_, err := readBlockFile(l.fs, file.GetPath(), func(reader blockFileReader) (any, error) {
		// The verification then reads the medium, and displaces no cached page.
		reader.Advise(0, 0, vfs.AdviseDontNeed)
		stored, err := reader.readSealedBlockFile(file.FirstHeight)
		for index := 0; err == nil && index < len(stored.summaries); index++ {
			record := &stored.summaries[index]
			if err = throttle(record.computeEndOffset() - record.offset); err == nil {
				_, err = reader.verifyRecord(record, stored.marker)
				reader.Advise(0, record.computeEndOffset(), vfs.AdviseDontNeed)
			}
		}
		return nil, err
	})
	if err == nil || errors.Is(err, os.ErrNotExist) {
		l.prunedDamage.Delete(file.GetPath())
		return nil
	}
	l.recordPrunedDamage(file, err)
	return err
}

// RepairPrunedFile atomically replaces a damaged file with one that holds the same blocks. It fetches only the
// records that it cannot read. It requires the file's header and footer, which identify those blocks.
// It returns the zero Rewritten if the file is intact or missing.
func (l *Log) RepairPrunedFile(file PrunedFile, source Source) (Rewritten, error) {
	l.rewriteMutex.Lock()
	defer l.rewriteMutex.Unlock()
	if err := l.VerifyPrunedFile(file, source.Throttle); !errors.Is(err, ErrCorrupt) {
		return Rewritten{}, err
	}
	rewritten, err := readBlockFile(l.fs, file.GetPath(), func(reader blockFileReader) (Rewritten, error) {
		stored, err := reader.readSealedBlockFile(file.FirstHeight)
		if err != nil {
			return Rewritten{}, err
		}
		r := &prunedRepair{log: l, source: source, reader: reader, stored: stored}
		r.written = &blockFile{blockFileHeader: stored.blockFileHeader, path: filepath.Join(file.directory, prunedRepairName)}
		if err := l.writeTemporaryBlockFile(r.written, r.writeRecords); err != nil {
			return Rewritten{}, err
		}
		if err := r.replaceFile(file); err != nil {
			return Rewritten{}, errors.Join(err, l.fs.RemoveAll(r.written.path))
		}
		return Rewritten{FirstHeight: file.FirstHeight, LastHeight: stored.getLastSummary().height, FetchedCount: r.fetchedCount}, nil
	})
	if err != nil {
		return Rewritten{}, fmt.Errorf("repair %s: %w", file.GetPath(), err)
	}
	l.prunedDamage.Delete(file.GetPath())
	return rewritten, nil
}

// DiscardPrunedRepair deletes the temporary file that an interrupted RepairPrunedFile has left in directory.
func (l *Log) DiscardPrunedRepair(directory string) error {
	l.rewriteMutex.Lock()
	defer l.rewriteMutex.Unlock()
	return l.fs.RemoveAll(filepath.Join(directory, prunedRepairName))
}

// prunedRepair is the state of one call of RepairPrunedFile.
type prunedRepair struct {
	log             *Log
	source          Source
	reader          blockFileReader
	stored, written *blockFile
	fetchedCount    int
}

func (r *prunedRepair) writeRecords(destination vfs.File) error {
	var parent *protocol.Header
	var syncedSize int64
	for index := range r.stored.summaries {
		stored := &r.stored.summaries[index]
		record, err := r.reader.readRecord(stored)
		if errors.Is(err, ErrCorrupt) {
			record, err = r.fetchRecord(stored)
		}
		if err == nil && parent != nil {
			err = checkParent(*parent, record.Header)
		}
		if err != nil {
			return err
		}
		encoded, added, err := r.encodeReplacement(record, stored)
		if err != nil {
			return err
		}
		r.written.summaries, parent = append(r.written.summaries, added), &record.Header
		if _, err = destination.WriteAt(encoded, added.offset); err == nil && added.offset-syncedSize >= rewriteSyncSize {
			syncedSize, err = added.offset, destination.Sync()
			destination.Advise(0, syncedSize, vfs.AdviseDontNeed)
		}
		if err = errors.Join(err, r.source.Throttle(int64(len(encoded)))); err != nil {
			return err
		}
	}
	_, err := destination.WriteAt(r.written.encodeFooter(), r.written.computeEndOffset())
	return err
}

// fetchRecord compares the block with the stored header, if that is readable. The file may be from another chain.
func (r *prunedRepair) fetchRecord(stored *summary) (*Record, error) {
	record, err := r.source.FetchRecord(stored.height, stored.hasBody())
	if err != nil {
		return nil, fmt.Errorf("fetch block %d: %w", stored.height, err)
	}
	r.fetchedCount++
	if data, err := r.reader.readSections(stored, sectionHeader, sectionHeader); err == nil {
		expected := protocol.ReadCertifiedHeader(codec.NewReader(data)).Header.ComputeHash()
		if actual := record.Header.ComputeHash(); actual != expected {
			return nil, fmt.Errorf("fetched block %d has hash %s, but the stored one has %s", stored.height, actual, expected)
		}
	}
	return record, nil
}

// encodeReplacement requires that record has the time and the checksums of stored, apart from the certificate, which
// differs between nodes. It copies the index runs, and omits damaged ones, because a pruned file is read only by height.
func (r *prunedRepair) encodeReplacement(record *Record, stored *summary) ([]byte, summary, error) {
	encoded, added := encodeRecord(nil, r.written, record, indexFlush{firstPendingBucket: stored.firstPendingBucket})
	if added.height != stored.height || added.timeMs != stored.timeMs ||
		!slices.Equal(added.sections[sectionTransactions:sectionRunDirectory], stored.sections[sectionTransactions:sectionRunDirectory]) {
		return nil, added, fmt.Errorf("fetched block %d does not have the time and the checksums of the stored one", stored.height)
	}
	runs, err := r.reader.readSections(stored, sectionRunDirectory, sectionRunPages)
	if errors.Is(err, ErrCorrupt) {
		return encoded, added, nil
	}
	copy(added.sections[sectionRunDirectory:], stored.sections[sectionRunDirectory:])
	var prefix codec.Writer
	prefix.Uint64(r.written.marker)
	added.EncodeTo(&prefix)
	copy(encoded, checksum.Append(prefix))
	return append(encoded, runs...), added, err
}

// replaceFile refuses a file that was moved or shortened during the repair, which would restore its abandoned blocks.
func (r *prunedRepair) replaceFile(file PrunedFile) error {
	l := r.log
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	if l.directoryLock == nil {
		return l.writeErr
	}
	l.prunedFileMutex.Lock()
	defer l.prunedFileMutex.Unlock()
	if current, err := file.Open(); err != nil {
		return err
	} else if !slices.Equal(current.view.Load().active.summaries, r.stored.summaries) {
		return errors.New("the file was replaced during its repair")
	}
	if err := l.fs.Rename(r.written.path, file.GetPath()); err != nil {
		return err
	}
	return l.fs.SyncDirectory(file.directory)
}
