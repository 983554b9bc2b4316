package signer

import (
	"cmp"
	"fmt"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	// defaultRuntimeDirectory is that of the systemd unit. An image from before an upgrade names none.
	defaultRuntimeDirectory = "/run/nerova"
	// runtimeDirectoryFileName is beside the record, and holds the path of the node's runtime directory.
	runtimeDirectoryFileName = "runtime-directory"
	originSuffix             = ".origin"
	originFormat             = "%d %d\n"
)

// volatileMark is a copy of the mark that lasts until a reboot. It shows that a volume was rolled back
// together with its mark file. It only adds evidence, so none of its errors stops a vote.
type volatileMark struct {
	// directory is empty in a command, which only reads the mark of the node.
	directory string
	file      markFile
	origin    markOrigin
}

// markOrigin describes the record that the writer of a volatileMark stored last.
type markOrigin struct {
	// birthTimeNs is that of the record's file, or 0 if it is unknown.
	birthTimeNs        uint64
	clearedFenceHeight uint64
}

// open names the file after the key and the network, so that no file of an image selects that of a node.
func (m *volatileMark) open(key protocol.PublicKey, genesis protocol.Hash, signerDirectory string) {
	name, pointerPath := fmt.Sprintf("signing-%x-%x.mark", key[:], genesis[:]), filepath.Join(signerDirectory, runtimeDirectoryFileName)
	storedDirectory, _ := vfs.ReadFile(m.file.fs, pointerPath)
	if m.directory != "" {
		m.file.path = filepath.Join(m.directory, name)
		if _ = m.file.open(key); string(storedDirectory) != m.directory {
			_ = vfs.WriteFileAtomically(m.file.fs, pointerPath, []byte(m.directory))
		}
	} else {
		m.file.path = filepath.Join(cmp.Or(string(storedDirectory), defaultRuntimeDirectory), name)
		_ = m.file.load(key)
	}
	contents, _ := vfs.ReadFile(m.file.fs, m.file.path+originSuffix)
	_, _ = fmt.Sscanf(string(contents), originFormat, &m.origin.birthTimeNs, &m.origin.clearedFenceHeight)
}

func (m *volatileMark) write(value mark) { _ = m.file.write(value) }

func (m *volatileMark) writeOrigin(origin markOrigin) {
	if m.directory != "" && origin != m.origin {
		m.origin = origin
		_ = vfs.WriteFileAtomically(m.file.fs, m.file.path+originSuffix, fmt.Appendf(nil, originFormat, origin.birthTimeNs, origin.clearedFenceHeight))
	}
}

// checkRecord returns ErrRestored if record is behind the mark. It first lowers a mark that precedes an override.
func (m *volatileMark) checkRecord(record loadedRecord) error {
	if m.precedesOverride(record) {
		m.write(mark{record.publicKey, record.getHighestStep()})
		return nil
	}
	return record.checkReaches(m.file.step, m.file.path)
}

// precedesOverride reports whether a command has overridden record since the node wrote the mark.
// Every process moves the record to a new file, so that of an image is not newer than the origin.
func (m *volatileMark) precedesOverride(record loadedRecord) bool {
	// A copy is in a new file, but its binding names the original. Releases before 4 store no binding.
	birthTimeNs := cmp.Or(record.binding.record.BirthTimeNs, record.readFrom.BirthTimeNs)
	if m.origin.birthTimeNs == 0 || birthTimeNs == 0 {
		return record.IsOverridden
	}
	// A vote of an earlier release clears IsOverridden, but keeps clearedFenceHeight.
	return birthTimeNs > m.origin.birthTimeNs &&
		(record.IsOverridden || (record.clearedFenceHeight != 0 && record.clearedFenceHeight != m.origin.clearedFenceHeight))
}
