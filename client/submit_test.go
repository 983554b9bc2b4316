package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestSubmissionsAreBatchedAndResubmissionReturnsTheSameReceipt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	transactions := c.SignTransfers(maxBatchEntries + 100)
	startedAt := time.Now()
	results := submitAll(t.Context(), ledger, transactions)
	c.waitForPending(0, len(transactions))
	require.LessOrEqual(t, c.nodes[0].CountBatches(), 2+int(time.Since(startedAt)/batchInterval)+requestBurst)
	c.CommitBlock(apitest.BlockOptions{ResultCode: protocol.ResultInsufficientFunds})
	receipts := map[protocol.TransactionID]*protocol.Receipt{}
	for _, receipt := range c.requireReceipts(results, c.GenesisCommittee) {
		require.Equal(t, protocol.ResultInsufficientFunds, receipt.Result.Code)
		receipts[receipt.Result.ID] = receipt
	}
	require.Len(t, receipts, len(transactions))
	require.Empty(t, c.nodes[1].ListReceived())

	resubmitted, err := ledger.Submit(t.Context(), transactions[7], WithEndpoint(1))
	require.NoError(t, err)
	require.Equal(t, receipts[transactions[7].ID()], resubmitted)
	watched, err := ledger.WaitForReceipt(t.Context(), transactions[8].ID())
	require.NoError(t, err)
	require.Equal(t, receipts[transactions[8].ID()], watched)
}

func TestInterleavedSubmissionsAndWaitsGetTheirOwnReceipts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.servers[0].IsPaused.Store(true)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	results := make(chan submitResult, 6)
	done := func(receipt *protocol.Receipt, err error) { results <- submitResult{receipt, err} }
	transactions := c.SignTransfers(3)
	for index, transaction := range transactions {
		ledger.dispatcher.startSubmission(t.Context(), &submission{id: transactions[2-index].ID(), done: done}, nil)
		ledger.SubmitAsync(t.Context(), transaction, done)
	}
	c.servers[0].IsPaused.Store(false)
	c.waitForPending(0, 6)
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
	require.Equal(t, transactions, c.nodes[0].ListReceived())
}

func TestBrokenConnectionFailsOverWithTheSameBytes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger, transactions := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), c.SignTransfers(20)
	results := submitAll(t.Context(), ledger, transactions)
	c.waitForPending(0, 20)
	c.servers[0].Stop()
	c.waitForPending(1, 20)
	require.ElementsMatch(t, transactions, c.nodes[1].ListReceived())
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestDrainingNodeIsSkippedAndStillDeliversEarlierReceipts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	earlier := submitAll(t.Context(), ledger, c.SignTransfers(5))
	c.waitForPending(0, 5)
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnavailable))
	refused := submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(1, 1)
	later := submitAll(t.Context(), ledger, c.SignTransfers(5))
	c.waitForPending(1, 6)
	c.commitBlocks(1)
	for _, results := range []chan submitResult{earlier, refused, later} {
		c.requireReceipts(results, c.GenesisCommittee)
	}
	require.Len(t, c.nodes[0].ListReceived(), 6)
	require.Len(t, c.nodes[1].ListReceived(), 6)
}

func TestStartingNodeGetsNoTransactionUntilItIsAvailable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.nodes[0].SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeStarting})
	ledger := c.newClient(Config{})
	c.settleTransfers(ledger, 3)
	require.Empty(t, c.nodes[0].ListReceived())
	c.nodes[0].SetBehavior(apitest.Behavior{})
	apitest.WaitUntil(t, func() bool {
		c.settleTransfers(ledger, 1)
		return len(c.nodes[0].ListReceived()) > 0
	})
}

func TestPausedNodeIsHedgedAndAvoidedUntilItResponds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: time.Second})
	require.NoError(t, ledger.Connect(t.Context()))
	c.servers[0].IsPaused.Store(true)
	// The budget alone would need more than the timeout of waitForPending.
	results := submitAll(t.Context(), ledger, c.SignTransfers(1500))
	c.waitForPending(1, 1500)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.requireReceipts(results, c.GenesisCommittee)
	for deadline := time.Now().Add(3 * ledger.config.computeBackoff()); time.Now().Before(deadline); {
		c.settleTransfers(ledger, 1)
	}
	require.LessOrEqual(t, len(c.nodes[0].ListReceived()), 1500)

	c.servers[0].IsPaused.Store(false)
	apitest.WaitUntil(t, func() bool {
		c.settleTransfers(ledger, 1)
		return len(c.nodes[0].ListReceived()) > 1500
	})
}

func TestCensoringNodeIsDetectedThroughBudgetedHedges(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
	c.settleTransfers(c.newClient(Config{HedgeDelay: time.Second}), 500)
	require.Less(t, c.nodes[1].CountBatches(), 100, "expected the remaining transactions to move together")
}

func TestSlowNetworkCausesOnlyBudgetedHedges(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{})
	transactions, startedAt := c.SignTransfers(1000), time.Now()
	results := submitAll(t.Context(), ledger, transactions)
	c.waitForPending(1, 5)
	hedgeCount := len(c.nodes[1].ListReceived())
	tickCount := int((time.Since(startedAt)-DefaultHedgeDelay)/ledger.config.computeTickInterval()) + 1
	require.LessOrEqual(t, hedgeCount, tickCount*hedgesPerTick)
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestCancellationCloseAndInFlightLimit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger := c.newClient(Config{MaxInFlight: 2})
	ctx, cancel := context.WithCancel(t.Context())
	canceled, closed := submitAll(ctx, ledger, c.SignTransfers(1)), submitAll(t.Context(), ledger, c.SignTransfers(1))
	requireRefusal(t, protocol.RefusalOverloaded, (<-submitAll(ctx, ledger, c.SignTransfers(1), WithFirstSubmission())).err)
	require.ErrorContains(t, (<-submitAll(ctx, ledger, c.SignTransfers(1), WithEndpoint(1))).err, "endpoint index is 1")
	cancel()
	require.ErrorIs(t, (<-canceled).err, context.Canceled)
	ledger.Close()
	require.ErrorIs(t, (<-closed).err, ErrClosed)
	require.ErrorIs(t, (<-submitAll(t.Context(), ledger, c.SignTransfers(1))).err, ErrClosed)
	_, err := ledger.GetAssets(t.Context())
	require.ErrorIs(t, err, ErrClosed)
}

func TestDisputeIsReportedAndIsNotFinal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	disputed := make(chan struct{})
	results := submitAll(t.Context(), c.newClient(Config{}), c.SignTransfers(1), WithDisputeHandler(func() { close(disputed) }))
	c.waitForPending(0, 1)
	c.nodes[0].DeliverToPending(nodeinfo.Outcome{IsDisputed: true})
	c.nodes[0].DeliverToPending(nodeinfo.Outcome{IsDisputed: true})
	<-disputed
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}
