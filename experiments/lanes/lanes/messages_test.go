package lanes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestReadRangesRejectsInvalidInput(t *testing.T) {
	valid := Range{Position: Position{Sequence: 5}, Count: 5}
	for expected, ranges := range map[string]Ranges{
		"range has 0 batches":            {{Position: valid.Position}},
		"range has 6 batches":            {{Position: valid.Position, Count: 6}},
		"expected 1 to 2048":             {{Position: Position{Sequence: 9000}, Count: maxRangeLength + 1}},
		"batch sequence is 4294967295":   {{Position: Position{Sequence: 1<<32 - 1}, Count: 1}},
		"lane {0 0} has more than one r": {valid, valid},
	} {
		_, err := codec.Decode(codec.Encode(ranges), ReadRanges)
		require.ErrorContains(t, err, expected)
	}
}

func TestDecodeRejectsEmptyAndOversizedLists(t *testing.T) {
	n := newNetwork(t, 1, nil)
	for _, count := range []int{0, maxMessageUnits + 1} {
		packed := broadcast.FormatPacked.EncodePayload(n.createTransfers(count)).Data
		_, err := Decode(KindForward, codec.Encode(Forward{contents: contents{packed: packed}}))
		require.ErrorContains(t, err, "expected 1 to 1024")
	}
}

func FuzzDecodeHasOneEncoding(f *testing.F) {
	n := &network{t: f, payer: deriveKey(-1)}
	position, config := Position{Sequence: 1}, &Config{Parameters: NewParameters(1), Key: n.payer}
	batch := signBatch(config, Header{Position: position, Relays: []uint16{1, 2}}, n.createTransfers(2))
	for _, message := range []wire.Message{
		batch, Forward{contents: batch.contents}, BatchRequest{position, protocol.Hash{1}}, BatchUnavailable{position}, BatchAcknowledgement{position, 7},
	} {
		f.Add(uint8(message.Kind()), codec.Encode(message))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if message, err := Decode(wire.Kind(kind), payload); err == nil {
			require.Equal(t, payload, codec.Encode(message))
		}
	})
}
