package blocklog

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
)

// Append durably stores the record of height Height()+1. An invalid record changes nothing. After
// an I/O error the file's contents are uncertain, so every later Append returns the same error
// until the log is reopened; reads and Prune continue to work.
func (l *Log) Append(record *Record) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	active := l.view.Load().active
	if err := errors.Join(record.validate(active.getLastSummary()), record.validateBody()); err != nil {
		return err
	}
	if err := l.writeRecord(active, record); err != nil {
		l.writeErr = fmt.Errorf("append block %d: %w", record.Header.Height, err)
	}
	return l.writeErr
}

// RequestSeal makes the next Append start a block file. Only a sealed one can be pruned.
func (l *Log) RequestSeal() { l.isSealRequested.Store(true) }

func (l *Log) writeRecord(active *blockFile, record *Record) error {
	header := &record.Header
	if err := l.writeTransitionOf(record); err != nil {
		return err
	}
	flush := l.index.selectFlush(header.TimeMs, len(record.Results))
	write := l.extendBlockFile
	if count := len(active.summaries); l.isSealRequested.Swap(false) || count == 0 || count >= maxBlockFileRecords ||
		active.computeEndOffset() >= l.options.BlockFileSize {
		write = l.startBlockFile
	}
	var updated *blockFile
	if err := parallel.RunTasks(len(record.Results) >= minConcurrentCount, func() (err error) {
		updated, err = write(active, record, flush)
		return err
	}, func() error {
		l.indexResults(record)
		return nil
	}); err != nil {
		return err
	}
	l.updateView(func(v *view) {
		if v.active = updated; updated.path != active.path {
			v.names = append(v.names, nameNextBlockFile(active, header.Height))
		}
		if header.IsTransition() {
			v.transitionHeights = append(v.transitionHeights, header.Height)
		}
		l.index.removeBucketsBelow(flush.firstPendingBucket)
	})
	return nil
}

// indexResults may precede the write of record, because a search ignores the entries above the height
// of its view. After a failed write that height never rises. It changes no bucket that record flushes,
// since those have expired and its own IDs have not. A search waits for at most one batch.
func (l *Log) indexResults(record *Record) {
	const batchSize = 1024
	for start := 0; start < len(record.Results); start += batchSize {
		l.indexMutex.Lock()
		l.index.insertResults(record.Results[start:min(start+batchSize, len(record.Results))], Location{record.Header.Height, uint32(start)})
		l.indexMutex.Unlock()
	}
}

func (l *Log) extendBlockFile(active *blockFile, record *Record, flush indexFlush) (*blockFile, error) {
	var added summary
	l.buffer, added = encodeRecord(l.buffer, active, record, flush)
	// Old blocks are rarely read. Dropping them lets this write reuse their page cache instead of growing it.
	const cachedSize = 32 << 20
	if added.offset > cachedSize {
		l.activeFile.Advise(0, added.offset-cachedSize, vfs.AdviseDontNeed)
	}
	return active.withSummary(added), vfs.WriteDurably(l.activeFile, l.buffer, added.offset)
}

func (l *Log) startBlockFile(active *blockFile, record *Record, flush indexFlush) (*blockFile, error) {
	next := l.newBlockFile(active)
	if err := l.writeTemporaryBlockFile(next, func(file vfs.File) error {
		return l.writeUnsyncedRecord(file, next, record, flush)
	}); err != nil {
		return nil, err
	}
	return next, l.activateBlockFile(active, next)
}

func nameNextBlockFile(active *blockFile, firstHeight uint64) blockFileName {
	return blockFileName{firstHeight, active.getLastSummary().firstPendingBucket}
}

// newBlockFile returns the successor of active, with a temporary path until activateBlockFile.
func (l *Log) newBlockFile(active *blockFile) *blockFile {
	next := &blockFile{blockFileHeader: blockFileHeader{bounds: l.view.Load().bounds}, path: l.getBlockFilePath(blockFileName{}) + vfs.TemporarySuffix}
	next.previousHeight = active.getLastSummary().height
	next.marker = mixWords(l.options.Seed, next.previousHeight, 0)
	return next
}

// writeUnsyncedRecord adds record to a block file that is not yet published.
func (l *Log) writeUnsyncedRecord(file vfs.File, target *blockFile, record *Record, flush indexFlush) error {
	var added summary
	l.buffer, added = encodeRecord(l.buffer, target, record, flush)
	target.summaries = append(target.summaries, added)
	_, err := file.WriteAt(l.buffer, added.offset)
	return err
}

// writeTemporaryBlockFile writes the header after writeRecords, which may still change it. A failure
// leaves the log unchanged.
func (l *Log) writeTemporaryBlockFile(next *blockFile, writeRecords func(vfs.File) error) error {
	file, err := l.fs.Open(next.path, vfs.CreateOrTruncate)
	if err != nil {
		return err
	}
	if err = writeRecords(file); err == nil {
		err = vfs.WriteDurably(file, next.encodeHeader(), 0)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, l.fs.Remove(next.path))
	}
	return nil
}

// activateBlockFile seals active and renames the temporary file of next. The rename is the commit
// point: after an earlier crash, Open discards the footer as a torn tail.
func (l *Log) activateBlockFile(active, next *blockFile) error {
	if len(active.summaries) > 0 {
		if err := vfs.WriteDurably(l.activeFile, active.encodeFooter(), active.computeEndOffset()); err != nil {
			return err
		}
	}
	temporaryPath := next.path
	next.path = l.getBlockFilePath(nameNextBlockFile(active, next.summaries[0].height))
	if err := l.fs.Rename(temporaryPath, next.path); err != nil {
		return err
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return err
	}
	return l.openActiveFile(next.path)
}

func (l *Log) openActiveFile(path string) error {
	file, err := l.fs.Open(path, vfs.ReadWrite)
	if err != nil {
		return err
	}
	if l.activeFile != nil {
		err = l.activeFile.Close()
	}
	l.activeFile = file
	return err
}
