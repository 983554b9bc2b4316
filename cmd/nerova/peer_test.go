package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/protocol"
)

func TestPeerAddRefusesAKeyThatMayBeMistyped(t *testing.T) {
	requireExitCode(t, exitSuccess, append(writeGenesisInputs(t), "genesis")...)
	requireExitCode(t, exitSuccess, "genesis", "install", "--home", "alpha", "--hash", readGenesisHash(t, "genesis"), "genesis")
	key := protocol.GenerateKey().PublicKey()
	checksummed := protocol.ChecksummedKey(key).String()
	mistyped := checksummed[:len(checksummed)-8] + protocol.ChecksummedKey{}.String()[len(checksummed)-8:]
	for text, expected := range map[string]string{key.String(): "has no checksum", key.String() + "@peer.test:1": "has no checksum", mistyped: "invalid checksum"} {
		_, stderr := requireExitCode(t, exitUsage, "peer", "add", "--home", "alpha", text)
		require.Contains(t, stderr, expected)
	}
	founder, err := setup.LoadDescriptor(filepath.Join("bravo", setup.DescriptorFileName))
	require.NoError(t, err)
	for _, text := range []string{checksummed, key.String() + "@peer.test:1", founder.PublicKey.String() + "@founder.test:1"} {
		requireExitCode(t, exitSuccess, "peer", "add", "--home", "alpha", text)
	}
	settings, err := config.Load("alpha")
	require.NoError(t, err)
	require.ElementsMatch(t, []config.PeerNode{{PublicKey: key, Address: "peer.test:1"}, {PublicKey: founder.PublicKey, Address: "founder.test:1"}}, settings.Peer.Nodes)
}
