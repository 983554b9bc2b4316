package upgrade

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// reservationNode reports seven equal operators as live, of which at most two may stop.
type reservationNode struct {
	*apitest.Node
	network   *apitest.Network
	committee apitest.Committee
	ledger    *client.Client
	// blockTimeMs is the time of the last block, which is independent of the wall clock.
	blockTimeMs uint64
}

func (n *reservationNode) GetStatus() nodeinfo.Status {
	status := n.Node.GetStatus()
	status.PublicKey, status.Peers = n.committee.Set.At(0).PublicKey, nil
	for _, validator := range n.committee.Set.Validators()[1:] {
		status.Peers = append(status.Peers, nodeinfo.Peer{PublicKey: validator.PublicKey, IsConnected: true, IsLive: true, CanRelay: true})
	}
	return status
}

func startReservationNode(t *testing.T) *reservationNode {
	network := apitest.NewNetwork(t, 7)
	n := &reservationNode{Node: network.AddNode(), network: network, committee: network.GenesisCommittee}
	var validators []protocol.Validator
	for index, key := range n.committee.Keys {
		validators = append(validators, protocol.Validator{PublicKey: key.PublicKey(), Power: 1, Operator: fmt.Sprint("operator-", index)})
	}
	var err error
	n.committee.Set, err = protocol.NewValidatorSet(validators)
	require.NoError(t, err)
	n.blockTimeMs = uint64(time.Now().Add(-time.Minute).UnixMilli())
	network.CommitBlock(apitest.BlockOptions{TimeMs: n.blockTimeMs, NextCommittee: &n.committee, Writes: []trie.Entry{
		{Key: protocol.ComputeSystemKey(protocol.KeyValidators), Value: codec.Encode(n.committee.Set)},
	}})
	n.ledger, err = client.New(client.Config{
		Endpoints: []string{apitest.StartServer(t, n).Address}, Genesis: network.Genesis, HedgeDelay: time.Hour, RetryTimeout: time.Minute, MaxStateAge: time.Hour,
	})
	require.NoError(t, err)
	t.Cleanup(n.ledger.Close)
	return n
}

func (n *reservationNode) commitBlock(interval time.Duration) {
	n.blockTimeMs += uint64(interval.Milliseconds())
	n.network.CommitBlock(apitest.BlockOptions{TimeMs: n.blockTimeMs})
}

// countApprovedRestarts calls ReserveRestart concurrently for operatorIndexes, and commits their reservations in one block.
func (n *reservationNode) countApprovedRestarts(t *testing.T, operatorIndexes ...int) int {
	countSubmitted := func() int {
		isSubmitted := map[protocol.TransactionID]bool{}
		for _, transaction := range n.ListReceived() {
			isSubmitted[transaction.ID()] = true
		}
		return len(isSubmitted)
	}
	expectedCount := countSubmitted() + len(operatorIndexes)
	var group sync.WaitGroup
	var refusedCount atomic.Int64
	for _, index := range operatorIndexes {
		group.Go(func() {
			operators := []string{fmt.Sprint("operator-", index)}
			loadKey := func() (protocol.Signer, error) { return n.committee.Keys[index], nil }
			if refusal, err := ReserveRestart(t.Context(), n.ledger, loadKey, operators, operators); assert.NoError(t, err) && refusal != nil {
				assert.Contains(t, refusal.Reason, "reserved a restart")
				refusedCount.Add(1)
			}
		})
	}
	apitest.WaitUntil(t, func() bool { return countSubmitted()+int(refusedCount.Load()) == expectedCount })
	n.commitBlock(time.Millisecond)
	group.Wait()
	return len(operatorIndexes) - int(refusedCount.Load())
}

func TestOnlyTwoOfThreeConcurrentReservationsAreApproved(t *testing.T) {
	require.Equal(t, 2, startReservationNode(t).countApprovedRestarts(t, 0, 1, 2))
}

// The first two operators have an approval, and are still live when their reservations expire.
func TestStopAfterAnExpiredReservationKeepsAQuorum(t *testing.T) {
	n := startReservationNode(t)
	require.Equal(t, 2, n.countApprovedRestarts(t, 0, 1))
	n.commitBlock(ReservationLifetime)
	require.Zero(t, n.countApprovedRestarts(t, 2))

	n.commitBlock(time.Second)
	approvedCount := n.countApprovedRestarts(t, 2)
	knownissue.ExpectFailure(t, "a third restart is approved", func(t require.TestingT) {
		require.Zero(t, approvedCount, "a third restart is approved")
	})
}
