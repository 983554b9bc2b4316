package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func TestOverrideKeepsAMarkThatProvesMissingBlocks(t *testing.T) {
	const home = "alpha"
	requireExitCode(t, exitSuccess, append(writeGenesisInputs(t), "genesis")...)
	requireExitCode(t, exitSuccess, "genesis", "install", "--home", home, "--hash", readGenesisHash(t, "genesis"), "genesis")
	key, document, err := datadir.LoadIdentity(home)
	require.NoError(t, err)
	opened, err := signer.Open(vfs.OS, config.SignerDirectory(home), config.Default().SigningMarkPath(home), key, document.Hash())
	require.NoError(t, err)
	_, err = opened.Execute(signer.Request{Ballots: []protocol.Ballot{{Version: 1, Height: 3, Type: protocol.VoteTimeout}}})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.NoError(t, os.RemoveAll(config.SignerDirectory(home)))

	override := []string{"fence", "override", "--home", home, "--" + acceptRiskFlag}
	_, stderr := requireExitCode(t, exitFailure, override...)
	require.Contains(t, stderr, "block 2 was committed")
	requireExitCode(t, exitSuccess, append(override, "--"+abandonFlag, "0")...)
}
