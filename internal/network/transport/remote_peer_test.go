package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// selectRemoteAddress returns the address at which a remote peer whose name resolves to hosts would be dialed. It dials nothing.
func selectRemoteAddress(ctx context.Context, hosts ...string) (string, error) {
	return selectAddressFrom(ctx, []string{"192.0.2.9"}, hosts)
}

func selectAddressFrom(ctx context.Context, ownHosts, peerHosts []string) (string, error) {
	records := map[string][]string{"own.test": ownHosts, "peer.test": peerHosts}
	transport := &Transport{lookUpHost: func(_ context.Context, name string) ([]string, error) { return records[name], nil }}
	return transport.selectAddress(&candidate{ctx: ctx, peer: &peerState{isRemote: true, ownHost: "own.test"}}, "peer.test:1")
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
	for _, host := range []string{"10.0.0.1", "::ffff:192.168.0.1", "100.64.0.1", "fd00::1"} {
		_, err := selectRemoteAddress(t.Context(), host)
		require.ErrorContains(t, err, "only private addresses", host)
		selected, err := selectRemoteAddress(t.Context(), host, "192.0.2.1")
		require.NoError(t, err)
		require.Equal(t, "192.0.2.1:1", selected)
	}
}

func TestNodeWithoutAPublicAddressDialsPrivateAddresses(t *testing.T) {
	for _, ownHosts := range [][]string{nil, {"172.16.0.1"}, {"127.0.1.1"}, {"192.0.2.9", "10.0.0.9"}} {
		selected, err := selectAddressFrom(t.Context(), ownHosts, []string{"10.0.0.1"})
		require.NoError(t, err)
		require.Equal(t, "10.0.0.1:1", selected)
	}
}

// The peer has announced the address of an unrelated public host.
func TestThirdPartyAddressIsNotDialed(t *testing.T) {
	selected, _ := selectRemoteAddress(t.Context(), "198.51.100.1")
	knownissue.ExpectFailure(t, "a third party is dialed", func(t require.TestingT) {
		require.Empty(t, selected, "a third party is dialed")
	})
}
