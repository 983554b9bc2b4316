package devnet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/testnet/checker"
)

const (
	monitorInterval     = 500 * time.Millisecond
	convergenceInterval = 100 * time.Millisecond
	statusTimeout       = 3 * time.Second
)

// Values of ValidatorStatus.Status besides the modes of a node.
const (
	StatusStopped = "stopped"
	StatusPaused  = "paused"
	StatusCrashed = "crashed"
	// StatusUnreachable is a running process that does not answer, or a validator
	// whose machine wrote no summary.
	StatusUnreachable = "unreachable"
)

// finalStatuses do not change without an operator.
var finalStatuses = []string{
	StatusStopped, StatusPaused, StatusCrashed,
	string(nodeinfo.ModeUnsupportedVersion), string(nodeinfo.ModeDiverged), string(nodeinfo.ModeDuplicateKey),
}

// nodeStatus is the last answer of the current process, or zero before the first.
type nodeStatus struct {
	release   int
	mode      nodeinfo.Mode
	reason    string
	height    uint64
	version   uint32
	isCurrent bool
	// isFresh is false if a later poll has failed.
	isFresh bool
}

// ValidatorStatus is the runner's view of one validator.
type ValidatorStatus struct {
	Index           int    `json:"index"`
	Release         int    `json:"release"`
	Height          uint64 `json:"height"`
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	Status          string `json:"status"`
	Reason          string `json:"reason,omitempty"`
	// IsCurrent is false while the node is behind or cut off from a quorum.
	IsCurrent bool `json:"is_current"`
	ProcessID int  `json:"-"`
}

func (s ValidatorStatus) isVoting() bool {
	return s.Status == string(nodeinfo.ModeVoting) && s.IsCurrent
}

func (v *validator) monitorProcess(ctx context.Context) {
	periodic.RunTask(ctx, monitorInterval, func() {
		v.sampleUsage()
		v.pollStatus(ctx)
		// Only a fleet run can be resumed.
		if v.network.options.Fleet != nil && v.isRecordOutdated() {
			if err := v.saveRecord(); err != nil {
				v.network.logf("validator %d: %v", v.index, err)
			}
		}
	})
}

func (v *validator) sampleUsage() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.process == nil {
		return
	}
	if usage, err := v.process.ReadUsage(); err == nil {
		v.usage.addSample(time.Now(), usage.CPUSeconds, usage.PeakMemoryBytes)
		v.usage.kernelSeconds.addSample(time.Now(), usage.KernelSeconds)
	}
}

func (v *validator) pollStatus(ctx context.Context) {
	polled, state := v.getProcess()
	if state != checker.ProcessRunning {
		return
	}
	requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	answer, err := v.network.statusClient.GetStatus(requestContext, v.endpoint)
	v.updateState(func() {
		switch {
		case v.process != polled || ctx.Err() != nil:
		case err != nil:
			v.status.isFresh, v.status.reason = false, err.Error()
		default:
			if answer.GetIsCurrent() && answer.GetHeight() > v.status.height {
				v.lastCommitTime = time.Now()
			}
			v.status = nodeStatus{
				mode: nodeinfo.Mode(answer.GetMode()), reason: answer.GetReason(), height: answer.GetHeight(), release: int(answer.GetRelease()),
				version: answer.GetProtocolVersion(), isCurrent: answer.GetIsCurrent(), isFresh: true,
			}
			v.restarts.recordStatus(v.status)
			v.recordRoundTrips(answer.GetPeers())
			// Once it votes again, a later restart does not justify a fence.
			v.record.HasLostDisk = v.record.HasLostDisk && v.status.mode != nodeinfo.ModeVoting
		}
	})
}

func (v *validator) getStatus() ValidatorStatus {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	status := ValidatorStatus{
		Index: v.index, Release: v.record.Release, Height: v.status.height, ProtocolVersion: v.status.version, Reason: v.status.reason,
	}
	if v.process != nil {
		status.ProcessID = v.process.ID()
	}
	switch {
	case v.state == checker.ProcessCrashed:
		status.Status = StatusCrashed
	case v.process == nil:
		status.Status = StatusStopped
	case v.state == checker.ProcessPaused:
		status.Status = StatusPaused
	case !v.status.isFresh:
		status.Status = StatusUnreachable
	default:
		status.Status, status.IsCurrent = string(v.status.mode), v.status.isCurrent
	}
	return status
}

// PollStatuses asks this machine's validators for their status.
func (n *Network) PollStatuses(ctx context.Context) []ValidatorStatus {
	statuses := make([]ValidatorStatus, len(n.validators))
	_ = n.forEachValidator(func(position int, v *validator) error {
		statuses[position] = v.pollNodes(ctx).getStatus()
		return nil
	})
	return statuses
}

// waitForStatuses polls until every validator satisfies isReady or has a final
// status. At deadline it returns an error that describes the first other one.
func (n *Network) waitForStatuses(ctx context.Context, deadline time.Time, isReady func(ValidatorStatus) bool) ([]ValidatorStatus, error) {
	for {
		statuses := n.PollStatuses(ctx)
		position := slices.IndexFunc(statuses, func(s ValidatorStatus) bool { return !slices.Contains(finalStatuses, s.Status) && !isReady(s) })
		if position < 0 {
			return statuses, nil
		}
		if time.Now().After(deadline) {
			return statuses, n.newStatusError(statuses[position])
		}
		// A status lists every peer, so frequent polls would slow the start of a large network.
		interval := max(convergenceInterval, time.Duration(len(n.locations))*time.Millisecond)
		if err := sleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return statuses, err
		}
	}
}

func (n *Network) newStatusError(status ValidatorStatus) error {
	logPath := filepath.Join(GetHomeDirectory(n.Directory, status.Index), LogFileName)
	return fmt.Errorf("validator %d has status %s at height %d (reason %q); %s ends with %q",
		status.Index, status.Status, status.Height, status.Reason, logPath, readFileTail(logPath))
}

// WaitUntilVoting waits until every validator of this machine that was not stopped
// on purpose votes and has committed a block.
func (n *Network) WaitUntilVoting(ctx context.Context, deadline time.Time) error {
	hasCrash := false
	statuses, err := n.waitForStatuses(ctx, deadline, func(s ValidatorStatus) bool {
		// The others may never reach a quorum after a crash, so stop waiting.
		hasCrash = hasCrash || slices.ContainsFunc(n.validators, func(v *validator) bool { return v.getStatus().Status == StatusCrashed })
		return hasCrash || s.isVoting() && s.Height > 0
	})
	hasFailed := func(s ValidatorStatus) bool {
		return s.Status != StatusStopped && slices.Contains(finalStatuses, s.Status)
	}
	if position := slices.IndexFunc(statuses, hasFailed); position >= 0 {
		return errors.Join(n.newStatusError(statuses[position]), err)
	}
	return err
}

// WaitForConvergence waits until every running validator answers, and then until
// each that is connected to a quorum votes and has passed the highest of their
// heights. It returns the statuses also with an error.
func (n *Network) WaitForConvergence(ctx context.Context, deadline time.Time) ([]ValidatorStatus, error) {
	statuses, err := n.waitForStatuses(ctx, deadline, func(s ValidatorStatus) bool { return s.Status != StatusUnreachable })
	if err != nil {
		return statuses, err
	}
	var targetHeight uint64
	for _, status := range statuses {
		targetHeight = max(targetHeight, status.Height)
	}
	quorum := n.findConnectedQuorum(statuses)
	return n.waitForStatuses(ctx, deadline, func(s ValidatorStatus) bool {
		return s.isVoting() && s.Height > targetHeight || !slices.Contains(quorum, s.Index)
	})
}

// findConnectedQuorum returns the validators that reach each other and hold a quorum,
// or nil. A validator that statuses omits is on another machine, and counts as running.
func (n *Network) findConnectedQuorum(statuses []ValidatorStatus) []int {
	var running []int
	for index := range n.Genesis.Validators {
		if !slices.ContainsFunc(statuses, func(s ValidatorStatus) bool { return s.Index == index && slices.Contains(finalStatuses, s.Status) }) {
			running = append(running, index)
		}
	}
	validatorSet := n.Genesis.Checkpoint().NextValidators
	for _, component := range n.partitions.ListComponents(running) {
		var power uint64
		for _, index := range component {
			power += validatorSet.At(index).Power
		}
		if validatorSet.IsQuorum(power) {
			return component
		}
	}
	return nil
}
