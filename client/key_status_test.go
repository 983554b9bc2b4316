package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/trie"
)

func newKeyEntry(account protocol.Address, key protocol.IdempotencyKey, status keyed.Status) trie.Entry {
	var keyRange keyed.KeyRange
	keyRange.CloseKey(key.Index, status, 1)
	return trie.Entry{Key: keyed.ComputeStateKey(account, key), Value: codec.Encode(&keyRange)}
}

// openKeyForger claims that every idempotency key is open.
type openKeyForger struct{ *apitest.Node }

func (f openKeyForger) ProveKeys(_ context.Context, keys []protocol.Hash, _ uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error) {
	return slices.Repeat([]*trie.Proof{{}}, len(keys)), f.GetLastHeader(), nil
}

func TestKeyStatusesArePagedAndVerified(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	c.startNode(func(node *apitest.Node) api.Backend { return openKeyForger{node} })
	c.startNode(nil)
	account := protocol.Address{1}
	var keys []protocol.IdempotencyKey
	var expected []keyed.Status
	var writes []trie.Entry
	for index := range uint64(maxKeysPerCall + 5) {
		key, status := protocol.IdempotencyKey{Series: protocol.Series{1}, Index: index*keyed.RangeSize + 7}, keyed.Status(1+index%2)
		writes = append(writes, newKeyEntry(account, key, status))
		keys = append(keys, key, protocol.IdempotencyKey{Series: key.Series, Index: key.Index + 1}, protocol.IdempotencyKey{Series: protocol.Series{2}})
		expected = append(expected, status, keyed.StatusOpen, keyed.StatusOpen)
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})

	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	statuses, err := ledger.GetKeyStatuses(t.Context(), account, keys)
	require.NoError(t, err)
	for index, status := range expected {
		require.Equal(t, status, statuses[index].Status, keys[index])
	}
	status, err := ledger.GetKeyStatus(t.Context(), protocol.Address{2}, keys[0])
	require.NoError(t, err)
	require.Equal(t, keyed.StatusOpen, status.Status)
	_, err = ledger.GetKeyStatus(t.Context(), account, protocol.IdempotencyKey{})
	require.ErrorContains(t, err, "series")
}

// The only leaf near a large entry is that entry, so the proofs of absence contain it.
func TestKeyStatusResponseIsBoundedBesideLargeEntries(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	account := protocol.Address{1}
	request := &nerovav1.GetKeyStatusesRequest{Address: account.String()}
	var keys []protocol.IdempotencyKey
	var writes []trie.Entry
	for index := range byte(10) {
		key := protocol.IdempotencyKey{Series: protocol.Series{1, index}}
		neighbor := keyed.ComputeStateKey(account, key)
		neighbor[protocol.HashSize-1]++
		writes = append(writes, trie.Entry{Key: neighbor, Value: make([]byte, trie.MaxValueSize)})
		keys, request.IdempotencyKeys = append(keys, key), append(request.IdempotencyKeys, key.String())
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})

	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	response, err := ledger.endpoints[0].service.GetKeyStatuses(t.Context(), request)
	require.NoError(t, err)
	require.Less(t, proto.Size(response), 2<<20)
	statuses, err := ledger.GetKeyStatuses(t.Context(), account, keys)
	require.NoError(t, err)
	require.Len(t, statuses, len(keys))

	request.IdempotencyKeys = slices.Repeat(request.GetIdempotencyKeys()[:1], maxKeysPerCall+1)
	_, err = ledger.endpoints[0].service.GetKeyStatuses(t.Context(), request)
	require.ErrorContains(t, err, "129 keys, expected 1 to 128")
}

// proofCounter counts the keys for which a node builds proofs.
type proofCounter struct {
	*apitest.Node
	keyCount *atomic.Int64
}

func (c proofCounter) ProveKeys(ctx context.Context, keys []protocol.Hash, minHeight uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error) {
	c.keyCount.Add(int64(len(keys)))
	return c.Node.ProveKeys(ctx, keys, minHeight)
}

func TestKeysOfOneLeafShareAProof(t *testing.T) {
	t.Parallel()
	const keyCount = 20_000
	c, account, counter := newCluster(t, 0), protocol.Address{1}, new(atomic.Int64)
	c.startNode(func(node *apitest.Node) api.Backend { return proofCounter{node, counter} })
	keys, expected := make([]protocol.IdempotencyKey, keyCount), make([]keyed.Status, keyCount)
	var writes []trie.Entry
	for index := range keys {
		keys[index].Series = protocol.Series{1, byte(index), byte(index >> 8)}
		if index%7 < 2 {
			expected[index] = keyed.Status(1 + index%7)
			writes = append(writes, newKeyEntry(account, keys[index], expected[index]))
		}
	}
	c.CommitBlock(apitest.BlockOptions{Writes: writes})
	statuses, err := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}).GetKeyStatuses(t.Context(), account, keys)
	require.NoError(t, err)
	for index, status := range statuses {
		require.Equal(t, expected[index], status.Status, index)
		require.NotNil(t, status.Block, index)
	}
	require.Less(t, counter.Load(), int64(keyCount/5))
}
