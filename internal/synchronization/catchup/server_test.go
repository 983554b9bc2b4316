package catchup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// shortenedLog holds heights 10 to 20.
type shortenedLog struct{ BlockLog }

func (shortenedLog) EarliestHeight() uint64 { return 10 }
func (shortenedLog) Height() uint64         { return 20 }

func TestServerServesEveryUnarchivedBlockButTheFirst(t *testing.T) {
	requester := protocol.PublicKey{1}
	for height, expected := range map[uint64]wire.Message{1: wire.BlockUnavailable{Height: 1}, 2: wire.EncodedBlock{2}} {
		server := NewServer(shortenedLog{}, slog.New(slog.DiscardHandler))
		server.ReadPrunedBlock = func(height uint64) ([]byte, error) { return []byte{byte(height)}, nil }
		effects := server.ServeBlock(0, requester, wire.BlockRequest{Height: height})
		if read, isRead := effects[0].(effect.Run); isRead {
			require.NoError(t, read.Work())
			effects = append(read.Done(0), effects[1:]...)
		}
		require.Equal(t, append(effect.SendTo(expected, requester), RangeMissed{Requester: requester}), effects)
	}
}
