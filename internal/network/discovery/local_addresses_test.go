package discovery

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

// remotePeerRecorder notes transport.Peer.IsRemote.
type remotePeerRecorder struct {
	Network
	isRemote map[protocol.PublicKey]bool
}

func (r remotePeerRecorder) SetPeers(peers []transport.Peer) {
	for _, peer := range peers {
		r.isRemote[peer.PublicKey] = peer.IsRemote
	}
}

func TestOnlyALocalNetworkOrTheOperatorPermitsLocalAddresses(t *testing.T) {
	nodes, validators := createNodes(t, 3, 3)
	own, peer, other := nodes[0], nodes[1].publicKey, nodes[2].publicKey
	for _, test := range []struct {
		ownAddress, peerAddress, otherAddress, override string
		isRemote                                        bool
	}{
		{"own.test:1", "127.0.0.1:2", "other.test:3", "", true},
		{"own.test:1", "peer.test:2", "other.test:3", "", true},
		{"", "127.0.0.1:2", "other.test:3", "", true},
		{"own.test:1", "peer.test:2", "other.test:3", "127.0.0.1:2", false},
		{"own.test:1", "own.test:2", "other.test:3", "", false},
		{"localhost:1", "127.0.0.1:2", "other.test:3", "", false},
		{"", "127.0.0.1:2", "[::1]:3", "", false},
	} {
		recorder := remotePeerRecorder{isRemote: map[protocol.PublicKey]bool{}}
		New(Config{
			Key: own.key, FS: own.fs, Path: bookPath, Network: recorder, Logger: slog.New(slog.DiscardHandler),
			Settings:         config.Peer{AdvertisedAddress: test.ownAddress, Nodes: []config.PeerNode{{PublicKey: peer, Address: test.override}}},
			GenesisAddresses: map[protocol.PublicKey]string{peer: test.peerAddress, other: test.otherAddress},
		}).SetValidators(validators, validators)
		require.Equal(t, test.isRemote, recorder.isRemote[peer], "%+v", test)
	}
}
