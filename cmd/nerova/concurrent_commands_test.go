package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
)

func TestConcurrentSignersKeepEverySignature(t *testing.T) {
	network, _, _ := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	directory := t.TempDir()
	legsPath, draftPath := filepath.Join(directory, "legs.csv"), filepath.Join(directory, "draft.json")
	legs, create := "from,to,amount\n", []string{"transaction", "create", "settlement", "--file", legsPath, "--output", draftPath}
	var keyPaths []string
	for index := range 8 {
		keyPaths = append(keyPaths, filepath.Join(directory, fmt.Sprint(index, ".key")))
		stdout, _ := requireExitCode(t, exitSuccess, "key", "create", keyPaths[index], "--json")
		var key map[string]string
		require.NoError(t, json.Unmarshal([]byte(stdout), &key))
		legs, create = legs+fmt.Sprintf("%s,%s,1\n", key["address"], protocol.Address{1}), append(create, "--signer", key["public_key"])
	}
	require.NoError(t, os.WriteFile(legsPath, []byte(legs), 0o600))
	requireExitCode(t, exitSuccess, create...)

	var group sync.WaitGroup
	for _, keyPath := range keyPaths {
		group.Go(func() {
			assert.Equal(t, exitSuccess, runCommandLine(t.Context(), []string{"transaction", "sign", "--key", keyPath, draftPath}, io.Discard, io.Discard))
		})
	}
	group.Wait()

	draft, err := offline.LoadDraft(draftPath, network.Genesis)
	require.NoError(t, err)
	for _, signer := range draft.Body.Signers {
		require.True(t, draft.HasSignature(signer))
	}
}

func TestReceiptDoesNotReplaceAFileThatAppearedMeanwhile(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	path := filepath.Join(t.TempDir(), "shared.receipts")
	var group sync.WaitGroup
	group.Go(func() {
		assert.Eventually(t, func() bool { return len(node.ListReceived()) > 0 }, time.Minute, time.Millisecond)
		assert.NoError(t, os.WriteFile(path, []byte("another receipt"), 0o600))
		network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	})
	_, stderr := requireExitCode(t, exitSuccess, append(transfer, "1", "--receipt", path)...)
	group.Wait()

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "another receipt", string(contents))
	require.Contains(t, stderr, "--receipt was not written")
}

func TestOnlyOneOfTwoTransfersWithOneReceiptPathIsPaid(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	directory := t.TempDir()
	transfer = append(transfer, "1", "--receipt", filepath.Join(directory, "shared.receipts"))
	var exitCodes [2]int
	var group sync.WaitGroup
	for index := range exitCodes {
		group.Go(func() { exitCodes[index] = runCommandLine(t.Context(), transfer, io.Discard, io.Discard) })
	}
	require.Eventually(t, func() bool { return len(node.ListReceived()) > 0 }, time.Minute, time.Millisecond)
	network.StartCommitting(200*time.Millisecond, apitest.BlockOptions{})
	group.Wait()

	require.ElementsMatch(t, []int{exitSuccess, exitUsage}, exitCodes[:])
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
