package signer

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// ErrRestored is wrapped by the result of Signer.Defect.
var ErrRestored = errors.New("signing record was copied or restored")

// fileBinding identifies the files that were in use when a record was written.
type fileBinding struct {
	// record is zero if release 1, 2 or 3 wrote the record.
	record vfs.FileIdentity
	// stepFile is zero if a release before 5 wrote the record.
	stepFile vfs.FileIdentity
	// hasPreallocation means that the record's file had the blocks of vfs.Preallocate.
	hasPreallocation bool
}

// loadedRecord is a record as Open found it.
type loadedRecord struct {
	storedRecord
	binding  fileBinding
	readFrom vfs.FileOrigin
	// stepFileStep is the name of the last step file beside the record.
	stepFileStep signingStep
}

func readOrigin(fs vfs.FS, path string, mode vfs.OpenMode) (vfs.FileOrigin, error) {
	file, err := fs.Open(path, mode)
	if err != nil {
		return vfs.FileOrigin{}, err
	}
	origin, err := file.GetOrigin()
	return origin, errors.Join(err, file.Close())
}

// checkReaches returns ErrRestored if the record ends before step, which the file at path shows as signed.
func (r Record) checkReaches(step signingStep, path string) error {
	if last := r.getHighestStep(); !last.reaches(step) {
		return fmt.Errorf("%w: it ends at height %d, before the last vote in %s, at height %d", ErrRestored, last.Height, path, step.Height)
	}
	return nil
}

// isCopyOfUnusedRecord reports whether the record is from before a first start, and is not in the
// file that CreateRecord wrote. Open replaces that file, so the original may have signed since.
func (r loadedRecord) isCopyOfUnusedRecord() bool {
	return r.genesis == protocol.Hash{} && !r.binding.record.Matches(r.readFrom.FileIdentity)
}

// detectRestore returns why the files of the record's directory show that it may lack votes of
// its key, or nil. See journal/restored-disks.md.
func (r loadedRecord) detectRestore(stepFiles []stepFile) error {
	// Only Open stores a genesis hash, so a home can be copied before its first start.
	wasOpened := r.genesis != protocol.Hash{}
	isBound := wasOpened && r.binding.record != vfs.FileIdentity{}
	isBoundStepFile := func(file stepFile) bool { return file.identity.Matches(r.binding.stepFile) }
	switch {
	case wasOpened && !isBound && r.readFrom.IsBackdated:
		// A record of releases 1 to 3 has no identity. These wall-clock times can only add a fence, and never exempt from one.
		return fmt.Errorf("%w: its file was created after its last modification", ErrRestored)
	case isBound && !r.binding.record.Matches(r.readFrom.FileIdentity):
		return fmt.Errorf("%w: it was written to file %+v and is now in file %+v", ErrRestored, r.binding.record, r.readFrom.FileIdentity)
	case isBound && r.binding.hasPreallocation && !r.readFrom.HasPreallocation:
		return fmt.Errorf("%w: another program has overwritten its file", ErrRestored)
	case isBound && r.binding.stepFile == vfs.FileIdentity{}:
		// Release 4 created this file after the last rename, and its override may have lowered the record.
		return nil
	case isBound && !slices.ContainsFunc(stepFiles, isBoundStepFile):
		return fmt.Errorf("%w: its step file was deleted or replaced", ErrRestored)
	case len(stepFiles) == 0:
		return nil
	}
	last := stepFiles[len(stepFiles)-1]
	return r.checkReaches(last.step, last.getPath())
}
