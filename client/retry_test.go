package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func TestRefusalOfCurrentNodeIsReturned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	for _, code := range []protocol.RefusalCode{protocol.RefusalFeatureNotActive, protocol.RefusalUnknownSender, "future_code"} {
		c.nodes[0].SetBehavior(newRefusingBehavior(code))
		_, err := ledger.Submit(t.Context(), c.SignTransfers(1)[0], WithFirstSubmission())
		requireInconclusiveRefusal(t, code, err)
	}
	require.Empty(t, c.nodes[1].ListReceived())
}

func TestRefusalsThatFailOver(t *testing.T) {
	t.Parallel()
	behind := newRefusingBehavior(protocol.RefusalUnknownSender)
	behind.Lag = 1
	for name, behavior := range map[string]apitest.Behavior{
		"node behind the verified height": behind,
		"overloaded":                      {Refusal: &protocol.Refusal{Code: protocol.RefusalOverloaded, RetryAfter: time.Hour}},
		"unknown":                         newRefusingBehavior(protocol.RefusalUnknown),
		"permission_denied":               newRefusingBehavior(protocol.RefusalPermissionDenied),
		"false expired":                   newRefusingBehavior(protocol.RefusalExpired),
		"false invalid_signature":         newRefusingBehavior(protocol.RefusalInvalidSignature),
		"false malformed":                 newRefusingBehavior(protocol.RefusalMalformed),
		"false oversized":                 newRefusingBehavior(protocol.RefusalOversized),
		"false wrong_network":             newRefusingBehavior(protocol.RefusalWrongNetwork),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, Checkpoint: new(c.CommitBlock(apitest.BlockOptions{}))})
			c.nodes[0].SetBehavior(behavior)
			results := submitAll(t.Context(), ledger, c.SignTransfers(1))
			c.waitForPending(1, 1)
			c.commitBlocks(1)
			c.requireReceipts(results, c.GenesisCommittee)
			require.Len(t, c.nodes[0].ListReceived(), 1)
		})
	}
}

func TestOverloadRetriesAreBounded(t *testing.T) {
	t.Parallel()
	for maxRetries, expectedCopies := range map[int]int{-1: 1, 0: 1 + DefaultMaxOverloadRetries, 1: 2} {
		c := newCluster(t, 1)
		c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalOverloaded))
		_, err := c.newClient(Config{MaxOverloadRetries: maxRetries}).Submit(t.Context(), c.SignTransfers(1)[0], WithFirstSubmission())
		requireInconclusiveRefusal(t, protocol.RefusalOverloaded, err)
		require.Len(t, c.nodes[0].ListReceived(), expectedCopies)
	}
}

func TestUnreachableNodesAreUnavailableAfterRetryTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	for _, server := range c.servers {
		server.IsPaused.Store(true)
	}
	ledger := c.newClient(Config{HedgeDelay: 50 * time.Millisecond, RetryTimeout: 200 * time.Millisecond})
	_, err := ledger.Submit(t.Context(), c.SignTransfers(1)[0], WithFirstSubmission())
	requireRefusal(t, protocol.RefusalUnavailable, err)
	_, err = ledger.GetAssets(t.Context())
	requireRefusal(t, protocol.RefusalUnavailable, err)
}

func TestPinnedSubmissionDoesNotFailOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalUnavailable))
	_, err := c.newClient(Config{RetryTimeout: 200 * time.Millisecond}).Submit(t.Context(), c.SignTransfers(1)[0], WithOnlyEndpoint(1), WithFirstSubmission())
	requireInconclusiveRefusal(t, protocol.RefusalUnavailable, err)
	require.Empty(t, c.nodes[0].ListReceived())
}

// startOrphanedSubmission lets node 0 admit a transaction and fail, and returns
// once node 1, which refuses the transaction, is asked to watch its ID.
func startOrphanedSubmission(t *testing.T, failNode func(*cluster)) (*cluster, protocol.TransactionID, chan submitResult) {
	c := newCluster(t, 2)
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalFeatureNotActive))
	transactions := c.SignTransfers(1)
	ledger := c.newClient(Config{RetryTimeout: 2 * time.Second})
	require.NoError(t, ledger.Connect(t.Context()))
	results := submitAll(t.Context(), ledger, transactions)
	c.waitForPending(0, 1)
	failNode(c)
	c.waitForPending(1, 1)
	require.Empty(t, results)
	return c, transactions[0].ID(), results
}

func TestRefusalIsWithheldWhileAnAdmittedCopyMayCommit(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(*cluster){
		"broken connection": func(c *cluster) { c.servers[0].Stop() },
		"unavailable after admission": func(c *cluster) {
			c.nodes[0].SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeDiverged})
			c.nodes[0].DeliverToPending(nodeinfo.Outcome{Refusal: &protocol.Refusal{Code: protocol.RefusalUnavailable}, WasAdmitted: true})
		},
	} {
		t.Run(name+" then receipt", func(t *testing.T) {
			t.Parallel()
			c, _, results := startOrphanedSubmission(t, failNode)
			c.commitBlocks(1)
			c.requireReceipts(results, c.GenesisCommittee)
		})
		t.Run(name+" then expiry", func(t *testing.T) {
			t.Parallel()
			c, id, results := startOrphanedSubmission(t, failNode)
			c.CommitBlock(apitest.BlockOptions{TimeMs: id.ExpiryMs() + 1})
			requireRefusal(t, protocol.RefusalExpired, (<-results).err)
		})
	}
}

func TestRefusalOfHedgeIsWithheldWhileTheFirstCopyIsPending(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalUnknownSender))
	ledger := c.newClient(Config{HedgeDelay: time.Second})
	require.NoError(t, ledger.Connect(t.Context()))
	results := submitAll(t.Context(), ledger, c.SignTransfers(1))
	apitest.WaitUntil(t, func() bool {
		ledger.dispatcher.mutex.Lock()
		defer ledger.dispatcher.unlock()
		for s := range ledger.dispatcher.iterateSubmissions {
			return s.isRefusalFinal
		}
		return true
	})
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestExpiryIsCheckedAtASecondNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger, transactions := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), c.SignTransfers(2)
	results := submitAll(t.Context(), ledger, transactions[:1])
	c.waitForPending(0, 1)
	c.commitBlocks(1)
	expected := c.requireReceipts(results, c.GenesisCommittee)[0]
	c.CommitBlock(apitest.BlockOptions{TimeMs: transactions[0].ID().ExpiryMs() + 1})
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalExpired))

	actual, err := ledger.Submit(t.Context(), transactions[0])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = ledger.Submit(t.Context(), transactions[1])
	requireRefusal(t, protocol.RefusalExpired, err)
	require.Equal(t, transactions, c.nodes[1].ListReceived())
}

func TestFalseExpiryWaitsForAnUnavailableSecondNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	ledger, transactions := c.newClient(Config{}), c.SignTransfers(1)
	results := submitAll(t.Context(), ledger, transactions)
	c.waitForPending(0, 1)
	c.commitBlocks(1)
	expected := c.requireReceipts(results, c.GenesisCommittee)
	c.CommitBlock(apitest.BlockOptions{TimeMs: transactions[0].ID().ExpiryMs() + 1})
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalExpired))
	c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalUnavailable))

	receivedCount := len(c.nodes[1].ListReceived())
	results = submitAll(t.Context(), ledger, transactions)
	apitest.WaitUntil(t, func() bool { return len(results) > 0 || len(c.nodes[1].ListReceived()) > receivedCount+1 })
	c.nodes[1].SetBehavior(apitest.Behavior{})
	require.Equal(t, expected, c.requireReceipts(results, c.GenesisCommittee))
}

func TestInactiveFeatureIsReportedOnceLaterBlocksLackIt(t *testing.T) {
	t.Parallel()
	for _, nextVersion := range []protocol.Version{1, 2} {
		c, key := newCluster(t, 2), protocol.GenerateKey()
		c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
		c.nodes[1].SetBehavior(newRefusingBehavior(protocol.RefusalFeatureNotActive))
		transaction, err := protocol.Body{
			Format: protocol.Format{Version: 2}, Genesis: c.Genesis, Signers: []protocol.PublicKey{key.PublicKey()},
			ExpiryMs: uint64(time.Now().Add(4 * time.Minute).UnixMilli()),
		}.Sign(key)
		require.NoError(t, err)
		ledger := c.newClient(Config{})
		results := submitAll(t.Context(), ledger, protocol.Transactions{transaction}, WithFirstSubmission())
		c.waitForPending(0, 1)
		c.servers[0].Stop()
		c.waitForPending(1, 1)
		require.Empty(t, results)
		c.nodes[1].SetBehavior(apitest.Behavior{})
		c.StartCommitting(testBlockInterval, apitest.BlockOptions{NextVersion: nextVersion})
		if nextVersion == 1 {
			requireInconclusiveRefusal(t, protocol.RefusalFeatureNotActive, (<-results).err)
			continue
		}
		// The feature is active, so the lost copy may commit, and the client sends another.
		c.requireReceipts(results, c.GenesisCommittee)
	}
}

func TestOverloadBacklogIsBounded(t *testing.T) {
	t.Parallel()
	const excessCount = 10
	c := newCluster(t, 1)
	c.nodes[0].SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalOverloaded, RetryAfter: time.Hour}})
	ledger := c.newClient(Config{MaxOverloadRetries: 1, HedgeDelay: time.Hour, RetryTimeout: time.Hour})
	results := submitAll(t.Context(), ledger, slices.Repeat(c.SignTransfers(1), backlogPerOverloadRetry+excessCount))
	for range excessCount {
		requireInconclusiveRefusal(t, protocol.RefusalOverloaded, (<-results).err)
	}
	ledger.dispatcher.handleTick()
	require.Empty(t, results)
}

func TestOverloadBacklogOfFirstSubmissionsIsBounded(t *testing.T) {
	t.Parallel()
	const excessCount = 10
	c := newCluster(t, 1)
	c.nodes[0].SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalOverloaded, RetryAfter: time.Hour}})
	ledger := c.newClient(Config{MaxOverloadRetries: 1, HedgeDelay: time.Hour, RetryTimeout: time.Hour})
	results := submitAll(t.Context(), ledger, slices.Repeat(c.SignTransfers(1), backlogPerOverloadRetry+excessCount), WithFirstSubmission())
	for range excessCount {
		// The refusal is final only if the transaction had not been sent yet, which depends on the schedule.
		if err := (<-results).err; errors.Is(err, ErrOutcomeUnknown) {
			requireInconclusiveRefusal(t, protocol.RefusalOverloaded, err)
		} else {
			requireRefusal(t, protocol.RefusalOverloaded, err)
		}
	}
	ledger.dispatcher.handleTick()
	require.Empty(t, results)
}

func TestSubstituteIsTheNearestNode(t *testing.T) {
	t.Parallel()
	const nearestIndex = 3
	c := newCluster(t, 6)
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	for _, handshake := range ledger.dispatcher.openAllStreams() {
		<-handshake
	}
	for index, e := range ledger.endpoints {
		require.Less(t, e.roundTrip.getMinimum(), unknownRoundTrip)
		if index != nearestIndex {
			e.roundTrip.minimum.Store(int64(time.Minute))
		}
	}
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnavailable))
	submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(nearestIndex, 1)
}

func TestSubstituteIsNotAnIdleNodeThatAlsoFailed(t *testing.T) {
	t.Parallel()
	const nodeCount, healthyIndex = 8, 5
	c := newCluster(t, nodeCount)
	ledger := c.newClient(Config{HedgeDelay: 4 * time.Second})
	require.NoError(t, ledger.Connect(t.Context()))
	for index, server := range c.servers {
		server.IsPaused.Store(index != healthyIndex)
	}
	submitAll(t.Context(), ledger, c.SignTransfers(1))
	c.waitForPending(healthyIndex, 1)
	ledger.dispatcher.mutex.Lock()
	defer ledger.dispatcher.unlock()
	require.Len(t, slices.Collect(ledger.dispatcher.iterateSubmissions)[0].attempts, 2)
}

func TestRecoveredNodeGetsTrafficAfterItsWarmUp(t *testing.T) {
	t.Parallel()
	d, now := newCluster(t, 2).newClient(Config{}).dispatcher, time.Now()
	recovered, substitute := d.endpoints[0], d.endpoints[1]
	recovered.substitute, recovered.warmAt = substitute, now.Add(time.Second)
	require.Same(t, substitute, d.selectEndpoint(&submission{}, now))
	require.Same(t, recovered, d.selectEndpoint(&submission{}, recovered.warmAt))
}
