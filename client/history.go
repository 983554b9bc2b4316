package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
)

// errMissingTransition means that a header does not follow from the known
// checkpoints. Either a transition is missing or the header is forged.
var errMissingTransition = errors.New("validator set or protocol version is not eligible")

// history is the verified knowledge of which validator set and protocol version
// are eligible at each height.
type history struct {
	mutex sync.Mutex
	// checkpoints is in increasing order of height. Each governs the heights
	// after it, up to and including that of the next. NextValidators is nil if
	// only the header is known, which is enough to retire the previous set.
	checkpoints []protocol.Checkpoint
	// latest is the highest verified header.
	latest protocol.Header
	// advanceCount is the number of times that latest has changed.
	advanceCount uint64
	// assetTableHeight is the height at which latest first had its current asset table.
	assetTableHeight uint64
}

func searchCheckpoints(checkpoints []protocol.Checkpoint, height uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(checkpoints, height, func(checkpoint protocol.Checkpoint, height uint64) int {
		return cmp.Compare(checkpoint.Header.Height, height)
	})
}

// checkSuccession requires that header can follow checkpoint without a
// transition between them.
func checkSuccession(checkpoint, header protocol.Header) error {
	if header.Version != checkpoint.NextVersion || header.ValidatorsHash != checkpoint.NextValidatorsHash {
		return fmt.Errorf("%w: height %d names version %d and set %s, expected version %d and set %s after height %d",
			errMissingTransition, header.Height, header.Version, header.ValidatorsHash,
			checkpoint.NextVersion, checkpoint.NextValidatorsHash, checkpoint.Height)
	}
	return checkOrder(checkpoint, header)
}

func checkOrder(earlier, later protocol.Header) error {
	if earlier.Height >= later.Height || earlier.TimeMs >= later.TimeMs {
		return fmt.Errorf("height %d with time %d does not precede height %d with time %d",
			earlier.Height, earlier.TimeMs, later.Height, later.TimeMs)
	}
	return nil
}

// findValidators returns the set that is eligible to certify header.
func (h *history) findValidators(header protocol.Header) (*protocol.ValidatorSet, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, isFound := searchCheckpoints(h.checkpoints, header.Height)
	if index == 0 || h.checkpoints[index-1].NextValidators == nil {
		return nil, fmt.Errorf("%w: no set is known for height %d", errMissingTransition, header.Height)
	}
	previous := h.checkpoints[index-1]
	err := checkSuccession(previous.Header, header)
	switch {
	case err != nil:
	case isFound:
		err = checkSameBlock(h.checkpoints[index].Header, header)
	case index < len(h.checkpoints):
		// A retired set must not date a block at one of its heights to the present.
		err = checkOrder(header, h.checkpoints[index].Header)
	}
	return previous.NextValidators, err
}

func checkSameBlock(known, header protocol.Header) error {
	if known.ComputeHash() != header.ComputeHash() {
		return fmt.Errorf("height %d has block %s, expected %s", header.Height, header.ComputeHash(), known.ComputeHash())
	}
	return nil
}

// addHeader records a header whose certificate validators have signed.
func (h *history) addHeader(block *protocol.CertifiedHeader, validators *protocol.ValidatorSet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceTo(block.Header)
	if index, isFound := searchCheckpoints(h.checkpoints, block.Header.Height); !isFound && block.Header.IsTransition() {
		checkpoint := protocol.Checkpoint{CertifiedHeader: *block}
		if block.Header.NextValidatorsHash == validators.Hash() {
			checkpoint.NextValidators = validators
		}
		h.checkpoints = slices.Insert(h.checkpoints, index, checkpoint)
	}
}

// addTransitions records transitions, each verified from its predecessor. It
// rejects a list that does not link to what is known above it, because an
// omitted transition would extend a set's eligibility.
func (h *history) addTransitions(transitions []protocol.Checkpoint) error {
	if len(transitions) == 0 {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	merged := slices.Clone(h.checkpoints)
	for _, transition := range transitions {
		index, isFound := searchCheckpoints(merged, transition.Header.Height)
		if !isFound {
			merged = slices.Insert(merged, index, transition)
		} else if err := checkSameBlock(merged[index].Header, transition.Header); err != nil {
			return err
		}
		merged[index] = transition
	}
	firstIndex, _ := searchCheckpoints(merged, transitions[0].Header.Height)
	if err := checkLinks(merged[firstIndex-1:], h.latest); err != nil {
		return err
	}
	h.checkpoints = merged
	h.advanceTo(transitions[len(transitions)-1].Header)
	return nil
}

func checkLinks(checkpoints []protocol.Checkpoint, latest protocol.Header) error {
	for index := range len(checkpoints) - 1 {
		if err := checkSuccession(checkpoints[index].Header, checkpoints[index+1].Header); err != nil {
			return err
		}
	}
	if index, _ := searchCheckpoints(checkpoints, latest.Height); index > 0 {
		return checkSuccession(checkpoints[index-1].Header, latest)
	}
	return nil
}

// addTrustedCheckpoint records genesis or the configured checkpoint.
func (h *history) addTrustedCheckpoint(checkpoint protocol.Checkpoint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index, isFound := searchCheckpoints(h.checkpoints, checkpoint.Header.Height); !isFound {
		h.checkpoints = slices.Insert(h.checkpoints, index, checkpoint)
	}
	h.advanceTo(checkpoint.Header)
}

func (h *history) advanceTo(header protocol.Header) {
	if header.Height > h.latest.Height {
		previous, _ := h.latest.FindAssetTable()
		if table, hasTable := header.FindAssetTable(); hasTable && table != previous {
			h.assetTableHeight = header.Height
		}
		h.latest = header
		h.advanceCount++
	}
}

// haveAssetsChangedAfter takes a height that was once the latest. Before headers
// commit to the asset table, an existing asset cannot change.
func (h *history) haveAssetsChangedAfter(height uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.assetTableHeight > height
}

// findCheckpoint returns the last checkpoint below height whose set is known.
func (h *history) findCheckpoint(height uint64) (protocol.Checkpoint, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, _ := searchCheckpoints(h.checkpoints, height)
	for _, checkpoint := range slices.Backward(h.checkpoints[:index]) {
		if checkpoint.NextValidators != nil {
			return checkpoint, true
		}
	}
	return protocol.Checkpoint{}, false
}

// listTransitions returns genesis, followed by the transitions whose set is known.
func (h *history) listTransitions() []protocol.Checkpoint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(h.checkpoints), func(c protocol.Checkpoint) bool {
		return c.NextValidators == nil || (c.Header.Height > 0 && !c.Header.IsTransition())
	})
}

func (h *history) getLatest() protocol.Header {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest
}

func (h *history) getProgress() (height, advanceCount uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest.Height, h.advanceCount
}
