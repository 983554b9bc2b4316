package blocklog

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt means that bytes that were synced are damaged or missing.
	ErrCorrupt = errors.New("block log is corrupt")
	// ErrNotCommitted means that a height is above Log.Height.
	ErrNotCommitted = errors.New("height is not committed")
	// ErrPruned matches every *PrunedError.
	ErrPruned = errors.New("block is pruned")
	// ErrReadOnly is returned by every modifying method under Options.ReadOnly.
	ErrReadOnly = errors.New("block log is read-only")
)

// PrunedError means that a block was pruned or skipped by a snapshot.
type PrunedError struct {
	Height         uint64
	EarliestHeight uint64
}

func (e *PrunedError) Error() string {
	return fmt.Sprintf("block %d is not held by this node; the earliest height held is %d", e.Height, e.EarliestHeight)
}

// Unwrap returns ErrPruned.
func (*PrunedError) Unwrap() error { return ErrPruned }

func newCorruptionError(path, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, path, fmt.Sprintf(format, arguments...))
}
