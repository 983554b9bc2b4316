package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

type statementCounter struct {
	nerovav1connect.LedgerServiceClient
	callCount atomic.Int64
}

func (s *statementCounter) GetStatement(ctx context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	s.callCount.Add(1)
	return s.LedgerServiceClient.GetStatement(ctx, request)
}

func TestPaymentsShareOneReadOfAStatement(t *testing.T) {
	network := apitest.NewNetwork(t, 4)
	node := network.AddNode()
	network.CommitBlock(apitest.BlockOptions{})
	ledger, err := New(Config{Endpoints: []string{apitest.StartServer(t, node).Address}, Genesis: network.Genesis})
	require.NoError(t, err)
	defer ledger.Close()
	counter := &statementCounter{LedgerServiceClient: ledger.endpoints[0].service}
	ledger.endpoints[0].service = counter
	for expectedCount := range int64(2) {
		network.CommitBlock(apitest.BlockOptions{})
		require.NoError(t, ledger.WaitForHeight(t.Context(), node.GetLastHeader().Header.Height))
		for range 10 {
			ledger.listRecentPayments(t.Context(), protocol.Address{1})
		}
		require.Equal(t, expectedCount+1, counter.callCount.Load())
	}
}

// commitStatementBlock commits operation alone in a block, which it returns as a part of a statement.
func (c *cluster) commitStatementBlock(payer *protocol.PrivateKey, operation protocol.Operation) []*nerovav1.StatementBlock {
	transaction, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(time.Minute).UnixMilli()), 0, operation, payer.PublicKey()).Sign(payer)
	require.NoError(c.t, err)
	results := submitAll(c.t.Context(), c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.Transactions{transaction})
	c.waitForPending(0, 1)
	c.CommitBlock(apitest.BlockOptions{})
	result := <-results
	require.NoError(c.t, result.err)
	entry := &nerovav1.StatementEntry{Transaction: transaction.Bytes(), Receipt: &nerovav1.Receipt{Result: codec.Encode(result.receipt.Result)}}
	return []*nerovav1.StatementBlock{{CertifiedHeader: codec.Encode(result.receipt.Block), Entries: []*nerovav1.StatementEntry{entry}}}
}

func TestSearchKeepsItsPaymentsWhenALaterPageFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	ledger, payer := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.NewKeyFromSeed([32]byte{1})
	blocks := c.commitStatementBlock(payer, keyed.Transfer{
		Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)},
		Details:  keyed.Details{Key: protocol.IdempotencyKey{Series: [16]byte{1}}},
	})
	statementService{latest: c.CommitBlock(apitest.BlockOptions{}), editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
		if request.GetFromHeight() > 1 {
			return protocol.NewRefusal(protocol.RefusalUnavailable, "test")
		}
		page.Blocks, page.HasMore, page.NextHeight = blocks, true, 2
		return nil
	}}.installAt(ledger.endpoints[0])
	for range 2 {
		latest := c.CommitBlock(apitest.BlockOptions{})
		require.NoError(t, ledger.WaitForHeight(t.Context(), latest.Header.Height))
		require.Len(t, ledger.listRecentPayments(t.Context(), payer.PublicKey().Address()), 1)
	}
}

func TestCorrectionWithoutTheFirstPayerOfRelease4IsNotPaid(t *testing.T) {
	t.Parallel()
	c, amount := newCluster(t, 1), protocol.NewAmount(1)
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.commitBlocks(1)
	ledger, owner := c.newClient(Config{HedgeDelay: inactiveHedgeDelay}), protocol.Address{1}
	newSwap := func(counterparty protocol.Address) Payment {
		return Payment{ID: "swap", Operation: settlement.Settlement{Legs: []settlement.Leg{
			{From: counterparty, To: owner, Amount: amount}, {From: owner, To: protocol.Address{9}, Amount: amount},
		}}}
	}
	original := newSwap(protocol.Address{2})
	_, paid, err := original.toLegacy().AttachKey(original.Operation, payment.DeriveRelease4Key(original.ID, original.Operation, ""))
	require.NoError(t, err)
	ledger.searches.getStatement(owner).addPayments([]payment.Payment{paid})
	_, _, err = ledger.PreparePayment(t.Context(), newSwap(protocol.Address{3}))
	require.ErrorContains(t, err, "release 4 has paid")
	transfer := Payment{ID: "swap", From: owner, Operation: protocol.Transfer{To: protocol.Address{9}, Amount: amount}}
	_, _, err = ledger.PreparePayment(t.Context(), transfer)
	require.ErrorContains(t, err, "release 4 has paid")
	_, err = ledger.PrepareCancel(t.Context(), transfer)
	require.ErrorContains(t, err, "release 4 has paid")
	require.Contains(t, ledger.FindRelease4Payments(t.Context(), owner, []string{"swap"}), "swap")

	// Under both releases, the ID of this settlement belongs to the counterparty.
	unrelated := newSwap(protocol.Address{0, 1})
	_, paid, err = unrelated.toLegacy().AttachKey(unrelated.Operation, payment.DeriveRelease4Key(unrelated.ID, unrelated.Operation, ""))
	require.NoError(t, err)
	ledger.searches.getStatement(owner).payments = []payment.Payment{paid}
	_, _, err = ledger.PreparePayment(t.Context(), transfer)
	require.NoError(t, err)
	require.Empty(t, ledger.FindRelease4Payments(t.Context(), owner, []string{"swap"}))
}

type statementStub struct {
	nerovav1connect.LedgerServiceClient
	getStatement func(context.Context, *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error)
}

func (s statementStub) GetStatement(ctx context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
	return s.getStatement(ctx, request)
}

func markUnhealthyForADay(ledger *Client, e *endpoint) {
	ledger.dispatcher.mutex.Lock()
	defer ledger.dispatcher.unlock()
	ledger.dispatcher.markUnhealthy(e, errors.New("test"), time.Now(), 24*time.Hour)
}

func TestSearchReachesTheOnlyIndexWithThePayment(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unhealthy", "silent", "after a short index", "after a short index and a failure"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2)
			ledger, payer := c.newClient(Config{HedgeDelay: time.Hour}), protocol.NewKeyFromSeed([32]byte{1})
			blocks := c.commitStatementBlock(payer, keyed.Transfer{
				Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)},
				Details:  keyed.Details{Key: protocol.IdempotencyKey{Series: [16]byte{1}}},
			})
			var firstError, secondError error
			switch notIndexed := protocol.NewRefusal(protocol.RefusalNotIndexed, "test"); name {
			case "unhealthy":
				firstError = notIndexed
				markUnhealthyForADay(ledger, ledger.endpoints[1])
			case "silent":
				firstError, secondError = notIndexed, errSilent
			case "after a short index and a failure":
				secondError = errors.New("connection refused")
			}
			latest := c.CommitBlock(apitest.BlockOptions{})
			statementService{latest: latest, editPage: func(_ *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
				page.EarliestHeight = 2
				return firstError
			}}.installAt(ledger.endpoints[0])
			statementService{latest: latest, editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) (err error) {
				if request.GetFromHeight() == 1 {
					page.Blocks = blocks
				}
				err, secondError = secondError, nil
				return err
			}}.installAt(ledger.endpoints[1])
			listPayments := func() []payment.Payment {
				require.NoError(t, ledger.WaitForHeight(t.Context(), c.CommitBlock(apitest.BlockOptions{}).Header.Height))
				return ledger.listRecentPayments(t.Context(), payer.PublicKey().Address())
			}
			if name == "after a short index and a failure" {
				require.Empty(t, listPayments())
				ledger.searches.getStatement(payer.PublicKey().Address()).retryAt = time.Time{}
			}
			require.Len(t, listPayments(), 1)
		})
	}
}

func TestSilentEndpointsDelayOneSearchInARetryInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, err := New(Config{Endpoints: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, Genesis: protocol.Hash{1}})
		require.NoError(t, err)
		defer ledger.Close()
		var isRestarted atomic.Bool
		for index, e := range ledger.endpoints {
			markUnhealthyForADay(ledger, e)
			e.service = statementStub{getStatement: func(ctx context.Context, _ *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
				if index > 0 {
					<-ctx.Done()
					return nil, ctx.Err()
				} else if !isRestarted.Load() {
					return nil, errors.New("connection refused")
				}
				return &nerovav1.GetStatementResponse{}, nil
			}}
		}
		measureSearch := func(expectedMissingHeight uint64) time.Duration {
			startedAt := time.Now()
			missingHeight, _ := ledger.searchEndpoints(t.Context(), protocol.Address{1}, BlockRange{From: 1, To: 9}, func([]StatementEntry, BlockRange) {})
			require.Equal(t, expectedMissingHeight, missingHeight)
			return time.Since(startedAt)
		}
		require.Equal(t, 1500*time.Millisecond, measureSearch(9))
		require.Zero(t, measureSearch(9))
		time.Sleep(searchRetryInterval)
		require.Equal(t, 1500*time.Millisecond, measureSearch(9))
		isRestarted.Store(true)
		require.Zero(t, measureSearch(0))
	})
}

func TestSearchWaitsForASlowIndex(t *testing.T) {
	var missingHeight uint64
	synctest.Test(t, func(t *testing.T) {
		ledger, err := New(Config{Endpoints: []string{"127.0.0.1:1"}, Genesis: protocol.Hash{1}})
		require.NoError(t, err)
		defer ledger.Close()
		markUnhealthyForADay(ledger, ledger.endpoints[0])
		ledger.endpoints[0].service = statementStub{getStatement: func(ctx context.Context, _ *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
			time.Sleep(3 * time.Second)
			return &nerovav1.GetStatementResponse{}, ctx.Err()
		}}
		missingHeight, _ = ledger.searchEndpoints(t.Context(), protocol.Address{1}, BlockRange{From: 1, To: 9}, func([]StatementEntry, BlockRange) {})
	})
	knownissue.ExpectFailure(t, "the index is skipped", func(t require.TestingT) { require.Zero(t, missingHeight, "the index is skipped") })
}

func TestSearchFindsTheNewestEntryAfterALargeOldFile(t *testing.T) {
	t.Parallel()
	const rowCount = 900
	c := newCluster(t, 1)
	ledger, payer := c.newClient(Config{HedgeDelay: time.Hour}), protocol.NewKeyFromSeed([32]byte{1})
	newTransfer := func(index uint64) keyed.Transfer {
		return keyed.Transfer{
			Transfer: protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)},
			Details:  keyed.Details{Key: protocol.IdempotencyKey{Series: [16]byte{1}, Index: index}},
		}
	}
	var rows protocol.Transactions
	transactions := map[protocol.TransactionID][]byte{}
	for index := range uint64(rowCount) {
		row, err := protocol.NewBody(c.Genesis, uint64(time.Now().Add(4*time.Minute).UnixMilli()), 0, newTransfer(index+1), payer.PublicKey()).Sign(payer)
		require.NoError(t, err)
		rows, transactions[row.ID()] = append(rows, row), row.Bytes()
	}
	results := submitAll(t.Context(), ledger, rows)
	c.waitForPending(0, rowCount)
	file := c.CommitBlock(apitest.BlockOptions{})
	fileEntries := make([]*nerovav1.StatementEntry, rowCount)
	for range rowCount {
		result := <-results
		require.NoError(t, result.err)
		message := &nerovav1.Receipt{Result: codec.Encode(result.receipt.Result), Index: result.receipt.Index}
		for _, hash := range result.receipt.Path {
			message.Path = append(message.Path, hash[:]...)
		}
		fileEntries[message.Index] = &nerovav1.StatementEntry{Transaction: transactions[result.receipt.Result.ID], Receipt: message}
	}
	newest, fileHeight := c.commitStatementBlock(payer, newTransfer(0)), file.Header.Height
	statementService{latest: c.CommitBlock(apitest.BlockOptions{}), editPage: func(request *nerovav1.GetStatementRequest, page *nerovav1.GetStatementResponse) error {
		if request.GetFromHeight() <= fileHeight {
			end := min(request.GetFromIndex()+request.GetPageSize(), rowCount)
			page.Blocks = []*nerovav1.StatementBlock{{CertifiedHeader: codec.Encode(&file.CertifiedHeader), Entries: fileEntries[request.GetFromIndex():end]}}
			page.HasMore, page.NextHeight, page.NextIndex = true, fileHeight+uint64(end/rowCount), end%rowCount
		} else if request.GetFromHeight() == fileHeight+1 {
			page.Blocks = newest
		}
		return nil
	}}.installAt(ledger.endpoints[0])
	entries, _, err := ledger.searchStatement(t.Context(), ledger.endpoints[0], payer.PublicKey().Address(), BlockRange{From: 1, To: 1_000_000})
	require.NoError(t, err)
	require.Zero(t, slices.IndexFunc(entries, func(entry StatementEntry) bool { return entry.Payment.Key.Index == 0 }))
}

func TestBurstEvictsNoPaymentOfRelease4(t *testing.T) {
	t.Parallel()
	ledger := newCluster(t, 1).newClient(Config{HedgeDelay: inactiveHedgeDelay})
	rent := Payment{ID: "rent", From: protocol.Address{1}, Operation: protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}}
	_, paid, err := rent.toLegacy().AttachKey(rent.Operation, payment.DeriveRelease4Key(rent.ID, rent.Operation, ""))
	require.NoError(t, err)
	statement := ledger.searches.getStatement(rent.From)
	statement.addPayments([]payment.Payment{paid})
	_, isFound := ledger.FindRelease4Payment(t.Context(), rent)
	require.True(t, isFound)
	burst := slices.Repeat([]payment.Payment{paid}, 3000)
	for index := range burst {
		burst[index].Key.Series = [16]byte{byte(index), byte(index >> 8), 1}
	}
	statement.addPayments(burst)
	_, isFound = ledger.FindRelease4Payment(t.Context(), rent)
	knownissue.ExpectFailure(t, "the payment is evicted", func(t require.TestingT) { require.True(t, isFound, "the payment is evicted") })
}

func TestSearchOutlivesItsCallAndEndsWithTheClient(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.CommitBlock(apitest.BlockOptions{NextVersion: keyed.Version})
	c.commitBlocks(1)
	ledger := c.newClient(Config{HedgeDelay: time.Hour, MaxStateAge: time.Hour})
	requestContexts, responses := make(chan context.Context, 1), make(chan *nerovav1.GetStatementResponse, 1)
	ledger.endpoints[0].service = statementStub{ledger.endpoints[0].service, func(ctx context.Context, _ *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
		requestContexts <- ctx
		select {
		case response := <-responses:
			return response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
	rent := Payment{ID: "rent", Operation: protocol.Transfer{To: protocol.Address{9}, Amount: protocol.NewAmount(1)}}
	interruptSearch := func(account protocol.Address) (requestContext context.Context) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error, 1)
		rent.From = account
		go func() {
			_, _, err := ledger.PreparePayment(ctx, rent)
			result <- err
		}()
		requestContext = <-requestContexts
		cancel()
		err := <-result
		assert.ErrorIs(t, err, context.Canceled)
		assert.ErrorContains(t, err, "look up earlier payments")
		require.NoError(t, requestContext.Err(), "the read must outlive its call")
		return requestContext
	}
	interruptSearch(protocol.Address{1})
	responses <- &nerovav1.GetStatementResponse{}
	_, _, err := ledger.PreparePayment(t.Context(), rent)
	require.NoError(t, err)
	require.Empty(t, requestContexts, "the repetition must use the first read")

	requestContext := interruptSearch(protocol.Address{2})
	ledger.Close()
	<-requestContext.Done()
}

func TestFailureAfterAnInterruptedCallExcludesNoIndex(t *testing.T) {
	t.Parallel()
	// The repetition must return to an index, and must not wait again for an endpoint that failed its probe.
	for answersProbe, expectedProbeCount := range map[bool]int64{true: 2, false: 1} {
		c := newCluster(t, 1)
		ledger := c.newClient(Config{HedgeDelay: time.Hour})
		require.NoError(t, ledger.WaitForHeight(t.Context(), c.CommitBlock(apitest.BlockOptions{}).Header.Height))
		markUnhealthyForADay(ledger, ledger.endpoints[0])
		ctx, cancel := context.WithCancel(t.Context())
		var probeCount atomic.Int64
		ledger.endpoints[0].service = statementStub{ledger.endpoints[0].service, func(_ context.Context, request *nerovav1.GetStatementRequest) (*nerovav1.GetStatementResponse, error) {
			if cancel(); request.GetPageSize() == 1 {
				if probeCount.Add(1); answersProbe {
					return &nerovav1.GetStatementResponse{}, nil
				}
			}
			return nil, protocol.NewRefusal(protocol.RefusalNotIndexed, "test") // It excludes an endpoint, as a timeout does.
		}}
		ledger.listRecentPayments(ctx, protocol.Address{1})
		ledger.listRecentPayments(t.Context(), protocol.Address{1})
		cancel()
		require.Equal(t, expectedProbeCount, probeCount.Load(), "answersProbe %v", answersProbe)
	}
}
