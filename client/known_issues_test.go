package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestAbandonedBlockAboveTheCheckpointIsRejected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	trusted := c.CommitBlock(apitest.BlockOptions{})
	c.commitBlocks(1)
	abandoned := c.CommitBlock(apitest.BlockOptions{}).Header
	abandoned.ParentHash[0]++
	ledger := c.newClient(Config{TrustedBlock: &TrustedBlock{Height: 1, Hash: trusted.Certificate.BlockHash}})
	err := checkHeader(t, ledger, 0, c.forgeHeader(abandoned, c.GenesisCommittee))
	knownissue.ExpectFailure(t, "verified an abandoned block", func(t require.TestingT) {
		require.Error(t, err, "verified an abandoned block")
	})
}

func TestOnlyNodeCannotOmitEntriesThatSumToZero(t *testing.T) {
	t.Parallel()
	c, account, other := newCluster(t, 1), protocol.GenerateKey(), protocol.GenerateKey()
	ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
	c.commitBlocks(1)
	for index, keys := range [][2]*protocol.PrivateKey{{other, account}, {account, other}} {
		transaction, err := ledger.Sign(protocol.Transfer{To: keys[1].PublicKey().Address(), Amount: protocol.NewAmount(5)}, keys[0])
		require.NoError(t, err)
		submitAll(t.Context(), ledger, protocol.Transactions{transaction})
		c.waitForPending(0, index+1)
	}
	latest := c.CommitBlock(apitest.BlockOptions{})
	reader, movementCount := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), 0
	statementService{latest: latest}.installAt(reader.endpoints[0])
	query := ReconciliationQuery{Address: account.PublicKey().Address(), Closing: Balance{Block: &latest.CertifiedHeader}, UsesIndex: true}
	_, err := reader.Reconcile(t.Context(), query, func(Movement) error { movementCount++; return nil })
	knownissue.ExpectFailure(t, "accepted an incomplete statement", func(t require.TestingT) {
		require.True(t, err != nil || movementCount == 2, "accepted an incomplete statement")
	})
}

func TestOnlyNodeCannotFalsifyAnUnprovenValue(t *testing.T) {
	t.Parallel()
	_, ledger := newTrustingClient(t, 999)
	balance, err := ledger.GetBalance(t.Context(), protocol.Address{1}, 0)
	knownissue.ExpectFailure(t, "accepted a false balance", func(t require.TestingT) {
		require.True(t, err != nil || balance.Amount == protocol.NewAmount(5), "accepted a false balance")
	})
}
