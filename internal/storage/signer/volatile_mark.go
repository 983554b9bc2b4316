package signer

import (
	"fmt"
	"path/filepath"

	"nerova.example/ledger/protocol"
)

// volatileMark is a copy of the mark that lasts until a reboot. It shows that a volume was rolled back
// together with its mark file. It only adds evidence, so none of its errors stops a vote.
type volatileMark struct {
	// directory is empty if there is no such mark.
	directory string
	file      markFile
}

// open names the file after the key and the network, so that no file of an image selects it.
func (m *volatileMark) open(key protocol.PublicKey, genesis protocol.Hash) {
	if m.directory != "" {
		m.file.path = filepath.Join(m.directory, fmt.Sprintf("signing-%x-%x.mark", key[:], genesis[:]))
		_ = m.file.open(key)
	}
}

func (m *volatileMark) write(value mark) { _ = m.file.write(value) }

// checkRecord returns ErrRestored if record is behind the mark. An override by a command
// lowers the record without lowering this mark.
func (m *volatileMark) checkRecord(record loadedRecord) error {
	if record.IsOverridden {
		return nil
	}
	return record.checkReaches(m.file.step, m.file.path)
}
