package signer

import (
	"fmt"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
)

const stepFileFormat = "step-%d-%d-%d"

// stepFile is an empty file beside the record, whose name holds the record's
// signingStep. A restore cannot take a name back: copying over the directory leaves the later name,
// and mirroring it deletes the file whose identity the record holds. See journal/restored-disks.md.
type stepFile struct {
	fs        vfs.FS
	directory string
	step      signingStep
	identity  vfs.FileIdentity
}

// listStepFiles returns the step files of directory in ascending order of step.
func listStepFiles(fs vfs.FS, directory string) (files []stepFile, err error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file := stepFile{fs: fs, directory: directory}
		var types uint8
		_, err := fmt.Sscanf(name, stepFileFormat, &file.step.Height, &file.step.Round, &types)
		file.step = newSigningStep(file.step.Height, file.step.Round, types)
		if err != nil || name != filepath.Base(file.getPath()) {
			continue
		}
		if err := file.readIdentity(vfs.ReadOnly); err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	slices.SortFunc(files, func(a, b stepFile) int { return a.step.compare(b.step) })
	return files, nil
}

// keepLastStepFile durably removes all of files but the last, or creates one if there is none.
func keepLastStepFile(fs vfs.FS, directory string, files []stepFile) (last stepFile, err error) {
	last = stepFile{fs: fs, directory: directory}
	for index, file := range files {
		if index == len(files)-1 {
			last = file
		} else if err := fs.Remove(file.getPath()); err != nil {
			return last, err
		}
	}
	if err := last.readIdentity(vfs.OpenOrCreate); err != nil {
		return last, err
	}
	return last, fs.SyncDirectory(directory)
}

func (f *stepFile) getPath() string {
	return filepath.Join(f.directory, fmt.Sprintf(stepFileFormat, f.step.Height, f.step.Round, f.step.packTypes()))
}

func (f *stepFile) readIdentity(mode vfs.OpenMode) error {
	origin, err := readOrigin(f.fs, f.getPath(), mode)
	f.identity = origin.FileIdentity
	return err
}

// renameTo does not sync the directory.
func (f *stepFile) renameTo(step signingStep) error {
	if step == f.step {
		return nil
	}
	renamed := *f
	renamed.step = step
	if err := f.fs.Rename(f.getPath(), renamed.getPath()); err != nil {
		return err
	}
	f.step = step
	return nil
}
