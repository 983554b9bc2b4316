package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// blockingVerifierNode counts the batches of two entries, whose verification lasts until done is closed.
type blockingVerifierNode struct {
	*apitest.Node
	blockedCount *atomic.Int64
	done         <-chan struct{}
}

func (n blockingVerifierNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	if len(encoded) == 2 {
		n.blockedCount.Add(1)
		<-n.done
	}
	return n.Node.Submit(encoded, deliver, options)
}

func TestSmallBatchesOfAClientAreVerifiedWithinItsParallelism(t *testing.T) {
	t.Parallel()
	const streamCount = 20
	f, limits := newFixture(t, nil), api.NewDefaultLimits()
	limits.MaxParallelism = 2
	node := blockingVerifierNode{f.node, new(atomic.Int64), t.Context().Done()}
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, node, config.API{TokensFile: createCredentials(t).TokensFile}, limits).Address
	for range streamCount {
		request := &nerovav1.SettleRequest{Transactions: f.encodeTransfers(2), TransactionIds: f.listUncommittedIDs(1)}
		require.NoError(t, f.openStream(f.newService("first")).Send(request))
	}
	apitest.WaitUntil(t, func() bool {
		return f.node.CountWatched() == streamCount && node.blockedCount.Load() >= int64(limits.MaxParallelism)
	})
	require.NoError(t, f.openStream(f.newService("second")).Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	apitest.WaitUntil(t, func() bool { return len(f.node.ListReceived()) == 1 })
	require.EqualValues(t, limits.MaxParallelism, node.blockedCount.Load())
}

// sharingNode reports the option SharesSignatures of each batch, and refuses a batch of two for its signatures.
type sharingNode struct {
	*apitest.Node
	isShared chan<- bool
}

func (n sharingNode) Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) func() {
	if n.isShared <- options.SharesSignatures; len(encoded) != 2 {
		return n.Node.Submit(encoded, deliver, options)
	}
	refusal := &protocol.Refusal{Code: protocol.RefusalInvalidSignature}
	deliver([]nodeinfo.Outcome{{Refusal: refusal}, {Index: 1, Refusal: refusal}})
	return func() {}
}

func TestOnlyClientsWithValidSignaturesShareBatches(t *testing.T) {
	t.Parallel()
	f, isShared := newFixture(t, nil), make(chan bool, 1)
	f.baseURL = "http://" + apitest.StartConfiguredServer(t, sharingNode{f.node, isShared}, config.API{TokensFile: createCredentials(t).TokensFile}, api.NewDefaultLimits()).Address
	submit := func(clientName string, count int) bool {
		done := make(chan error, 1)
		go func() {
			_, err := f.newService(clientName).SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: f.encodeTransfers(count)})
			done <- err
		}()
		apitest.WaitUntil(t, func() bool {
			f.CommitBlock(apitest.BlockOptions{})
			return len(done) > 0
		})
		require.NoError(t, <-done)
		return <-isShared
	}
	require.False(t, submit("first", 1))
	require.False(t, submit("second", 1))
	require.False(t, submit("first", nodeinfo.MaxSharedRequestSize+1))
	require.True(t, submit("first", 2))
	require.False(t, submit("first", 1))
	require.True(t, submit("second", 1))
}

// refusingNode refuses the first entry of each batch after it has checked signatureCount signatures.
type refusingNode struct {
	*apitest.Node
	code           protocol.RefusalCode
	signatureCount int
}

func (n refusingNode) Submit(_ [][]byte, deliver func([]nodeinfo.Outcome), _ nodeinfo.SubmitOptions) func() {
	deliver([]nodeinfo.Outcome{{Refusal: &protocol.Refusal{Code: n.code}, CheckedSignatureCount: n.signatureCount}})
	return func() {}
}

func TestRefusedTransactionIsChargedForEachCheckedSignature(t *testing.T) {
	t.Parallel()
	const signatureCount = 1000
	for _, code := range []protocol.RefusalCode{protocol.RefusalInvalidSignature, protocol.RefusalOverloaded} {
		f, limits := newFixture(t, nil), api.NewDefaultLimits()
		limits.GetSpareCoreCount = func() float64 { return 1e-8 }
		server := apitest.StartConfiguredServer(t, refusingNode{f.node, code, signatureCount}, config.API{}, limits)
		f.baseURL = "http://" + server.Address
		_, err := f.newService("").SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: f.encodeTransfers(1)})
		require.NoError(t, err)
		require.Greater(t, server.GetCPUBacklog(""), signatureCount*5*time.Microsecond, code)
	}
}

func (f *fixture) listUncommittedIDs(count int) (hexIDs []string) {
	for _, transaction := range f.SignTransfers(count) {
		hexIDs = append(hexIDs, transaction.ID().String())
	}
	return hexIDs
}

func TestPollOfUncommittedIDsIsChargedForEachID(t *testing.T) {
	t.Parallel()
	const idCount = 2000
	f := newBusyFixture(t)
	response, err := f.newService("first").WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: f.listUncommittedIDs(idCount), TimeoutMs: 1})
	require.NoError(t, err)
	require.Len(t, response.GetPendingEntryIndexes(), idCount)
	require.Greater(t, f.server.GetCPUBacklog("first"), idCount*time.Microsecond)
}

func TestCallsThatCannotSubmitAddNothingToTheDebtOfSubmissions(t *testing.T) {
	t.Parallel()
	f := newBusyFixture(t)
	service, transfers := f.newService("first"), f.SignTransfers(1)
	call := f.openStream(service)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: [][]byte{transfers[0].Bytes()}}))
	f.waitForPending(1)
	f.CommitBlock(apitest.BlockOptions{})
	_, err := receiveOutcomes(call)
	require.NoError(t, err)
	f.server.ExhaustReadShare("first")

	hexIDs := []string{transfers[0].ID().String()}
	_, err = service.GetHeartbeat(t.Context(), &nerovav1.GetHeartbeatRequest{})
	require.NoError(t, err)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{TransactionIds: hexIDs}))
	_, err = receiveOutcomes(call)
	require.NoError(t, err)
	_, err = service.WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: hexIDs})
	require.NoError(t, err)
	require.False(t, f.server.HasDelayedSubmissions("first"))
}

func TestTransactionsOfAStreamDoNotWaitForItsEarlierIDs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.baseURL = "http://" + apitest.StartServer(t, blockingLookupNode{f.node, t.Context().Done()}).Address
	call := f.openStream(f.newService(""))
	require.NoError(t, call.Send(&nerovav1.SettleRequest{TransactionIds: f.listUncommittedIDs(1)}))
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
	f.waitForPending(1)
}

// blockingLookupNode looks up no ID until done is closed.
type blockingLookupNode struct {
	*apitest.Node
	done <-chan struct{}
}

func (n blockingLookupNode) Watch([]protocol.TransactionID, func([]nodeinfo.Outcome), nodeinfo.BlockLoadLimit) func() {
	<-n.done
	return func() {}
}
