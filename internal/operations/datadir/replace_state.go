package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
)

// StageState lets build write a state beside the present one, as a restore stages a backup. The
// caller holds the lock of home, and then calls ActivateStagedState or DiscardStagedState.
func StageState(home string, build func(directory string) error) error {
	if path := config.DivergencePath(home); pathExists(path) {
		return fmt.Errorf("%s exists, and only `nerova repair` ends a divergence", path)
	}
	store := config.StateDirectory(home)
	if err := vfs.OS.MkdirAll(store); err != nil {
		return err
	}
	size, err := measureStore(store)
	if err := errors.Join(err, checkSpace(store, size, 0), vfs.OS.MkdirAll(getStagingHome(home))); err != nil {
		return err
	}
	if err := vfs.WriteFileAtomically(vfs.OS, getRebuildMarkerPath(home), nil); err != nil {
		return err
	}
	return build(filepath.Join(store, stagedName))
}

// ActivateStagedState replaces the state and deletes the previous one. After a crash,
// FinishInterruptedRestore completes the replacement.
func ActivateStagedState(home string) error {
	if err := commitRestore(home); err != nil {
		return err
	}
	return finishRestore(home)
}

// getRebuildMarkerPath returns the file that distinguishes the result of StageState from a staged backup.
func getRebuildMarkerPath(home string) string { return filepath.Join(getStagingHome(home), "rebuild") }

// removeStateReplacedByRebuild does nothing after a restore, whose previous files the operator deletes.
func removeStateReplacedByRebuild(home, suffix string) error {
	if suffix == "" || !pathExists(getRebuildMarkerPath(home)) {
		return nil
	}
	store := config.StateDirectory(home)
	return errors.Join(os.RemoveAll(store+suffix), os.RemoveAll(filepath.Join(store, replacedName+suffix)))
}

// DiscardStagedState deletes what StageState has written, if anything.
func DiscardStagedState(home string) error { return removeStaging(home) }
