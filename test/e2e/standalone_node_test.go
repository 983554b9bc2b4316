package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/protocol"
)

// standaloneNode is a process that no devnet.Network controls.
type standaloneNode struct {
	*process.Process
	home, peerAddress string
	release           int
	client            *client.Client
}

// startStandaloneNode starts a release on free ports, with an empty data directory.
func startStandaloneNode(t *testing.T, release int, key *protocol.PrivateKey, document *genesis.Document, settings *config.Config) *standaloneNode {
	t.Helper()
	settings.Peer.ListenAddress, settings.API.ListenAddress = reserveAddresses(t)
	node := &standaloneNode{release: release, home: prepareDirectory(t), peerAddress: settings.Peer.ListenAddress}
	require.NoError(t, errors.Join(settings.Save(node.home), document.Save(config.GenesisPath(node.home)), keyfile.Create(config.KeyPath(node.home), key)))
	node.startProcess(t)
	var err error
	node.client, err = client.New(client.Config{Endpoints: []string{settings.API.ListenAddress}, Genesis: document.Hash()})
	require.NoError(t, err)
	t.Cleanup(node.client.Close)
	return node
}

func (n *standaloneNode) startProcess(t *testing.T) {
	t.Helper()
	n.Process = startNodeProcess(t, n.release, n.home, filepath.Join(n.home, devnet.LogFileName))
}
