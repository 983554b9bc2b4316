package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

func requireInconclusiveRefusal(t *testing.T, expected protocol.RefusalCode, err error) {
	t.Helper()
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.NotErrorAs(t, err, new(*protocol.Refusal))
	var refusal *InconclusiveRefusalError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, err)
}

// newFalselyRefusingBehavior executes each transaction and answers with code.
func newFalselyRefusingBehavior(code protocol.RefusalCode) apitest.Behavior {
	return apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) {
		outcome.Receipt, outcome.Refusal, outcome.WasAdmitted = nil, &protocol.Refusal{Code: code}, false
	}}
}

func TestExecutedFirstSubmissionIsNeverReportedAsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.StartCommitting(testBlockInterval, apitest.BlockOptions{})
	for _, code := range []protocol.RefusalCode{
		protocol.RefusalMalformed, protocol.RefusalOversized, protocol.RefusalInvalidSignature, protocol.RefusalWrongNetwork,
		protocol.RefusalOverloaded, protocol.RefusalUnknownSender, protocol.RefusalFeatureNotActive,
	} {
		c.nodes[0].SetBehavior(newFalselyRefusingBehavior(code))
		ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, MaxOverloadRetries: -1})
		_, err := ledger.Submit(t.Context(), c.SignTransfers(1)[0], WithFirstSubmission())
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.NotErrorAs(t, err, new(*protocol.Refusal))
		require.ErrorContains(t, err, string(code))
	}
}

func TestFalseExpiryOfEveryNodeIsNotBelieved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.startNode(func(node *apitest.Node) api.Backend { return prunedNode{node} })
	c.commitBlocks(3)
	paid, unsent := c.payTransfer(), c.SignTransfers(1)[0]
	c.CommitBlock(apitest.BlockOptions{TimeMs: unsent.ID().ExpiryMs() + 1})
	for _, node := range c.nodes {
		node.SetBehavior(newRefusingBehavior(protocol.RefusalExpired))
	}
	ledger := c.newClient(Config{})
	c.requireReceipts(submitAll(t.Context(), ledger, protocol.Transactions{paid}), c.GenesisCommittee)
	_, err := ledger.Submit(t.Context(), unsent)
	requireRefusal(t, protocol.RefusalExpired, err)

	c.servers = c.servers[2:]
	_, err = c.newClient(Config{}).Submit(t.Context(), paid)
	requireInconclusiveRefusal(t, protocol.RefusalExpired, err)
	require.ErrorIs(t, err, ErrExpiryUnconfirmed)
}
