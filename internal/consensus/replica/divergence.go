package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
)

func (r *Replica) sendDispute(dispute wire.Dispute) {
	if !r.canSign() {
		return
	}
	r.sendMessage(dispute, r.current.OtherKeys()...)
	r.tracker.HandleDispute(r.table.Self(), dispute)
	r.perform(r.pacemaker.HandleOwnDispute(dispute.Hash, r.getBlockProgress()))
}

func (r *Replica) stopDiverged(block execution.Candidate) {
	r.logger.Error("cannot reproduce a committed block", "height", r.current.Height(), "block", block.Hash, "error", block.Err)
	r.haltDivergedAt(r.current.Height())
	r.perform(r.tracker.UpdateReport(block))
}

// haltDivergedAt omits the block's error, which can name transactions and accounts, because every token can read the reason.
func (r *Replica) haltDivergedAt(height uint64) {
	r.halt(nodeinfo.ModeDiverged, fmt.Sprintf("the local result differed from the committed block at height %d; see %s", height, config.DivergencePath(r.config.Home)))
}

func (r *Replica) saveReport(data []byte) {
	r.perform(r.reportFile.startWrite(func() error {
		if err := vfs.WriteFileAtomically(r.config.FS, config.DivergencePath(r.config.Home), data); err != nil {
			return fmt.Errorf("save the divergence report: %w", err)
		}
		return nil
	}))
}

func (r *Replica) saveEvidence(data []byte) {
	r.perform(r.evidenceFile.startWrite(func() error {
		if err := vfs.WriteFileAtomically(r.config.FS, config.EvidencePath(r.config.Home), data); err != nil {
			r.logger.Error("cannot save evidence", "error", err)
		}
		return nil
	}))
}

// loadDivergence restores the evidence, and keeps a diverged node stopped across restarts.
func (r *Replica) loadDivergence() error {
	report, err := readOptionalJSON[nodeinfo.Divergence](r.config.FS, config.DivergencePath(r.config.Home))
	if err != nil {
		return err
	}
	if report != nil {
		r.haltDivergedAt(report.Height)
	}
	evidence, err := vfs.ReadFile(r.config.FS, config.EvidencePath(r.config.Home))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.tracker.Restore(report, evidence)
	return nil
}

// readOptionalJSON returns nil if path does not exist.
func readOptionalJSON[T any](disk vfs.FS, path string) (*T, error) {
	data, err := vfs.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	value := new(T)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}
