package blocklog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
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

	errNotRecovered = errors.New("block log is open for repair")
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

// corruptionError names the file that must be repaired, or after which one is missing.
type corruptionError struct {
	path  string
	cause error
}

func (e *corruptionError) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrCorrupt, e.path, e.cause)
}

func (e *corruptionError) Unwrap() []error { return []error{ErrCorrupt, e.cause} }

func newCorruptionError(path, format string, arguments ...any) error {
	return &corruptionError{path, fmt.Errorf(format, arguments...)}
}

// classifyReadError reports a deleted file, a truncated one and an unreadable sector as damage.
func classifyReadError(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return newCorruptionError(path, "%w", err)
	}
	return err
}

// IsReadError reports whether err is an ErrCorrupt from a failed read. The stored bytes may be intact.
func IsReadError(err error) bool { return errors.Is(err, ErrCorrupt) && errors.Is(err, syscall.EIO) }
