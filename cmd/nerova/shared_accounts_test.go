package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestSignerOfAnotherAccountMustNameThePayer(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	sharedAccount := protocol.Address{2}.String()
	requireExitCode(t, exitSuccess, append(transfer, "1", "--from", sharedAccount)...)
	receivedCount := len(node.ListReceived())

	for _, arguments := range [][]string{append(transfer, "1", "--payment-id", "rent"), append(transfer[:3:3], "--file", "/dev/null")} {
		_, stderr := requireExitCode(t, exitUsage, arguments...)
		require.Contains(t, stderr, "this key also signs for account "+sharedAccount)
	}
	require.Len(t, node.ListReceived(), receivedCount)
	requireExitCode(t, exitSuccess, append(transfer, "1")...)
}

func TestSignerOnAnotherMachineMustNameThePayer(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	transfer = append(transfer, "1", "--idempotency-key", strings.Repeat("1", 32)+":0")
	requireExitCode(t, exitSuccess, append(transfer, "--from", protocol.Address{2}.String())...)

	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	exitCode := runCommandLine(t.Context(), transfer, io.Discard, io.Discard)
	knownissue.ExpectFailure(t, "the signer's own account paid", func(t require.TestingT) {
		require.NotEqual(t, exitSuccess, exitCode, "the signer's own account paid")
	})
}
