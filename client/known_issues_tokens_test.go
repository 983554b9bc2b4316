package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// The network commits blocks, but the only current node rejects the token, and the other two lack peers beyond RetryTimeout.
func TestBlockStreamReportsARejectedTokenAlthoughTwoNodesAreDisconnected(t *testing.T) {
	t.Parallel()
	var remainingRefusals atomic.Int64
	c := newCluster(t, 1)
	for range 2 {
		c.startNode(func(node *apitest.Node) api.Backend { return quorumlessNode{node, &remainingRefusals} })
	}
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: 12 * time.Second, RetryTimeout: time.Nanosecond})
	ledger.endpoints[0].service = denyingService{ledger.endpoints[0].service, errDenied}
	remainingRefusals.Store(2)

	var streamErr error
	for _, err := range ledger.StreamBlocks(t.Context(), BlockRange{From: 1, To: 1}) {
		streamErr = err
	}
	knownissue.ExpectFailure(t, "the stream outlasts RetryTimeout", func(t require.TestingT) {
		require.ErrorIs(t, streamErr, errDenied, "the stream outlasts RetryTimeout")
	})
}

// Release 4 has minted under the ID, and the issuer's token excludes the recipient's statement.
func TestLimitedIssuerFindsACorrectedMintOfRelease4(t *testing.T) {
	t.Parallel()
	c, issuer := newCluster(t, 1), protocol.NewKeyFromSeed([32]byte{1})
	mint := protocol.Mint{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	operation, err := payment.AttachDetails(mint, payment.DeriveRelease4Key("issue", mint, ""), "")
	require.NoError(t, err)
	blocks, latest := c.commitStatementBlock(issuer, operation), c.CommitBlock(apitest.BlockOptions{})
	findMint := func(statementError error) bool {
		ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay})
		require.NoError(t, ledger.WaitForHeight(t.Context(), latest.Header.Height))
		statementService{latest: latest, editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
			if request.GetAddress() != mint.To.String() {
				return nil
			}
			page.Blocks = blocks
			return statementError
		}}.installAt(ledger.endpoints[0])
		_, isFound := ledger.FindRelease4Payment(t.Context(), Payment{ID: "issue", From: issuer.PublicKey().Address(), Operation: mint, Reference: "corrected"})
		return isFound
	}
	require.True(t, findMint(nil))
	isFound := findMint(errDenied)
	knownissue.ExpectFailure(t, "the ID mints again", func(t require.TestingT) { require.True(t, isFound, "the ID mints again") })
}
