package dissemination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

type sessionCapabilities map[protocol.PublicKey]transport.Capabilities

func (s sessionCapabilities) GetPeerInfo(key protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{Capabilities: s[key]}, true
}

func TestFormatIsSupportedByTheLeastCapableConnectedValidator(t *testing.T) {
	n := consensustest.NewNode(t)
	for expected, capabilities := range map[broadcast.Format]transport.Capabilities{
		broadcast.FormatPlain:           wire.GetCapabilities(4),
		broadcast.FormatPackedWithHints: wire.GetOfferedCapabilities(5, true),
		broadcast.FormatPacked:          wire.GetOfferedCapabilities(5, false),
	} {
		// v3 is not connected.
		sessions := sessionCapabilities{n.GetKey("v1").PublicKey(): capabilities, n.GetKey("v2").PublicKey(): wire.GetCapabilities(5)}
		table := peers.NewTable(n.GetKey("v0").PublicKey(), 5, nil, sessions)
		view := table.NewView(1, n.Current.Validators())
		for key := range sessions {
			table.HandleSession(key, true)
		}
		require.Equal(t, expected, ChooseFormat(view))

		sent := SendForward(view.At(1), expected, wire.Forward{Transactions: sigverify.AttachHints(n.SignTransfer(1))})[0].(effect.Send).Message
		require.True(t, capabilities.Contains(sent.Kind().Capability()))
		received, err := wire.Decode(sent.Kind(), codec.Encode(sent))
		require.NoError(t, err)
		require.Equal(t, expected == broadcast.FormatPacked, received.(wire.Forward).Transactions[0].Hints == nil)
	}
}
