package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestDecodeRejectsInvalidRanges(t *testing.T) {
	newRange := func(sequence uint32, count uint16) wire.Range {
		return wire.Range{Position: wire.Position{Sequence: sequence}, Count: count}
	}
	for expected, ranges := range map[string]wire.Ranges{
		"has 0 batches":                          {newRange(5, 0)},
		"has 6 batches, expected 1 to 5":         {newRange(5, 6)},
		"expected 1 to 2048":                     {newRange(9000, wire.MaxRangeLength+1)},
		"batch sequence is 4294967295":           {newRange(1<<32-1, 1)},
		"batch 7 has 3 batches, expected 1 to 2": {newRange(5, 1), newRange(7, 3)},
		"batch 4 has 1 batches, expected 1 to 0": {newRange(5, 1), newRange(4, 1)},
	} {
		_, err := wire.Decode(wire.KindPrefix, codec.Encode(wire.Prefix{Ranges: ranges}))
		require.ErrorContains(t, err, expected)
	}
	_, err := wire.Decode(wire.KindRangeOutline, codec.Encode(wire.Outline{}))
	require.ErrorContains(t, err, "has no range")
}

func TestDecodeRejectsEmptyAndOversizedLists(t *testing.T) {
	key := protocol.NewKeyFromSeed([32]byte{1})
	transaction, err := protocol.NewBody(protocol.Hash{}, 1, 2, protocol.Transfer{Amount: protocol.NewAmount(3)}, key.PublicKey()).Sign(key)
	require.NoError(t, err)
	for _, count := range []int{0, wire.MaxPackedCount + 1} {
		list := wire.PackList(slices.Repeat(sigverify.HintedList{{Transaction: transaction}}, count), broadcast.FormatPacked)
		_, err := wire.Decode(wire.KindLaneForward, codec.Encode(wire.LaneForward{PackedList: list}))
		require.ErrorContains(t, err, "expected 1 to 1024")
	}
}
