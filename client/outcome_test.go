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

func (c *cluster) payTransfer() *protocol.Transaction {
	transactions := c.SignTransfers(1)
	results := submitAll(c.t.Context(), c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), transactions)
	c.waitForPending(0, 1)
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
	return transactions[0]
}

func TestPaidTransactionIsNeverReportedAsRefused(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(*cluster){
		"down":        func(c *cluster) { c.servers[0].Stop() },
		"unavailable": func(c *cluster) { c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnavailable)) },
		"overloaded":  func(c *cluster) { c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalOverloaded)) },
		"unknown":     func(c *cluster) { c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalUnknown)) },
		"pruned":      func(c *cluster) { c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalPruned)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			paid := c.payTransfer()
			failNode(c)
			_, err := c.newClient(Config{RetryTimeout: time.Second}).Submit(t.Context(), paid)
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.NotErrorAs(t, err, new(*protocol.Refusal))
		})
	}
}

func TestRefusalThatDependsOnStateIsNotFinalForAResubmission(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	paid := c.payTransfer()
	for _, code := range []protocol.RefusalCode{
		protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset, protocol.RefusalFeatureNotActive, protocol.RefusalExpiryTooFar, "future_code",
	} {
		c.nodes[0].SetBehavior(newRefusingBehavior(code))
		_, err := c.newClient(Config{}).Submit(t.Context(), paid)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.NotErrorAs(t, err, new(*protocol.Refusal))
		var inconclusive *InconclusiveRefusalError
		require.ErrorAs(t, err, &inconclusive)
		require.Equal(t, code, inconclusive.Code)
	}
}

func TestResubmissionOfAnInactiveFormatEndsAsExpired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	transaction := c.SignTransfers(1)[0]
	c.CommitBlock(apitest.BlockOptions{TimeMs: transaction.ID().ExpiryMs() + 1})
	c.nodes[0].SetBehavior(newRefusingBehavior(protocol.RefusalFeatureNotActive))
	_, err := c.newClient(Config{}).Submit(t.Context(), transaction)
	requireRefusal(t, protocol.RefusalExpired, err)
}

func TestStoredReceiptIsReturnedWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	paid := c.payTransfer()
	c.servers[0].Stop()
	c.nodes[1].SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeCatchingUp, Refusal: &protocol.Refusal{Code: protocol.RefusalUnavailable}})
	c.nodes[2].SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeStarting})

	resubmitted, err := c.newClient(Config{}).Submit(t.Context(), paid)
	require.NoError(t, err)
	require.Equal(t, paid.ID(), resubmitted.Result.ID)
	watched, err := c.newClient(Config{}).WaitForReceipt(t.Context(), paid.ID())
	require.NoError(t, err)
	require.Equal(t, paid.ID(), watched.Result.ID)
}

// The transaction expires after the test's timeout, so "expired" cannot end the wait.
func TestRefusalAfterLostCopyIsReturnedBeforeTheExpiry(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(*apitest.Server){
		"killed": func(server *apitest.Server) { server.Stop() },
		"paused": func(server *apitest.Server) { server.IsPaused.Store(true) },
	} {
		for _, code := range []protocol.RefusalCode{protocol.RefusalUnknownSender, protocol.RefusalFeatureNotActive} {
			t.Run(name+" "+string(code), func(t *testing.T) {
				t.Parallel()
				c, key := newCluster(t, 2), protocol.GenerateKey()
				c.nodes[0].SetBehavior(apitest.Behavior{IsCensoring: true})
				c.nodes[1].SetBehavior(newRefusingBehavior(code))
				body := protocol.NewBody(c.Genesis, uint64(time.Now().Add(4*time.Minute).UnixMilli()), 0, protocol.Mint{Amount: protocol.NewAmount(1)}, key.PublicKey())
				if code == protocol.RefusalFeatureNotActive {
					body.Format.Version = 2
				}
				transaction, err := body.Sign(key)
				require.NoError(t, err)
				results := submitAll(t.Context(), c.newClient(Config{}), protocol.Transactions{transaction}, WithFirstSubmission())
				c.waitForPending(0, 1)
				failNode(c.servers[0])
				apitest.WaitUntil(t, func() bool { return len(c.nodes[1].ListReceived()) > 0 })
				require.Empty(t, results)

				c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(time.Now().UnixMilli()) + 2*admissionWindowMs})
				apitest.WaitUntil(t, func() bool { return len(results) > 0 })
				requireInconclusiveRefusal(t, code, (<-results).err)
			})
		}
	}
}

func TestExpiryFollowsBlockTime(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		c := newCluster(t, 2)
		c.servers[0].IsPaused.Store(true)
		blockTime := time.Now().Add(offset)
		c.CommitBlock(apitest.BlockOptions{TimeMs: uint64(blockTime.UnixMilli())})
		transaction, err := c.newClient(Config{}).Sign(protocol.Transfer{Amount: protocol.NewAmount(1)}, protocol.GenerateKey())
		require.NoError(t, err)
		require.WithinDuration(t, blockTime.Add(transactionValidity), time.UnixMilli(int64(transaction.ID().ExpiryMs())), time.Minute)
	}
}

func TestPaymentToKeyOfSmallOrderIsNotSigned(t *testing.T) {
	t.Parallel()
	transfer := protocol.Transfer{To: protocol.PublicKey{}.Address(), Amount: protocol.NewAmount(1)}
	_, err := newCluster(t, 1).newClient(Config{}).Sign(transfer, protocol.GenerateKey())
	require.ErrorContains(t, err, "anyone can spend")
}

func TestDeadlineOfAReadNamesTheLastFailure(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.servers[0].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := c.newClient(Config{}).GetBalance(ctx, protocol.Address{}, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, c.servers[0].Address)
}
