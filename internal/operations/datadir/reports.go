package datadir

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// RepairEvidence removes the lines that do not verify from the evidence file, and keeps a copy of the
// damaged file, because no peer can replace it. The node must hold the lock of home.
func RepairEvidence(home string, genesis protocol.Hash) (isRepaired bool, err error) {
	path := config.EvidencePath(home)
	contents, err := readOptionalFile(path) // The node reports any other error when it loads the file.
	if errors.Is(err, syscall.EIO) {
		return true, renameDurably(path, path+formatTimestampSuffix()+blocklog.DamagedSuffix)
	}
	valid := nodeinfo.SelectValidEvidence(contents, genesis)
	if len(valid) == len(contents) {
		return false, nil
	}
	if err := vfs.WriteFileAtomically(vfs.OS, path+blocklog.DamagedSuffix, contents); err != nil {
		return false, err
	}
	return true, vfs.WriteFileAtomically(vfs.OS, path, valid)
}

// ErrReportDamaged means that the node may have diverged, so its state must be compared with its peers'.
var ErrReportDamaged = errors.New("the divergence report is damaged")

// CheckDivergenceReport returns ErrReportDamaged or nil.
func CheckDivergenceReport(home string) error {
	contents, err := readOptionalFile(config.DivergencePath(home))
	if err != nil && !errors.Is(err, syscall.EIO) {
		return nil // As for the evidence file.
	}
	if err := cmp.Or(err, json.Unmarshal(contents, new(nodeinfo.Divergence))); err != nil {
		return fmt.Errorf("%w: %w", ErrReportDamaged, err)
	}
	return nil
}
