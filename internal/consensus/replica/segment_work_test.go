package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// A faulty validator that ranks second could otherwise queue seconds of invalid signatures ahead of the block.
func TestSegmentsOfAnotherProposerWaitUntilTheBlockNamesThem(t *testing.T) {
	r, environment := newStubReplica(t)
	h := r.current
	addDecodedSegment := func(proposerIndex int) *segment {
		added := h.addSegment(protocol.Hash{byte(proposerIndex)}, broadcast.SegmentHeader{ProposerIndex: uint16(proposerIndex)})
		added.transactions, added.hints = buildUnsignedTransactions(t, 5000, 0).Unzip()
		added.decoding, h.unverifiedSegments = taskDone, append(h.unverifiedSegments, added)
		return added
	}
	firstIndex := slices.Index(h.peers, r.chooseProposer(h, 0))
	secondIndex, _ := h.getRanking(0).FindFirst(func(index int) bool { return index != firstIndex && index != h.SelfIndex() })
	unrelated, expected := addDecodedSegment(secondIndex), addDecodedSegment(firstIndex)
	for range 2 {
		r.advanceSegments()
		environment.completeTasks()
		require.Equal(t, taskDone, expected.verification)
		require.Equal(t, taskPending, unrelated.verification)
	}

	h.proposals = []*proposal{{Proposal: wire.Proposal{Vote: protocol.Vote{ValidatorIndex: uint16(firstIndex)}, Segments: []protocol.Hash{unrelated.id}}}}
	r.advanceSegments()
	environment.completeTasks()
	require.Equal(t, taskDone, unrelated.verification)
}
