package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func TestSignerOfAnotherAccountMustNameThePayer(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4, Writes: newSignerWrites(t, protocol.Address{2}, transfer[2])})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	sharedAccount := protocol.Address{2}.String()
	requireExitCode(t, exitSuccess, append(transfer, "1", "--from", sharedAccount)...)
	receivedCount := len(node.ListReceived())

	for _, arguments := range [][]string{append(transfer, "1", "--payment-id", "rent"), append(transfer[:3:3], "--file", "/dev/null")} {
		_, stderr := requireExitCode(t, exitUsage, arguments...)
		require.Contains(t, stderr, "this key was also used for account "+sharedAccount)
	}
	require.Len(t, node.ListReceived(), receivedCount)
	requireExitCode(t, exitSuccess, append(transfer, "1")...)
}

func TestSignerOnAnotherMachineMustNameThePayer(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4, Writes: newSignerWrites(t, protocol.Address{2}, transfer[2])})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	transfer = append(transfer, "1", "--idempotency-key", strings.Repeat("1", 32)+":0")
	requireExitCode(t, exitSuccess, append(transfer, "--from", protocol.Address{2}.String())...)

	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	exitCode := runCommandLine(t.Context(), transfer, io.Discard, io.Discard)
	knownissue.ExpectFailure(t, "the signer's own account paid", func(t require.TestingT) {
		require.NotEqual(t, exitSuccess, exitCode, "the signer's own account paid")
	})
}

func TestOfflineSignerOfAnotherAccountMustNameThePayer(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	key, err := keyfile.Load(transfer[2])
	require.NoError(t, err)
	sharedAccount, draftPath := protocol.GenerateKey().PublicKey().Address(), filepath.Join(t.TempDir(), "draft.json")
	signers, err := protocol.NewSignerSet(1, key.PublicKey())
	require.NoError(t, err)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4, Writes: []trie.Entry{{Key: protocol.ComputeSignersKey(sharedAccount), Value: codec.Encode(signers)}}})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	requireExitCode(t, exitSuccess, append([]string{"transaction", "create", "transfer", "--from", sharedAccount.String(),
		"--signer", key.PublicKey().String(), "--output", draftPath}, append(transfer[3:], "1")...)...)

	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	requireExitCode(t, exitSuccess, "transaction", "sign", "--key", transfer[2], draftPath)
	_, stderr := requireExitCode(t, exitUsage, append(transfer, "1", "--idempotency-key", strings.Repeat("1", 32)+":0")...)
	require.Contains(t, stderr, sharedAccount.String())
}

func TestWrongAccountIsIgnoredUntilTheKeySignsForIt(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	requireExitCode(t, exitUsage, append(transfer, "invalid", "--from", protocol.Address{2}.String())...)

	transfer = append(transfer, "1", "--idempotency-key", strings.Repeat("1", 32)+":0")
	requireExitCode(t, exitSuccess, transfer...)
	network.CommitBlock(apitest.BlockOptions{Writes: newSignerWrites(t, protocol.Address{2}, transfer[2])})
	_, stderr := requireExitCode(t, exitUsage, transfer...)
	require.Contains(t, stderr, "--from is required")
}

func newSignerWrites(t *testing.T, account protocol.Address, keyPath string) []trie.Entry {
	key, err := keyfile.Load(keyPath)
	require.NoError(t, err)
	signers, err := protocol.NewSignerSet(1, key.PublicKey())
	require.NoError(t, err)
	return []trie.Entry{{Key: protocol.ComputeSignersKey(account), Value: codec.Encode(signers)}}
}
