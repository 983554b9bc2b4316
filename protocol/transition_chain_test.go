package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSetChange returns a checkpoint, without its next set, at which the set named next replaces the one named previous.
func newSetChange(height uint64, previous, next byte) Checkpoint {
	header := Header{Version: 1, NextVersion: 1, Height: height, TimeMs: height, ValidatorsHash: Hash{previous}, NextValidatorsHash: Hash{next}}
	return Checkpoint{CertifiedHeader: CertifiedHeader{Header: header}}
}

func TestMergeTransitionChains(t *testing.T) {
	genesis := newSetChange(0, 'a', 'a')
	local := NewTransitionChain(Hash{}, genesis, newSetChange(30, 'a', 'b'))
	for name, test := range map[string]struct {
		transitions []Checkpoint
		// expectedHeights are those of the union, or of the two checkpoints that do not link.
		expectedHeights []uint64
		isLinkError     bool
	}{
		"prefix":                  {nil, []uint64{0, 30}, false},
		"extension":               {[]Checkpoint{newSetChange(30, 'a', 'b'), newSetChange(40, 'b', 'c')}, []uint64{0, 30, 40}, false},
		"return to the first set": {[]Checkpoint{newSetChange(10, 'a', 'c'), newSetChange(20, 'c', 'a')}, []uint64{0, 10, 20, 30}, false},
		"earlier retirement":      {[]Checkpoint{newSetChange(10, 'a', 'c')}, []uint64{10, 30}, true},
		"another block":           {[]Checkpoint{newSetChange(30, 'a', 'c')}, []uint64{30, 30}, true},
	} {
		merged, err := local.MergeWith(NewTransitionChain(Hash{}, test.transitions...).InsertTrusted(genesis))
		var heights []uint64
		for _, checkpoint := range merged.Checkpoints() {
			heights = append(heights, checkpoint.Header.Height)
		}
		link, isLinkError := errors.AsType[*LinkError](err)
		if isLinkError {
			heights = []uint64{link.Earlier.Header.Height, link.Later.Header.Height}
		}
		require.Equal(t, test.isLinkError, isLinkError, name)
		require.Equal(t, test.expectedHeights, heights, name)
		require.Equal(t, []Checkpoint{genesis, newSetChange(30, 'a', 'b')}, local.Checkpoints(), name)
	}
}

func TestMergeIgnoresAGapBelowATrustedCheckpoint(t *testing.T) {
	trusted := newSetChange(30, 'x', 'y')
	merged, err := NewTransitionChain(Hash{}, newSetChange(0, 'a', 'a'), trusted).MergeWith(NewTransitionChain(Hash{}, trusted, newSetChange(40, 'y', 'z')))
	require.NoError(t, err)
	require.NoError(t, merged.CheckSuccession(newSetChange(41, 'z', 'z').Header))
	require.ErrorIs(t, merged.CheckSuccession(newSetChange(41, 'y', 'y').Header), ErrIneligible)
}
