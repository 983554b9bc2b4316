package signer

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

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

// runtimeRoots are the directories that are searched for marks. systemd creates every RuntimeDirectory below /run.
var runtimeRoots = []string{"/run", "/dev/shm"}

// volatileMark is a copy of the mark that lasts until a reboot. It shows that a volume was rolled back
// together with its mark file. It only adds evidence, so none of its errors stops a vote.
type volatileMark struct {
	// directory is empty in a command, which writes the mark of the node only in applyOverride.
	directory string
	file      markFile
	origin    markOrigin
	// others holds the marks below runtimeRoots, except that of a node's own directory.
	others []*volatileMark
	// superseded holds the marks that do not apply to this disk.
	superseded *supersededMarks
}

// markOrigin describes the record that the writer of a volatileMark stored last.
type markOrigin struct {
	// birthTimeNs is that of the record's file, or 0 if it is unknown. A stale record does not replace it. It identifies
	// the writer and orders nothing, because it is wall-clock time, which can step back.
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
	m.superseded = loadSupersededMarks(m.file.fs, signerDirectory)
	for _, root := range runtimeRoots {
		for _, path := range findFiles(m.file.fs, root, name, maxRuntimeDirectoryDepth) {
			other := &volatileMark{file: markFile{fs: m.file.fs, path: path}, superseded: m.superseded}
			_ = other.file.load(key)
			if other.loadOrigin(); path != m.file.path {
				m.others = append(m.others, other)
			}
		}
	}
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

// supersedeOthers lets the mark of a node replace those of its earlier runtime directories, which it never lowers.
// It must follow the write of a record that is not stale, and that has therefore passed detectRollback or got a fence.
func (m *volatileMark) supersedeOthers() {
	if m.directory != "" && len(m.others) > 0 {
		_ = m.superseded.addMarks(m.others...) // After an error, commands still apply those marks.
		m.others = nil
	}
}

// checkRecord returns ErrRestored if record is behind the mark. It first lowers a mark that precedes an override, unless record is stale.
func (m *volatileMark) checkRecord(record loadedRecord) error {
	if m.precedesOverride(record) {
		// The next write of the record erases the traces of release 4, and a command cannot lower the mark here.
		_ = m.superseded.addMarks(m)
		if !record.IsStale {
			m.write(mark{record.publicKey, record.getHighestStep()})
		}
		return nil
	}
	return record.checkReaches(m.file.step, m.file.path)
}

// detectRollback is checkRecord for every mark, because the lost votes may have used another runtime
// directory than this node or the image names. It returns the highest step that is ahead of record.
func (m *volatileMark) detectRollback(record loadedRecord) (highest signingStep, rollbackErr error) {
	for _, checked := range m.listMarks() {
		if err := checked.checkRecord(record); err != nil && highest.compare(checked.file.step) < 0 {
			highest, rollbackErr = checked.file.step, err
		}
	}
	return highest, rollbackErr
}

func (m *volatileMark) listMarks() []*volatileMark { return append([]*volatileMark{m}, m.others...) }

// getHighestHeight returns the highest height in any mark.
func (m *volatileMark) getHighestHeight() (height uint64) {
	for _, listed := range m.listMarks() {
		height = max(height, listed.file.step.Height)
	}
	return height
}

// applyOverride keeps the marks from fencing record, which was just overridden. It supersedes them on this disk
// alone, so they still protect other disks until the node starts. It lowers those that cannot be identified, as
// on a file system without birth times. If discardsVotes, the signed heights are abandoned, so it lowers all.
func (m *volatileMark) applyOverride(record storedRecord, discardsVotes bool) (err error) {
	marks := slices.DeleteFunc(m.listMarks(), func(candidate *volatileMark) bool {
		return record.checkReaches(candidate.file.step, candidate.file.path) == nil
	})
	if err := m.superseded.addMarks(marks...); err != nil {
		return err
	}
	for _, ahead := range marks {
		isSuperseded := m.superseded.containsMark(ahead)
		if isSuperseded && !discardsVotes {
			continue
		}
		if lowerErr := ahead.lowerTo(record); lowerErr != nil && !isSuperseded {
			err = errors.Join(err, fmt.Errorf("the mark %s is at height %d and would fence the validator again; delete it before the node starts: %w",
				ahead.file.path, ahead.file.step.Height, lowerErr))
		}
	}
	return err
}

func (m *volatileMark) lowerTo(record storedRecord) error {
	file, err := m.file.fs.Open(m.file.path, vfs.ReadWrite)
	if err != nil {
		return err
	}
	writable := markFile{file: file}
	return errors.Join(writable.write(mark{record.publicKey, record.getHighestStep()}), writable.close())
}

// precedesOverride reports whether the disk of record has been overridden since the node last wrote the mark.
func (m *volatileMark) precedesOverride(record loadedRecord) bool {
	if m.superseded.containsMark(m) {
		return true
	}
	// Release 4 supersedes no mark. It leaves the step file unchanged, so a name that equals the mark shows that this
	// disk signed the mark's last vote. Its votes clear IsOverridden, but keep the fence that its override cleared.
	isFromRelease4 := record.binding.record != vfs.FileIdentity{} && record.binding.stepFile == vfs.FileIdentity{}
	return isFromRelease4 && record.stepFileStep == m.file.step && record.clearedFenceHeight > m.origin.clearedFenceHeight
}
