package node

import (
	"errors"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
)

var (
	errSnapshotNeeded  = errors.New("a snapshot is needed")
	errRepairRequested = errors.New("the operator requested a repair")
)

// PrepareRecovery reports whether a Synchronizer can remove cause, an error from
// a Node or Synchronizer that is now closed. If so, it durably requests one.
func PrepareRecovery(home string, cause error) (isRecoverable bool, err error) {
	switch {
	case errors.Is(cause, errRepairRequested):
		return true, datadir.RequestRepair(home)
	case errors.Is(cause, blocklog.ErrCorrupt):
		return true, datadir.RequestSnapshot(home, cause.Error(), config.BlocksDirectory(home))
	case slices.ContainsFunc([]error{errSnapshotNeeded, state.ErrCorrupt, state.ErrImportIncomplete},
		func(target error) bool { return errors.Is(cause, target) }):
		return true, datadir.RequestSnapshot(home, cause.Error())
	}
	return false, nil
}

// RequestRepair ends Run with an error that PrepareRecovery accepts.
func (n *Node) RequestRepair() { n.loop.stop(errRepairRequested) }

// stopIfCorrupt starts a repair when a read for a client or a peer finds damage
// that execution has not reached yet.
func (n *Node) stopIfCorrupt(err error) {
	if errors.Is(err, state.ErrCorrupt) {
		n.loop.stop(err)
	}
}

// reportServingError does not stop for a damaged old block, which does not affect voting.
func (n *Node) reportServingError(err error) {
	n.stopIfCorrupt(err)
	if errors.Is(err, blocklog.ErrCorrupt) {
		n.logger.Error("cannot read the block log for a peer", "error", err)
	} else {
		n.logger.Debug("refused a snapshot request", "error", err)
	}
}
