package main

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestRepetitionReplacesOnlyItsOwnFailureReceipt(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	var isUnfrozen atomic.Bool
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{Execute: func(*protocol.Transaction) (protocol.ResultCode, []trie.Entry) {
		if isUnfrozen.Load() {
			return protocol.ResultSucceeded, nil
		}
		return protocol.ResultFrozen, nil
	}})
	path := filepath.Join(t.TempDir(), "rent.receipts")
	runTransfer := func(expectedCode int, amount, keyIndex string) []byte {
		requireExitCode(t, expectedCode, append(transfer, amount, "--receipt", path, "--idempotency-key", strings.Repeat("1", 32)+":"+keyIndex)...)
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		return contents
	}

	failure := runTransfer(exitTransactionFailed, "1", "1")
	require.Equal(t, failure, runTransfer(exitUsage, "1", "2"))
	require.Equal(t, failure, runTransfer(exitUsage, "2", "1"))
	isUnfrozen.Store(true)
	success := runTransfer(exitSuccess, "1", "1")
	require.NotEqual(t, failure, success)
	isUnfrozen.Store(false)
	require.Equal(t, success, runTransfer(exitTransactionFailed, "1", "1"))

	require.NoError(t, os.Truncate(path, 0))
	require.NotEmpty(t, runTransfer(exitTransactionFailed, "1", "1"))
}
