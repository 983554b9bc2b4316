package snapshot

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

// History is genesis and the verified transitions after it, in ascending order.
// It is immutable.
type History struct {
	genesisHash protocol.Hash
	checkpoints []protocol.Checkpoint
}

// NewHistory returns a History without transitions.
func NewHistory(genesis protocol.Checkpoint) History {
	return History{genesisHash: genesis.Header.ComputeHash(), checkpoints: []protocol.Checkpoint{genesis}}
}

// GetLatest returns the last transition, or genesis.
func (h History) GetLatest() protocol.Checkpoint { return h.checkpoints[len(h.checkpoints)-1] }

// ListTransitions returns the transitions after genesis, which the caller must not modify.
func (h History) ListTransitions() []protocol.Checkpoint { return h.checkpoints[1:] }

// LoadTransitions returns the transitions of log, or with an error those before the first that is
// missing or damaged. It verifies only the certificates that h lacks.
func (h History) LoadTransitions(log *blocklog.Log) (History, error) {
	// In this order, the transitions cover the header.
	last, lastErr := log.ReadHeader(log.Height())
	transitions, readErr := log.ReadTransitions(0, math.MaxInt)
	loaded, err := History{h.genesisHash, h.checkpoints[:1]}.appendUnlessVerified(transitions, h)
	if governing := loaded.findGoverning(last.Header.Height + 1).Header; err == nil && lastErr == nil &&
		(governing.NextValidatorsHash != last.Header.NextValidatorsHash || governing.NextVersion != last.Header.NextVersion) {
		err = fmt.Errorf("block %d names another validator set or protocol version", last.Header.Height)
	}
	if err != nil {
		err = fmt.Errorf("%w: the transition after height %d is missing or invalid: %w", blocklog.ErrCorrupt, loaded.GetLatest().Header.Height, err)
	}
	return loaded, cmp.Or(readErr, err)
}

// HasTransition reports whether the block at height is one of the transitions.
func (h History) HasTransition(height uint64) bool {
	_, isFound := h.findTransition(height)
	return isFound
}

// findGoverning returns the checkpoint that names the set and the version of height.
func (h History) findGoverning(height uint64) protocol.Checkpoint {
	index := sort.Search(len(h.checkpoints), func(index int) bool { return h.checkpoints[index].Header.Height >= height })
	return h.checkpoints[max(index-1, 0)]
}

// VerifyHeader checks that the validator set of the header's height committed it.
func (h History) VerifyHeader(certified protocol.CertifiedHeader) error {
	governing := h.findGoverning(certified.Header.Height)
	_, err := certified.Verify(h.genesisHash, governing.Header.NextVersion, governing.NextValidators)
	return err
}

// isEligible reports whether header names the set and the version of its height.
func (h History) isEligible(header protocol.Header) bool {
	governing := h.findGoverning(header.Height).Header
	return header.ValidatorsHash == governing.NextValidatorsHash && header.Version == governing.NextVersion
}

// AppendTransitions verifies transitions, which follow GetLatest, and returns the longer History.
func (h History) AppendTransitions(transitions []protocol.Checkpoint) (History, error) {
	return h.appendUnlessVerified(transitions, History{})
}

// appendUnlessVerified takes the certificate of a transition from verified, if it is there.
func (h History) appendUnlessVerified(transitions []protocol.Checkpoint, verified History) (History, error) {
	h.checkpoints = slices.Clip(h.checkpoints)
	for _, transition := range transitions {
		header := transition.Header
		if latestHeight := h.GetLatest().Header.Height; header.Height <= latestHeight || !header.IsTransition() {
			return h, fmt.Errorf("block at height %d is not a transition after height %d", header.Height, latestHeight)
		}
		if known, isFound := verified.findTransition(header.Height); isFound && h.isEligible(header) && isSameBlock(known.Header, header) {
			transition = known
		} else if err := h.VerifyHeader(transition.CertifiedHeader); err != nil {
			return h, err
		}
		h.checkpoints = append(h.checkpoints, transition)
	}
	return h, nil
}

func (h History) findTransition(height uint64) (protocol.Checkpoint, bool) {
	if len(h.checkpoints) == 0 {
		return protocol.Checkpoint{}, false
	}
	checkpoint := h.findGoverning(height + 1)
	return checkpoint, checkpoint.Header.Height == height
}

// mergeWith returns the union of two histories, or a *catchup.ConflictError. A peer can
// omit the last transitions, or a sequence that returns to the same set, without
// forging anything, so only the union shows which set was eligible at a height.
func (h History) mergeWith(other History) (History, error) {
	all := slices.Concat(h.checkpoints, other.checkpoints)
	sort.SliceStable(all, func(a, b int) bool { return all[a].Header.Height < all[b].Header.Height })
	merged := History{genesisHash: h.genesisHash, checkpoints: all[:1]}
	for _, next := range all[1:] {
		switch latest := merged.GetLatest(); {
		case next.Header.Height > latest.Header.Height && merged.isEligible(next.Header):
			merged.checkpoints = append(merged.checkpoints, next)
		case !isSameBlock(latest.Header, next.Header):
			return h, &catchup.ConflictError{First: latest.CertifiedHeader, Second: next.CertifiedHeader}
		}
	}
	return merged, nil
}

func isSameBlock(a, b protocol.Header) bool { return a.ComputeHash() == b.ComputeHash() }
