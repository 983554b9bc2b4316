package transport

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestPrefaceOfRelease3IsRefused(t *testing.T) {
	released := "00010001" + "02" + strings.Repeat("00", 31) + "03" + strings.Repeat("00", 15) + "04" + strings.Repeat("00", 15) + "02" + "0000000000000005"
	expected := preface{minVersion: 1, maxVersion: 1, genesis: protocol.Hash{2}, processID: randomID{3}, sessionID: randomID{4}, lane: LaneSync, sentAt: 5}
	encoded, err := hex.DecodeString(released)
	require.NoError(t, err)
	actual, err := codec.Decode(encoded, readPreface)
	require.NoError(t, err)
	require.ErrorContains(t, actual.checkCompatibility(expected.genesis), "release before 4")

	expected.capabilities = 6
	require.Equal(t, released+"0000000000000006", hex.EncodeToString(codec.Encode(expected)))
	actual, err = codec.Decode(codec.Encode(expected), readPreface)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, actual.checkCompatibility(expected.genesis))
}

func TestEachSessionHasTheCapabilitiesThatBothSidesOffer(t *testing.T) {
	t.Parallel()
	withCapabilities := func(offered Capabilities) func(*Config) {
		return func(config *Config) { config.Capabilities = offered }
	}
	requireCapabilities := func(expected Capabilities, first, second *testNode) {
		for local, remote := range map[*testNode]*testNode{first: second, second: first} {
			info, isConnected := local.GetPeerInfo(remote.publicKey)
			require.True(t, isConnected)
			require.Equal(t, expected, info.Capabilities)
		}
	}
	dialer, listener := startNode(t, withCapabilities(0b011)), startNode(t, withCapabilities(0b110))
	connectNodes(dialer, listener, listener.asPeer().Address)
	requireCapabilities(0b010, dialer, listener)

	require.NoError(t, dialer.Close())
	rolledBack := startNode(t, withKey(dialer.key))
	rolledBack.SetPeers([]Peer{listener.asPeer()})
	rolledBack.waitForChanges(listener, true)
	listener.waitForChanges(rolledBack, true, false, true)
	requireCapabilities(0, rolledBack, listener)
}
