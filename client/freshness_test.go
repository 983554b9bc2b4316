package client

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// delayedProver lets other nodes answer first.
type delayedProver struct{ *apitest.Node }

func (p delayedProver) ProveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	time.Sleep(50 * time.Millisecond)
	return p.Node.ProveKey(ctx, key, minHeight)
}

func computeTimeMs(age time.Duration) uint64 { return uint64(time.Now().Add(-age).UnixMilli()) }

func TestFastNodesThatReplayOldStateSetNeitherABalanceNorTheClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.CommitBlock(apitest.BlockOptions{TimeMs: computeTimeMs(10 * time.Minute)})
	c.commitBalance(5)
	for _, node := range c.nodes {
		node.SetBehavior(apitest.Behavior{Lag: 1})
	}
	_, err := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond}).GetBalances(t.Context(), protocol.Address{1}, 0, 1)
	require.ErrorContains(t, err, "old, expected at most 1m0s")
	c.startNode(func(node *apitest.Node) api.Backend { return delayedProver{node} })
	requireBalance(t, c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), 5)
	require.WithinDuration(t, time.Now(), c.newClient(Config{HedgeDelay: inactiveHedgeDelay}).EstimateBlockTime(t.Context()), 5*time.Minute)
}

func TestStatementWithoutAHeaderMustBeRecent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	readStatement := func(age time.Duration) error {
		service := statementService{latest: c.CommitBlock(apitest.BlockOptions{TimeMs: computeTimeMs(age)})}
		service.editPage = func(_ *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
			page.LatestCertifiedHeader = nil
			return nil
		}
		ledger := c.newClient(Config{HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
		service.installAt(ledger.endpoints[0])
		_, err := ledger.GetStatement(t.Context(), StatementQuery{Address: protocol.Address{1}})
		return err
	}
	require.ErrorContains(t, readStatement(10*time.Minute), "old, expected at most 1m0s")
	require.NoError(t, readStatement(0))
}

func TestSeveralNodesOverruleALocalClockThatIsAhead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	timeMs := computeTimeMs(10 * time.Minute)
	c.CommitBlock(apitest.BlockOptions{TimeMs: timeMs})
	ledger, results := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), make(chan error, 1)
	go func() {
		_, err := ledger.GetBalance(t.Context(), protocol.Address{1}, 0)
		results <- err
	}()
	apitest.WaitUntil(t, func() bool { return ledger.GetVerifiedHeight() > 0 })
	c.CommitBlock(apitest.BlockOptions{TimeMs: timeMs + 1})
	require.NoError(t, <-results)
}

// bareBalanceService sends amount as the balance, without a proof.
type bareBalanceService struct {
	nerovav1connect.LedgerServiceClient
	amount uint64
}

func (s bareBalanceService) GetBalance(ctx context.Context, request *nerovav1.GetBalanceRequest) (*nerovav1.GetBalanceResponse, error) {
	response, err := s.LedgerServiceClient.GetBalance(ctx, request)
	if err == nil {
		var proof trie.Proof
		proof.Leaf = proof.Leaf.Append(genesis.NewBalanceEntry(protocol.Address{1}, 0, protocol.NewAmount(s.amount)))
		response.Proof.Proof = codec.Encode(&proof)
	}
	return response, err
}

// newTrustingClient returns a client with one endpoint for each of amounts, which it reports. The balance is 5.
func newTrustingClient(t *testing.T, amounts ...uint64) (*cluster, *Client) {
	c := newCluster(t, len(amounts))
	c.commitBalance(5)
	ledger := c.newClient(Config{TrustsNodeState: true, HedgeDelay: inactiveHedgeDelay, RetryTimeout: time.Nanosecond})
	for index, e := range ledger.endpoints {
		e.service = bareBalanceService{e.service, amounts[index]}
	}
	return c, ledger
}

func TestOneNodeCannotFalsifyAnUnprovenValueWhileAnotherAnswers(t *testing.T) {
	t.Parallel()
	_, ledger := newTrustingClient(t, 999, 5)
	_, err := ledger.GetBalance(t.Context(), protocol.Address{1}, 0)
	require.ErrorContains(t, err, "no other listed node confirms")
	require.ErrorContains(t, err, "it has another value", "the dispute causes the error, and not a failure of the other node")
	c, ledger := newTrustingClient(t, 999, 5, 5)
	requireBalance(t, ledger, 5)
	c.servers[0].Stop()
	requireBalance(t, ledger, 5)
	c.servers[1].Stop()
	_, err = ledger.GetBalance(t.Context(), protocol.Address{1}, 0)
	requireRefusal(t, protocol.RefusalUnavailable, err)

	// The only node that answers suffices if at most two are listed.
	c, ledger = newTrustingClient(t, 999, 5)
	c.servers[0].Stop()
	requireBalance(t, ledger, 5)
}

func (s bareBalanceService) GetState(ctx context.Context, request *nerovav1.GetStateRequest) (*nerovav1.GetStateResponse, error) {
	response, err := s.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: protocol.Address{1}.String(), MinHeight: request.GetMinHeight()})
	return &nerovav1.GetStateResponse{Proof: response.GetProof()}, err
}

func TestOneNodeCannotFalsifyAnUnprovenValueWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	c, ledger := newTrustingClient(t, 999, 5, 5)
	c.servers[1].Stop()
	c.servers[2].Stop()
	_, err := ledger.GetBalance(t.Context(), protocol.Address{1}, 0)
	require.ErrorContains(t, err, "no other listed node confirms")
}

func TestOneNodeCannotFalsifyTheStateThatProvesARefusal(t *testing.T) {
	t.Parallel()
	_, ledger := newTrustingClient(t, 999, 5, 5)
	value, err := ledger.dispatcher.fetchState(protocol.ComputeBalanceKey(protocol.Address{1}, 0))
	require.NoError(t, err)
	amount, err := protocol.DecodeBalance(value)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(5), amount)
}

type rejectingService struct {
	nerovav1connect.LedgerServiceClient
}

func (rejectingService) GetBalance(context.Context, *nerovav1.GetBalanceRequest) (*nerovav1.GetBalanceResponse, error) {
	return nil, connect.NewError(connect.CodeUnauthenticated, nil)
}

func TestUnprovenValuesAreReadDespiteOneFailedNode(t *testing.T) {
	t.Parallel()
	c, ledger := newTrustingClient(t, 5, 5, 5)
	ledger.endpoints[2].service = rejectingService{ledger.endpoints[2].service}
	c.servers[1].Stop()
	requireBalance(t, ledger, 5)
}
