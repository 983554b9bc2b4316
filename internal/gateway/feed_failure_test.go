package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// A copy that was paused can find its own next block pruned, while the reader's cursor from another copy is recent.
func TestOnlyACursorAtThePrunedBlockIsReportedAsPruned(t *testing.T) {
	s := &Service{config: Config{MaxInFlight: 1, RequestTimeout: time.Minute}}
	s.head.header.Height = 100
	s.feed.run = &feedRun{start: Cursor{Height: 5}, next: Cursor{Height: 10}, err: protocol.NewRefusal(protocol.RefusalPruned, "height 10 is pruned")}
	for height, expected := range map[uint64]Code{10: CodePruned, 99: CodeUnavailable} {
		_, err := s.ReadEvents(t.Context(), EventQuery{From: Cursor{Height: height}})
		require.Equal(t, expected, ConvertError(err).Code, height)
	}
}
