package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// selectRemoteAddress returns the address at which a remote peer whose name resolves to hosts would be dialed. It dials nothing.
func selectRemoteAddress(ctx context.Context, hosts ...string) (string, error) {
	transport := &Transport{lookUpHost: func(context.Context, string) ([]string, error) { return hosts, nil }}
	return transport.selectAddress(&candidate{ctx: ctx, peer: &peerState{isRemote: true}}, "peer.test:1")
}

func TestRemotePeerIsNotDialedAtALocalAddress(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1", "::ffff:127.0.0.1", "0.0.0.0", "169.254.0.1", "fe80::1"} {
		_, err := selectRemoteAddress(t.Context(), host)
		require.ErrorContains(t, err, "only loopback or link-local addresses", host)
		selected, err := selectRemoteAddress(t.Context(), host, "192.0.2.1")
		require.NoError(t, err)
		require.Equal(t, "192.0.2.1:1", selected)
	}
	dialer, listener := startNode(t), startNode(t)
	dialer.SetPeers([]Peer{{PublicKey: listener.publicKey, Address: listener.asPeer().Address, IsRemote: true}})
	dialer.waitForLog("only loopback or link-local addresses")
}

func TestRemotePeerIsNotDialedInAPrivateNetwork(t *testing.T) {
	selected, _ := selectRemoteAddress(t.Context(), "10.0.0.1")
	knownissue.ExpectFailure(t, "a private address is dialed", func(t require.TestingT) {
		require.Empty(t, selected, "a private address is dialed")
	})
}
