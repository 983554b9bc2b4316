package blocklog

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// Damage is a defect of the block file that starts at FirstHeight, or a missing file after it.
type Damage struct {
	// LastHeight precedes the next block file.
	FirstHeight, LastHeight uint64
	Cause                   error
}

// damageSet maps the first height of each damaged block file to the first error that revealed it.
type damageSet struct{ causes sync.Map }

func (d *damageSet) recordError(err error) {
	if corruption, isCorrupt := errors.AsType[*corruptionError](err); isCorrupt {
		if name, isBlockFile := parseBlockFileName(filepath.Base(corruption.path)); isBlockFile {
			d.causes.LoadOrStore(name.firstHeight, corruption)
		}
	}
}

// ListDamage returns the unrepaired damage that any read has found, newest first.
func (l *Log) ListDamage() (found []Damage) {
	v := l.view.Load()
	for key, cause := range l.damage.causes.Range {
		height := key.(uint64)
		if index := v.findBlockFileIndex(height); index < 0 || v.names[index].firstHeight != height {
			l.damage.causes.Delete(key) // The block file was pruned.
		} else {
			found = append(found, Damage{height, v.getLastHeight(index), cause.(error)})
		}
	}
	slices.SortFunc(found, func(a, b Damage) int { return cmp.Compare(b.FirstHeight, a.FirstHeight) })
	return found
}

// VerifyChecksums reads every stored record, index run and transition, and returns all damage.
func (l *Log) VerifyChecksums() error {
	v := l.view.Load()
	_, err := l.ReadTransitions(0, len(v.transitionHeights))
	for _, name := range v.names {
		_, blockFileErr := l.VerifyBlockFile(name.firstHeight, func(int64) error { return nil })
		err = errors.Join(err, blockFileErr)
	}
	return err
}

// VerifyBlockFile checks every byte of the block file that holds height, if there is one, and returns
// the transitions among its records. It calls throttle with the size of each record before reading it.
func (l *Log) VerifyBlockFile(height uint64, throttle func(size int64) error) ([]protocol.Checkpoint, error) {
	return readConsistently(l, func() (transitions []protocol.Checkpoint, err error) {
		v := l.view.Load()
		index := v.findBlockFileIndex(height)
		if index < 0 {
			return nil, nil
		}
		stored, err := l.readMetadata(v, index)
		if err != nil {
			return nil, err
		}
		for _, record := range stored.summaries {
			if err := throttle(record.computeEndOffset() - record.offset); err != nil {
				return transitions, err
			}
			// Opening the file for each record lets pruning free its space during a slow verification.
			transition, err := readBlockFile(l.fs, stored.path, func(file blockFileReader) ([]protocol.Checkpoint, error) {
				if stored != v.active {
					// The verification then reads the medium, and displaces no cached page.
					if record.offset == blockFileHeaderSize {
						file.Advise(0, 0, vfs.AdviseDontNeed)
					}
					defer file.Advise(0, record.computeEndOffset(), vfs.AdviseDontNeed)
				}
				return file.verifyRecord(&record, stored.marker)
			})
			if transitions = append(transitions, transition...); err != nil {
				return transitions, err
			}
		}
		return transitions, nil
	})
}

// readMetadata is loadBlockFile without the cache. It also checks that no file is missing after the block file.
func (l *Log) readMetadata(v *view, index int) (*blockFile, error) {
	return readBlockFile(l.fs, l.getBlockFilePath(v.names[index]), func(file blockFileReader) (*blockFile, error) {
		if index == len(v.names)-1 {
			_, err := file.readHeader()
			return v.active, err
		}
		sealed, err := file.readSealedBlockFile(v.names[index].firstHeight)
		if err != nil {
			return nil, err
		}
		return sealed, v.checkAdjacent(sealed, index+1)
	})
}

// verifyRecord includes the prefix, which other reads of a sealed block file do not use. It returns
// the record's checkpoint if that is a transition.
func (f blockFileReader) verifyRecord(record *summary, marker uint64) ([]protocol.Checkpoint, error) {
	prefix, err := f.readRange(record.offset, int64(recordPrefixSize))
	if err != nil {
		return nil, err
	}
	if stored, isValid := decodeRecordPrefix(prefix, marker, record.offset); !isValid || stored != *record {
		return nil, newCorruptionError(f.path, "invalid prefix of block %d", record.height)
	}
	if _, err := f.readSections(record, sectionHeader, sectionRunPages); err != nil || record.sections[sectionValidators].size == 0 {
		return nil, err
	}
	decoded, err := f.readRecord(record)
	if err != nil {
		return nil, err
	}
	return []protocol.Checkpoint{decoded.getCheckpoint()}, nil
}
