package signer

import (
	"cmp"
	"errors"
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
	// maxRuntimeDirectoryDepth reaches /run/user/1000/nerova/alpha, the directory of a templated user unit.
	maxRuntimeDirectoryDepth = 4
)

// runtimeRoots are the directories in which a command searches for marks. systemd creates every RuntimeDirectory below /run.
var runtimeRoots = []string{"/run", "/dev/shm"}

// volatileMark is a copy of the mark that lasts until a reboot. It shows that a volume was rolled back
// together with its mark file. It only adds evidence, so none of its errors stops a vote.
type volatileMark struct {
	// directory is empty in a command, which writes the mark of the node only in lowerForOverride.
	directory string
	// searchRoots is empty in a node.
	searchRoots []string
	file        markFile
	origin      markOrigin
}

// markOrigin describes the record that the writer of a volatileMark stored last.
type markOrigin struct {
	// birthTimeNs is that of the record's file, or 0 if it is unknown. A stale record does not replace it.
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
	m.loadOrigin()
}

func (m *volatileMark) loadOrigin() {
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

// checkRecord returns ErrRestored if record is behind the mark. It first lowers a mark that precedes an override, unless record is stale.
func (m *volatileMark) checkRecord(record loadedRecord) error {
	if m.precedesOverride(record) {
		if !record.IsStale {
			m.write(mark{record.publicKey, record.getHighestStep()})
		}
		return nil
	}
	return record.checkReaches(m.file.step, m.file.path)
}

// detectRollback is checkRecord for this mark and for those below searchRoots, because an image may
// name no runtime directory, or an earlier one. The highest mark that is ahead of record replaces m.
func (m *volatileMark) detectRollback(record loadedRecord) error {
	rollbackErr, highest := m.checkRecord(record), m
	for _, root := range m.searchRoots {
		for _, path := range findFiles(m.file.fs, root, filepath.Base(m.file.path), maxRuntimeDirectoryDepth) {
			other := volatileMark{file: markFile{fs: m.file.fs, path: path}}
			_ = other.file.load(record.publicKey)
			if other.loadOrigin(); m.file.step.Height > 0 && other.origin.birthTimeNs != 0 && other.origin.birthTimeNs < m.origin.birthTimeNs {
				continue // The node has voted with m since, and lowers no other mark.
			}
			if err := other.checkRecord(record); err != nil && (rollbackErr == nil || highest.file.step.CompareStep(other.file.step) < 0) {
				rollbackErr, highest = err, &other
			}
		}
	}
	if rollbackErr != nil {
		m.file.path, m.file.step, m.origin = highest.file.path, highest.file.step, highest.origin
	}
	return rollbackErr
}

// lowerForOverride lowers the mark to record, which was just overridden, if the node could not tell that the
// override followed the mark, as on a file system without birth times. Otherwise the mark still protects other
// disks until the node starts. If discardsVotes, the signed heights are abandoned, so it always tries.
func (m *volatileMark) lowerForOverride(record loadedRecord, discardsVotes bool) error {
	if record.checkReaches(m.file.step, m.file.path) == nil || (!discardsVotes && m.precedesOverride(record)) {
		return nil
	}
	file, err := m.file.fs.Open(m.file.path, vfs.ReadWrite)
	if err == nil {
		writable := markFile{file: file}
		err = errors.Join(writable.write(mark{record.publicKey, record.getHighestStep()}), writable.close())
	}
	if err != nil && !m.precedesOverride(record) {
		return fmt.Errorf("the mark %s is at height %d and would fence the validator again; delete it before the node starts: %w", m.file.path, m.file.step.Height, err)
	}
	return nil
}

// precedesOverride reports whether a command has overridden record since the node wrote the mark.
// Every process moves the record to a new file, so that of an image is not newer than the origin.
func (m *volatileMark) precedesOverride(record loadedRecord) bool {
	// A copy is in a new file, but its binding names the original. Releases before 4 store no binding.
	birthTimeNs := record.binding.record.BirthTimeNs
	if m.origin.birthTimeNs == 0 || birthTimeNs == 0 {
		return false
	}
	// A vote of an earlier release clears IsOverridden, but keeps clearedFenceHeight.
	return birthTimeNs > m.origin.birthTimeNs &&
		(record.IsOverridden || (record.clearedFenceHeight != 0 && record.clearedFenceHeight != m.origin.clearedFenceHeight))
}
