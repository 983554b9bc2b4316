package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/discovery"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// stoppingHandler stops the event loop at the first message.
type stoppingHandler struct {
	peerHandler
	loop *eventLoop
}

func (h stoppingHandler) HandleMessage(protocol.PublicKey, wire.Message) { h.loop.stop(nil) }

func TestDownloadResponseOvertakesTheBulkQueue(t *testing.T) {
	loop := newEventLoop()
	for range bulkQueueLength - 1 {
		loop.post(loop.bulk, func() {})
	}
	n := &network{loop: loop, replica: stoppingHandler{loop: loop}, directory: &discovery.Directory{}}
	response := wire.BlockUnavailable{Height: 1}
	n.HandleMessage(protocol.PublicKey{1}, response.Kind().Lane(), uint8(response.Kind()), codec.Encode(response))
	require.True(t, loop.IsBusy(), "the request must not time out while its response is queued")
	require.NoError(t, loop.run(func() {}))
	require.NotEmpty(t, loop.bulk)
}
