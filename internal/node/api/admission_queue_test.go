package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// slowDiskNode sends a channel for the state read of each batch, which ends when that channel is closed.
type slowDiskNode struct {
	*apitest.Node
	reads chan chan struct{}
}

func (n slowDiskNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	readDone := make(chan struct{})
	n.reads <- readDone
	options.Sequencer.FinishVerification()
	<-readDone
	return n.Node.Submit(encoded, deliver, options)
}

func TestRequestsOfAStreamReadTheStateConcurrentlyAndAreAdmittedInOrder(t *testing.T) {
	t.Parallel()
	const requestCount, batchSize = 20, 100
	f := newFixture(t, nil)
	node := slowDiskNode{f.node, make(chan chan struct{}, requestCount)}
	limits := api.NewDefaultLimits()
	limits.MaxParallelism = 1 // The reads then begin in the order of the requests.
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, node, config.API{}, limits).Address
	call, expected := f.openStream(f.newService("")), f.encodeTransfers(requestCount*batchSize)
	for batch := range slices.Chunk(expected, batchSize) {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: batch}))
	}
	var reads []chan struct{}
	for range requestCount {
		reads = append(reads, <-node.reads)
	}
	for _, readDone := range slices.Backward(reads) {
		require.Zero(t, f.node.CountPending())
		close(readDone)
	}
	f.waitForPending(len(expected))
	for index, transaction := range f.node.ListReceived() {
		require.Equal(t, expected[index], transaction.Bytes())
	}
}

// slowVerifyingNode sends a channel for the verification of each batch, which ends when that channel is closed.
type slowVerifyingNode struct {
	*apitest.Node
	verifications chan chan struct{}
}

func (n slowVerifyingNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	verificationDone := make(chan struct{})
	n.verifications <- verificationDone
	<-verificationDone
	return n.Node.Submit(encoded, deliver, options)
}

func TestRequestsOfAStreamAreVerifiedConcurrentlyAndAdmittedInOrder(t *testing.T) {
	t.Parallel()
	const groupCount, batchSize = 3, 100
	f, limits := newFixture(t, nil), api.NewDefaultLimits()
	limits.MaxParallelism = 4
	node := slowVerifyingNode{f.node, make(chan chan struct{}, groupCount*limits.MaxParallelism)}
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, node, config.API{}, limits).Address
	call, expected := f.openStream(f.newService("")), f.encodeTransfers(cap(node.verifications)*batchSize)
	for batch := range slices.Chunk(expected, batchSize) {
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: batch}))
	}
	for range groupCount {
		var group []chan struct{}
		for range limits.MaxParallelism {
			group = append(group, <-node.verifications)
		}
		require.Empty(t, node.verifications)
		for _, verificationDone := range slices.Backward(group) {
			close(verificationDone)
		}
	}
	f.waitForPending(len(expected))
	for index, transaction := range f.node.ListReceived() {
		require.Equal(t, expected[index], transaction.Bytes())
	}
}
