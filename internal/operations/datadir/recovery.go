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
	"strings"
	"syscall"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
)

// SnapshotRequest is the content of snapshot.json. While that file exists, a
// node loads a snapshot instead of opening its state.
type SnapshotRequest struct {
	Reason string `json:"reason"`
	// Height is that of the state being downloaded, once it is selected.
	Height *uint64 `json:"height,omitempty"`
}

// Save durably writes the request.
func (r SnapshotRequest) Save(home string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, config.SnapshotRequestPath(home), data)
}

// LoadSnapshotRequest returns nil if there is no request.
func LoadSnapshotRequest(home string) (*SnapshotRequest, error) {
	data, err := readOptionalFile(config.SnapshotRequestPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if errors.Is(err, syscall.EIO) {
		return &SnapshotRequest{Reason: unreadableReason}, nil
	} else if err != nil {
		return nil, err
	}
	var request SnapshotRequest
	if err := json.Unmarshal(data, &request); err != nil {
		// The content only speeds up a resumption.
		request = SnapshotRequest{Reason: "an earlier snapshot is incomplete"}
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
func RequestSnapshot(home, reason string, obsoletePaths ...string) error {
	lock, err := lockHome(home)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !pathExists(config.SnapshotRequestPath(home)) {
		if err := (SnapshotRequest{Reason: reason}).Save(home); err != nil {
			return err
		}
	}
	return renameWithTimestamp(obsoletePaths...)
}

const (
	repairReason     = "the operator requested a repair"
	unreadableReason = "the snapshot request is unreadable"
)

// RequestRepair is RequestSnapshot that also ends the stop after a divergence.
func RequestRepair(home string) error {
	return RequestSnapshot(home, repairReason, config.DivergencePath(home))
}

// ErrBalancesMissing is the reason for a snapshot that the node gives up while no peer offers one, to look for the file again.
var ErrBalancesMissing = errors.New("the file that genesis_balances names is missing")

// ErrStateMissing is the reason for a snapshot if the node has blocks but no state.
var ErrStateMissing = errors.New("the state is missing")

// IsForMissingState reports whether the reason is ErrStateMissing.
func (r SnapshotRequest) IsForMissingState() bool {
	return strings.Contains(r.Reason, ErrStateMissing.Error())
}

// CanKeepState reports whether the request found no damage in the local state, and has not begun to replace it.
func (r SnapshotRequest) CanKeepState() bool {
	return (r.Reason == repairReason || strings.Contains(r.Reason, ErrBalancesMissing.Error())) && r.Height == nil
}

// CanKeepVerifiedState reports whether the request followed a failed read of the local state or of
// the request, and has not begun to replace it. The failure may have been transient.
func (r SnapshotRequest) CanKeepVerifiedState() bool {
	return (strings.Contains(r.Reason, state.ErrCorrupt.Error()) || strings.Contains(r.Reason, unreadableReason) || r.IsForMissingState()) && r.Height == nil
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
