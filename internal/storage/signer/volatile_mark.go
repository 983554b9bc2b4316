package signer

import (
	"fmt"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// volatileMark is a copy of the mark that lasts until a reboot. It shows that a volume was rolled back
// together with its mark file. It only adds evidence, so none of its errors stops a vote.
type volatileMark struct {
	// directory is empty if there is no such mark.
	directory string
	file      markFile
}

// open names the file after the identity of the step file, which an image keeps and a new home does not.
func (m *volatileMark) open(key protocol.PublicKey, stepFile vfs.FileIdentity) {
	if m.directory != "" {
		m.file.path = filepath.Join(m.directory, fmt.Sprintf("signing-%d-%d-%d.mark", stepFile.Inode, stepFile.BirthTimeNs, stepFile.Generation))
		_ = m.file.open(key)
	}
}

func (m *volatileMark) write(value mark) { _ = m.file.write(value) }

// checkRecord returns ErrRestored if record is behind the mark. An override by a command, and any
// release before 5, can lower the record without lowering this mark.
func (m *volatileMark) checkRecord(record loadedRecord) error {
	if record.IsOverridden || record.binding.stepFile == (vfs.FileIdentity{}) {
		return nil
	}
	return record.checkReaches(m.file.step, m.file.path)
}
