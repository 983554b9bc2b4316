package segments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestMessagesAreEarlyUntilAComponentCanTakeThem(t *testing.T) {
	const height, round = 10, 1
	newShard := func(height uint64, round uint32) wire.Shard {
		return wire.Shard{Shard: &broadcast.Shard{Header: broadcast.SegmentHeader{Height: height, Round: round}}}
	}
	for _, message := range []wire.Message{newShard(10, 2), newShard(11, 1), newShard(12, 0), wire.Forward{Height: 12}} {
		require.True(t, isEarly(message, height, round), "%+v", message)
	}
	for _, message := range []wire.Message{newShard(10, 1), newShard(11, 0), wire.Forward{Height: 11}, wire.Forward{Height: 13}} {
		require.False(t, isEarly(message, height, round), "%+v", message)
	}
}

func TestMessagesOfLanesAreEarlyButNoHandshakeReply(t *testing.T) {
	require.True(t, isEarly(wire.Tips{Height: 10}, 10, 0))
	require.False(t, isEarly(wire.HelloReply{LastVote: &protocol.Vote{}, ParentVote: &protocol.Vote{}}, 10, 0))
}
