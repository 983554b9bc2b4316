// Package recovery chooses between replaying blocks, loading a snapshot, rebuilding the state from
// genesis and resuming on the local state. It performs no I/O and reads no clock.
//
// A running node samples its lag in a Monitor, whose Plan may return a Need. The node then stops,
// and stores a Request. While that exists, Plan decides after each query of the peers what to do without a snapshot.
package recovery

import "fmt"

// Cause says why a snapshot is requested. Its values are stored.
type Cause string

// The causes. Releases before 6 store none, which counts as CauseStateDamaged, like any unknown value.
const (
	// CauseRepair is the operator's request.
	CauseRepair Cause = "repair"
	// CauseBlocksPruned means that the peers no longer hold the next block.
	CauseBlocksPruned Cause = "blocks_pruned"
	// CauseLongReplay means that a snapshot is faster.
	CauseLongReplay Cause = "long_replay"
	// CauseStateDamaged means that a read failed, perhaps only once.
	CauseStateDamaged Cause = "state_damaged"
	// CauseStateMissing means that there is no state, and that the node cannot or should not start from genesis.
	CauseStateMissing Cause = "state_missing"
	// CauseLogGap means that blocks are missing between the state and the block log.
	CauseLogGap Cause = "log_gap"
)

// Need is the error with which a node stops, or fails to open, in order to load a snapshot.
type Need struct {
	Cause Cause
	Err   error
}

// NewNeed formats its arguments as fmt.Errorf does.
func NewNeed(cause Cause, format string, arguments ...any) *Need {
	return &Need{Cause: cause, Err: fmt.Errorf(format, arguments...)}
}

func (n *Need) Error() string { return "a snapshot is needed: " + n.Err.Error() }

func (n *Need) Unwrap() error { return n.Err }

// Request is the content of snapshot.json. While that file exists, a node does not open its state.
type Request struct {
	Cause Cause `json:"cause,omitempty"`
	// Reason is for the operator. After a rollback, release 5 derives the cause from it.
	Reason string `json:"reason"`
	// Height is that of the state being downloaded, once it is selected.
	Height *uint64 `json:"height,omitempty"`
}

// Condition is what a Request implies about the local state.
type Condition uint8

// The conditions.
const (
	// Intact means that the node can resume on the state.
	Intact Condition = iota
	// Suspect means that the node can resume once the state verifies.
	Suspect
	// Overwritten means that a download has begun to replace the state.
	Overwritten
	// Detached means that the block log does not lead to the state or from it, which no rebuild changes.
	Detached
)

// GetCondition returns the condition of the local state.
func (r Request) GetCondition() Condition {
	switch {
	case r.Cause == CauseLogGap:
		return Detached
	case r.Height != nil:
		return Overwritten
	case r.Cause == CauseRepair || r.Cause == CauseBlocksPruned || r.Cause == CauseLongReplay:
		return Intact
	}
	return Suspect
}
