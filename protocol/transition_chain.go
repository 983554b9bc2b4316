package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrIneligible means that a header does not follow from the known checkpoints.
// Either a transition is missing or the header is forged.
var ErrIneligible = errors.New("validator set or protocol version is not eligible")

// LinkError holds two checkpoints of which the later cannot directly follow the earlier.
type LinkError struct {
	Earlier, Later CertifiedHeader
	cause          error
}

func (e *LinkError) Error() string { return e.cause.Error() }

func (e *LinkError) Unwrap() error { return e.cause }

// TransitionChain determines the validator set and the protocol version of each height. Each of
// its checkpoints governs the heights after it, up to and including that of the next. It is immutable.
type TransitionChain struct {
	genesis Hash
	// checkpoints is in ascending order of height. NextValidators is nil if
	// only the header is known, which is enough to retire the previous set.
	checkpoints []Checkpoint
}

// NewTransitionChain returns a chain of trusted checkpoints, which must be in ascending order of height.
func NewTransitionChain(genesis Hash, trusted ...Checkpoint) TransitionChain {
	return TransitionChain{genesis: genesis, checkpoints: trusted}
}

// Checkpoints returns the checkpoints in ascending order. The caller must not modify them.
func (c TransitionChain) Checkpoints() []Checkpoint { return c.checkpoints }

// ListTransitions returns the checkpoints after genesis that are transitions and whose next set is known.
func (c TransitionChain) ListTransitions() []Checkpoint {
	return slices.DeleteFunc(slices.Clone(c.checkpoints), func(checkpoint Checkpoint) bool {
		return checkpoint.NextValidators == nil || checkpoint.Header.Height == 0 || !checkpoint.Header.IsTransition()
	})
}

// GetLatest returns the last checkpoint of a chain that is not empty.
func (c TransitionChain) GetLatest() Checkpoint { return c.checkpoints[len(c.checkpoints)-1] }

func (c TransitionChain) searchHeight(height uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.checkpoints, height, func(checkpoint Checkpoint, height uint64) int {
		return cmp.Compare(checkpoint.Header.Height, height)
	})
}

// FindCheckpoint returns the checkpoint at height.
func (c TransitionChain) FindCheckpoint(height uint64) (Checkpoint, bool) {
	if index, isFound := c.searchHeight(height); isFound {
		return c.checkpoints[index], true
	}
	return Checkpoint{}, false
}

// FindGoverning returns the last checkpoint below height, or else the first. The chain must not be empty.
func (c TransitionChain) FindGoverning(height uint64) Checkpoint {
	index, _ := c.searchHeight(height)
	return c.checkpoints[max(index-1, 0)]
}

// IsEligible reports whether header names the set and the version of its height.
func (c TransitionChain) IsEligible(header Header) bool {
	return namesSuccessor(c.FindGoverning(header.Height).Header, header)
}

// VerifyHeader checks that the validator set of the header's height committed it.
func (c TransitionChain) VerifyHeader(certified CertifiedHeader) error {
	governing := c.FindGoverning(certified.Header.Height)
	if err := governing.Validate(); err != nil {
		return err
	}
	_, err := certified.Verify(c.genesis, governing.Header.NextVersion, governing.NextValidators)
	return err
}

// FindValidators returns the set that is eligible to certify header, if header
// is consistent with the checkpoints before and after it.
func (c TransitionChain) FindValidators(header Header) (*ValidatorSet, error) {
	index, isFound := c.searchHeight(header.Height)
	if index == 0 || c.checkpoints[index-1].NextValidators == nil {
		return nil, fmt.Errorf("%w: no set is known for height %d", ErrIneligible, header.Height)
	}
	previous := c.checkpoints[index-1]
	err := checkSuccession(previous.Header, header)
	switch {
	case err != nil:
	case isFound:
		err = checkSameBlock(c.checkpoints[index].Header, header)
	case index < len(c.checkpoints):
		// A retired set must not date a block at one of its heights to the present.
		err = checkOrder(header, c.checkpoints[index].Header)
	}
	return previous.NextValidators, err
}

// CheckSuccession requires that header can follow the last checkpoint below its height, if there is one.
func (c TransitionChain) CheckSuccession(header Header) error {
	if index, _ := c.searchHeight(header.Height); index > 0 {
		return checkSuccession(c.checkpoints[index-1].Header, header)
	}
	return nil
}

// InsertTrusted returns the chain with checkpoint, unless it has one at that height. It verifies nothing.
func (c TransitionChain) InsertTrusted(checkpoint Checkpoint) TransitionChain {
	if index, isFound := c.searchHeight(checkpoint.Header.Height); !isFound {
		c.checkpoints = slices.Insert(slices.Clip(c.checkpoints), index, checkpoint)
	}
	return c
}

// AppendTransitions verifies transitions, which follow GetLatest, and returns the chain with those before the
// first invalid one. It takes the certificate of a transition from verified, which may be empty, if it is there.
func (c TransitionChain) AppendTransitions(transitions []Checkpoint, verified TransitionChain) (TransitionChain, error) {
	c.checkpoints = slices.Clip(c.checkpoints)
	for _, transition := range transitions {
		header := transition.Header
		if !header.IsTransition() {
			return c, fmt.Errorf("height %d is not a transition", header.Height)
		}
		if err := cmp.Or(transition.Validate(), checkSuccession(c.GetLatest().Header, header)); err != nil {
			return c, err
		}
		if known, isFound := verified.FindCheckpoint(header.Height); isFound && checkSameBlock(known.Header, header) == nil {
			transition.CertifiedHeader, transition.NextValidators = known.CertifiedHeader, cmp.Or(known.NextValidators, transition.NextValidators)
		} else if err := c.VerifyHeader(transition.CertifiedHeader); err != nil {
			return c, err
		}
		c.checkpoints = append(c.checkpoints, transition)
	}
	return c, nil
}

// MergeWith returns the union of two chains, or a *LinkError for a checkpoint from the first of other on. A
// source can omit the last transitions, or a sequence that returns to the same set, without
// forging anything, so only the union shows which set was eligible at a height.
func (c TransitionChain) MergeWith(other TransitionChain) (TransitionChain, error) {
	all := slices.Concat(c.checkpoints, other.checkpoints)
	slices.SortStableFunc(all, func(a, b Checkpoint) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	firstIndex, _ := c.searchHeight(other.checkpoints[0].Header.Height)
	merged := all[:firstIndex+1]
	for _, next := range all[firstIndex+1:] {
		latest, check := &merged[len(merged)-1], checkSameBlock
		if next.Header.Height > latest.Header.Height {
			merged, check = append(merged, next), checkSuccession
		} else if latest.NextValidators == nil {
			latest.NextValidators = next.NextValidators
		}
		if err := check(latest.Header, next.Header); err != nil {
			return c, &LinkError{Earlier: latest.CertifiedHeader, Later: next.CertifiedHeader, cause: err}
		}
	}
	return NewTransitionChain(c.genesis, merged...), nil
}

func namesSuccessor(checkpoint, header Header) bool {
	return header.Version == checkpoint.NextVersion && header.ValidatorsHash == checkpoint.NextValidatorsHash
}

// checkSuccession requires that header can follow checkpoint without a transition between them.
func checkSuccession(checkpoint, header Header) error {
	if !namesSuccessor(checkpoint, header) {
		return fmt.Errorf("%w: height %d names version %d and set %s, expected version %d and set %s after height %d",
			ErrIneligible, header.Height, header.Version, header.ValidatorsHash,
			checkpoint.NextVersion, checkpoint.NextValidatorsHash, checkpoint.Height)
	}
	return checkOrder(checkpoint, header)
}

func checkOrder(earlier, later Header) error {
	if earlier.Height >= later.Height || earlier.TimeMs >= later.TimeMs {
		return fmt.Errorf("height %d with time %d does not precede height %d with time %d",
			earlier.Height, earlier.TimeMs, later.Height, later.TimeMs)
	}
	return nil
}

func checkSameBlock(known, header Header) error {
	if known.ComputeHash() != header.ComputeHash() {
		return fmt.Errorf("height %d has block %s, expected %s", header.Height, header.ComputeHash(), known.ComputeHash())
	}
	return nil
}
