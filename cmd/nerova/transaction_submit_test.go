package main

import (
	"context"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestEarlySubmissionNamesTheStartOfTheValidity(t *testing.T) {
	network, node, transfer := startFakeNode(t)
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	keyPath, path := transfer[2], filepath.Join(t.TempDir(), "draft.json")
	var key struct {
		PublicKey string `json:"public_key"`
	}
	stdout, _ := requireExitCode(t, exitSuccess, "key", "show", keyPath, "--json")
	require.NoError(t, json.Unmarshal([]byte(stdout), &key))
	requireExitCode(t, exitSuccess, "transaction", "create", "transfer", "--signer", key.PublicKey, "--to", transfer[4], "--amount", "1", "--expires", "2h", "--output", path)
	requireExitCode(t, exitSuccess, "transaction", "sign", "--key", keyPath, path)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			if node.CountPending() > 0 {
				node.DeliverToPending(nodeinfo.Outcome{Refusal: protocol.NewRefusal(protocol.RefusalExpiryTooFar, "test")})
			}
		}
	}()
	_, stderr := requireExitCode(t, exitRefused, "transaction", "submit", path)
	require.Contains(t, stderr, "submit it then, or add --wait")
	require.Empty(t, node.ListReceived())
}

// haltedNode serves receipts, but no key statuses.
type haltedNode struct{ *apitest.Node }

func (haltedNode) ProveKeys(context.Context, []protocol.Hash, uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error) {
	return nil, nil, protocol.NewRefusal(protocol.RefusalUnavailable, "no quorum")
}

func TestResubmissionReturnsTheReceiptAlthoughKeysAreUnreadable(t *testing.T) {
	network, _, transfer := startFakeNode(t)
	network.CommitBlock(apitest.BlockOptions{NextVersion: 4})
	network.StartCommitting(5*time.Millisecond, apitest.BlockOptions{})
	keyPath, path := transfer[2], filepath.Join(t.TempDir(), "draft.json")
	key, err := keyfile.Load(keyPath)
	require.NoError(t, err)
	requireExitCode(t, exitSuccess, "transaction", "create", "transfer", "--signer", key.PublicKey().String(), "--to", transfer[4], "--amount", "1", "--payment-id", "rent", "--output", path)
	requireExitCode(t, exitSuccess, "transaction", "sign", "--key", keyPath, path)
	requireExitCode(t, exitSuccess, "transaction", "submit", path)

	t.Setenv("NEROVA_NODE", apitest.StartServer(t, haltedNode{network.AddNode()}).Address)
	stdout, _ := requireExitCode(t, exitSuccess, "transaction", "submit", path)
	require.Contains(t, stdout, "succeeded")
}
