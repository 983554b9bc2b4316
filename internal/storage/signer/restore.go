package signer

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// ErrRestored is wrapped by the result of Signer.Defect.
var ErrRestored = errors.New("signing record was copied or restored")

// loadedRecord is a record as Open found it.
type loadedRecord struct {
	storedRecord
	// writtenTo is the file to which the record was written. Releases 1 to 3 leave it zero.
	writtenTo vfs.FileIdentity
	readFrom  vfs.FileOrigin
}

// detectRestore returns why the record may lack votes of its key, or nil. highWater is nil if
// the file at markPath is missing. See journal/restored-disks.md.
func (r loadedRecord) detectRestore(highWater *mark, markPath string) error {
	isBound := r.writtenTo != vfs.FileIdentity{}
	// Only Open stores a genesis hash, and it creates the mark first.
	hadMark := isBound && r.genesis != protocol.Hash{}
	switch step := r.getHighestStep(); {
	case highWater != nil && step.CompareStep(highWater.step) < 0:
		return fmt.Errorf("%w: it ends at height %d, before the last vote in %s, at height %d", ErrRestored, step.Height, markPath, highWater.step.Height)
	case isBound && !r.writtenTo.Matches(r.readFrom.FileIdentity):
		return fmt.Errorf("%w: it was written to file %+v and is now in file %+v", ErrRestored, r.writtenTo, r.readFrom.FileIdentity)
	case !isBound && r.readFrom.IsBackdated:
		return fmt.Errorf("%w: its file was created after its last modification", ErrRestored)
	case hadMark && highWater == nil:
		return fmt.Errorf("%w: its high-water mark %s is missing", ErrRestored, markPath)
	}
	return nil
}
