package signer

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
)

const supersededMarksFileName = "superseded-marks"

// supersededMarks lists, beside the record, the volatile marks that an override or a later runtime directory has
// replaced. An entry holds a mark's exact step and the identity of its writer. Every later vote changes the step, and
// every later process the identity, so an entry in an image never matches a mark of a vote that followed the image.
type supersededMarks struct {
	fs      vfs.FS
	path    string
	entries []string
}

// loadSupersededMarks treats an unreadable file as empty, which can only cause a fence.
func loadSupersededMarks(fs vfs.FS, signerDirectory string) *supersededMarks {
	path := filepath.Join(signerDirectory, supersededMarksFileName)
	contents, _ := vfs.ReadFile(fs, path)
	return &supersededMarks{fs: fs, path: path, entries: slices.Collect(strings.Lines(string(contents)))}
}

func formatSupersededMark(m *volatileMark) string {
	return fmt.Sprintf("%d %d %d %d\n", m.origin.birthTimeNs, m.file.step.Height, m.file.step.Round, m.file.step.packTypes())
}

func (s *supersededMarks) containsMark(m *volatileMark) bool {
	return slices.Contains(s.entries, formatSupersededMark(m))
}

// addMarks omits the marks whose writer is unknown, because a later process could sign their step again.
func (s *supersededMarks) addMarks(marks ...*volatileMark) error {
	entries := slices.Clone(s.entries)
	for _, m := range marks {
		if m.origin.birthTimeNs != 0 && !s.containsMark(m) {
			entries = append(entries, formatSupersededMark(m))
		}
	}
	if len(entries) == len(s.entries) {
		return nil
	}
	if err := vfs.WriteFileAtomically(s.fs, s.path, []byte(strings.Join(entries, ""))); err != nil {
		return fmt.Errorf("store the superseded marks: %w", err)
	}
	s.entries = entries
	return nil
}
