// Package datadir operates on a node's data directory as a whole: it prepares
// a repair, overrides a fence, and verifies, backs up and restores the state and
// the block log.
package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/recovery"
)

// SaveSnapshotRequest durably writes the request.
func SaveSnapshotRequest(home string, request recovery.Request) error {
	data, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, config.SnapshotRequestPath(home), data)
}

// LoadSnapshotRequest returns nil if there is no request.
func LoadSnapshotRequest(home string) (*recovery.Request, error) {
	data, err := readOptionalFile(config.SnapshotRequestPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if errors.Is(err, syscall.EIO) {
		return &recovery.Request{Cause: recovery.CauseStateDamaged, Reason: "the snapshot request is unreadable"}, nil
	} else if err != nil {
		return nil, err
	}
	var request recovery.Request
	if err := json.Unmarshal(data, &request); err != nil {
		// The content only speeds up a resumption.
		request = recovery.Request{Cause: recovery.CauseStateDamaged, Reason: "an earlier snapshot is incomplete"}
	}
	return &request, nil
}

// RemoveSnapshotRequest durably deletes the request.
func RemoveSnapshotRequest(home string) error {
	if err := os.RemoveAll(config.SnapshotRequestPath(home)); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(config.DataDirectory(home))
}

// RequestSnapshot makes the next start load a snapshot. It then renames each of
// obsoletePaths that exists; nothing is deleted. The node must be stopped.
func RequestSnapshot(home string, cause recovery.Cause, reason string, obsoletePaths ...string) error {
	lock, err := lockHome(home)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !pathExists(config.SnapshotRequestPath(home)) {
		if err := SaveSnapshotRequest(home, recovery.Request{Cause: cause, Reason: reason}); err != nil {
			return err
		}
	}
	return renameWithTimestamp(obsoletePaths...)
}

// RequestRepair is RequestSnapshot that also ends the stop after a divergence.
func RequestRepair(home string) error {
	return RequestSnapshot(home, recovery.CauseRepair, "the operator requested a repair", config.DivergencePath(home))
}

// renameWithTimestamp durably appends the current time to the name of each file that exists.
func renameWithTimestamp(paths ...string) error {
	suffix := formatTimestampSuffix()
	for _, path := range paths {
		if err := renameDurably(path, path+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(newPath))
}

// readOptionalFile is os.ReadFile that returns fs.ErrNotExist if the open of an absent file fails with EIO.
func readOptionalFile(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) && !pathExists(path) {
		return nil, fs.ErrNotExist
	}
	return contents, err
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
