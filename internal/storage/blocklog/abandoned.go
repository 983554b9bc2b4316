package blocklog

import (
	"errors"
	"io"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// AbandonedName is the subdirectory of an archive directory for the files with blocks of an abandoned chain.
const AbandonedName = "abandoned"

// AbandonAfter moves the file to AbandonedName if it has a block after lastHeight. A file with only its
// earlier blocks, if there are any, replaces it atomically. An unreadable file stays unless it starts after lastHeight.
func (f PrunedFile) AbandonAfter(lastHeight uint64) error {
	directory := filepath.Join(f.directory, AbandonedName)
	if f.FirstHeight > lastHeight {
		return f.MoveTo(directory)
	}
	if log, err := f.Open(); err == nil && log.Height() > lastHeight {
		if err := f.copyTo(directory); err != nil {
			return err
		}
		return f.replaceWithPrefix(&blockFile{summaries: log.view.Load().active.summaries[:lastHeight+1-f.FirstHeight]})
	}
	return nil
}

// IsAbandonedIn reports whether AbandonedName in archiveDirectory holds a file with the same bytes.
func (f PrunedFile) IsAbandonedIn(archiveDirectory string) (bool, error) {
	files, err := ListPrunedFiles(f.fs, filepath.Join(archiveDirectory, AbandonedName))
	return slices.ContainsFunc(files, func(abandoned PrunedFile) bool {
		return abandoned.name == f.name && AreFilesEqual(f.fs, f.GetPath(), abandoned.GetPath())
	}), err
}

// copyTo durably links or copies the file into directory. It replaces no different file.
func (f PrunedFile) copyTo(directory string) error {
	if err := f.fs.MkdirAll(directory); err != nil {
		return err
	}
	path, err := (&Log{fs: f.fs}).selectArchivePath(f.GetPath(), filepath.Join(directory, f.name.String()))
	if err == nil && !AreFilesEqual(f.fs, f.GetPath(), path) && f.fs.Link(f.GetPath(), path) != nil {
		_, err = readBlockFile(f.fs, f.GetPath(), func(source blockFileReader) (any, error) {
			size, err := source.Size()
			if err != nil {
				return nil, err
			}
			return nil, vfs.WriteStreamAtomically(f.fs, path, io.NewSectionReader(source, 0, size))
		})
	}
	return errors.Join(err, f.fs.SyncDirectory(directory))
}

// replaceWithPrefix keeps the offsets of the records of prefix, so a concurrent reader of them is unaffected.
func (f PrunedFile) replaceWithPrefix(prefix *blockFile) error {
	_, err := readBlockFile(f.fs, f.GetPath(), func(source blockFileReader) (any, error) {
		return nil, vfs.ReplaceFile(f.fs, f.GetPath(), func(destination vfs.File) error {
			endOffset := prefix.computeEndOffset()
			for offset := int64(0); offset < endOffset; offset += rewriteSyncSize {
				data, err := source.readRange(offset, min(endOffset-offset, rewriteSyncSize))
				if err == nil {
					err = vfs.WriteDurably(destination, data, offset)
				}
				if err != nil {
					return err
				}
			}
			_, err := destination.WriteAt(prefix.encodeFooter(), endOffset)
			return err
		})
	})
	return err
}

// chainSegment holds blocks of the log's chain through lastHeight. Any later block of log is unverified.
type chainSegment struct {
	log                     *Log
	firstHeight, lastHeight uint64
}

// findBlockHash reads the header of height or, if the segment lacks that, the header of its child.
func (s chainSegment) findBlockHash(height uint64) (hash protocol.Hash, isKnown bool) {
	if certified, err := s.log.ReadHeader(height); err == nil {
		return certified.Header.ComputeHash(), true
	}
	child, err := s.log.ReadHeader(height + 1)
	return child.Header.ParentHash, err == nil && height < s.lastHeight
}

// comparedFile is the state of one file in SeparateAbandonedBlocks.
type comparedFile struct {
	PrunedFile
	isAbandoned bool
	// lastHeight is an upper bound until the file has been opened.
	lastHeight uint64
	// The file's blocks through matchedHeight are ancestors of the log's last block.
	matchedHeight uint64
}

// compareWithSegment raises matchedHeight, and returns the lowest height at which the
// file contradicts segment, or 0. An unreadable header neither matches nor contradicts.
func (f *comparedFile) compareWithSegment(segment chainSegment) (conflictHeight uint64) {
	firstHeight := max(f.FirstHeight, f.matchedHeight+1, segment.firstHeight-1)
	if firstHeight > min(f.lastHeight, segment.lastHeight) {
		return 0
	}
	log, err := f.Open()
	if err != nil {
		return 0
	}
	f.lastHeight = log.Height()
	for height := min(f.lastHeight, segment.lastHeight); height >= firstHeight; height-- {
		expected, isKnown := segment.findBlockHash(height)
		if !isKnown {
			continue
		}
		if actual, err := log.ReadHeader(height); err == nil && actual.Header.ComputeHash() == expected {
			f.matchedHeight = height
			break
		} else if err == nil {
			conflictHeight = height
		}
	}
	return conflictHeight
}

// SeparateAbandonedBlocks compares the files of archiveDirectory with the log from fromHeight on, and with the
// files from that height on that parent hashes link to the log. It applies AbandonAfter to each file that
// contradicts them, and moves a file back from AbandonedName if all its blocks are ancestors of the log. Every other
// file stays. It returns the previous paths of the moved files. An error of checkCanceled ends the work.
func (l *Log) SeparateAbandonedBlocks(archiveDirectory string, fromHeight uint64, checkCanceled func() error) (movedPaths []string, err error) {
	l.prunedFileMutex.Lock()
	defer l.prunedFileMutex.Unlock()
	files, err := l.listComparedFiles(archiveDirectory)
	var matched []*comparedFile
	compareFiles := func(log *Log, lastHeight uint64) {
		segment := chainSegment{log, max(log.view.Load().getFirstStoredHeight(), fromHeight), lastHeight}
		for index := 0; index < len(files) && checkCanceled() == nil; index++ {
			file := &files[index]
			previousHeight := file.matchedHeight
			conflictHeight := file.compareWithSegment(segment)
			hasMatched := file.matchedHeight > previousHeight
			if (!file.isAbandoned && conflictHeight > 0) || (file.isAbandoned && hasMatched && file.matchedHeight == file.lastHeight) {
				path := file.GetPath()
				if moveErr := file.moveBetweenChains(archiveDirectory, conflictHeight); moveErr != nil {
					err = errors.Join(err, moveErr)
				} else {
					movedPaths = append(movedPaths, path)
				}
			}
			if hasMatched {
				matched = append(matched, file)
			}
		}
	}
	for compareFiles(l, l.Height()); len(matched) > 0 && checkCanceled() == nil; matched = matched[1:] {
		if log, err := matched[0].Open(); err == nil {
			compareFiles(log, matched[0].matchedHeight)
		}
	}
	return movedPaths, errors.Join(err, checkCanceled())
}

func (l *Log) listComparedFiles(archiveDirectory string) (files []comparedFile, err error) {
	served, servedErr := l.ListPrunedFiles(archiveDirectory)
	abandoned, abandonedErr := l.ListPrunedFiles(filepath.Join(archiveDirectory, AbandonedName))
	for index, file := range slices.Concat(served, abandoned) {
		files = append(files, comparedFile{PrunedFile: file, isAbandoned: index >= len(served), lastHeight: file.FirstHeight + maxBlockFileRecords - 1})
	}
	return files, errors.Join(servedErr, abandonedErr)
}

// moveBetweenChains moves an abandoned file back to archiveDirectory, and abandons any other from conflictHeight on.
func (f *comparedFile) moveBetweenChains(archiveDirectory string, conflictHeight uint64) error {
	if !f.isAbandoned {
		f.lastHeight = conflictHeight - 1
		return f.AbandonAfter(f.lastHeight)
	}
	moved, err := f.moveFile(archiveDirectory)
	if err == nil {
		f.PrunedFile, f.isAbandoned = moved, false
	}
	return err
}
