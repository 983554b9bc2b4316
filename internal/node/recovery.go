package node

import (
	"errors"
	"slices"

	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/recovery"
)

var (
	errRepairRequested = errors.New("the operator requested a repair")
	errRecordReadable  = errors.New("the signing record, its mark or a saved block body is readable again")
)

// PrepareRecovery reports whether a Synchronizer can remove cause, an error from a Node or
// Synchronizer that is now closed. If that takes a snapshot, it durably requests one.
func PrepareRecovery(home string, cause error) (isRecoverable bool, err error) {
	isAny := func(targets ...error) bool {
		return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(cause, target) })
	}
	switch need, isNeed := errors.AsType[*recovery.Need](cause); {
	case vfs.IsSpaceError(cause):
		return true, nil
	case isAny(errRepairRequested, datadir.ErrReportDamaged):
		return true, datadir.RequestRepair(home)
	case isNeed:
		return true, datadir.RequestSnapshot(home, need.Cause, cause.Error())
	case isAny(state.ErrCorrupt, state.ErrImportIncomplete):
		return true, datadir.RequestSnapshot(home, recovery.CauseStateDamaged, cause.Error())
	}
	return isAny(blocklog.ErrCorrupt, errRecordReadable), nil
}

// RequestRepair ends Run with an error that PrepareRecovery accepts.
func (n *Node) RequestRepair() { n.loop.stop(errRepairRequested) }

// stopIfCorrupt starts a repair when a read for a client or a peer finds damage
// that execution has not reached yet. The repair waits while a peer loads the intact parts.
func (n *Node) stopIfCorrupt(err error) {
	if errors.Is(err, state.ErrCorrupt) {
		n.maintenance.stateDamage.CompareAndSwap(nil, &err)
		n.stopForStateDamage()
	}
}

func (n *Node) stopForStateDamage() {
	if damage := n.maintenance.stateDamage.Load(); damage != nil && !n.snapshots.IsSnapshotSource() {
		n.loop.stop(*damage)
	}
}

// reportServingError leaves a damaged block to the repairer, which logs it.
func (n *Node) reportServingError(err error) {
	n.stopIfCorrupt(err)
	n.logger.Debug("refused a snapshot request", "error", err)
}
