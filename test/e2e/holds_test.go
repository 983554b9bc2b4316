package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// shortHoldDuration is that of a hold that must expire. A reservation fails unless it commits
// before its deadline, so this exceeds the longest gap between blocks that the ledger permits.
const shortHoldDuration = 6 * time.Second

func newReservation(id string, payeeIndex uint64, duration time.Duration) client.Reservation {
	return client.Reservation{ID: id, Transfer: protocol.Transfer{To: deriveAddress(payeeIndex), Amount: protocol.NewAmount(10)}, Duration: duration}
}

// repeatUntilKnown repeats call as the SDK's documentation prescribes.
func repeatUntilKnown[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		if result, err := call(); !errors.Is(err, client.ErrOutcomeUnknown) || ctx.Err() != nil {
			return result, err
		}
	}
}

// receiveHoldEntry returns the first entry of query, and the position that resumes the stream.
func receiveHoldEntry(t *testing.T, ledger *client.Client, query client.HoldQuery) (client.StatementEntry, client.Position) {
	for batch, err := range ledger.StreamHolds(t.Context(), query) {
		if require.NoError(t, err); len(batch.Entries) > 0 {
			require.Len(t, batch.Entries, 1)
			return batch.Entries[0], batch.Next
		}
	}
	panic("a stream without ToHeight has ended")
}

func TestPayeeSettlesAHoldFromAResumedStream(t *testing.T) {
	t.Parallel()
	p, ctx, payee := startPayer(t, latestRelease), t.Context(), deriveAddress(2)
	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, p.network.ListEndpoints()[0], connect.WithProtoJSON())
	query, payeeLedger := client.HoldQuery{Accounts: map[protocol.Address]bool{payee: true}}, p.newClient(client.Config{})
	for _, query.UsesIndex = range []bool{false, true} {
		reservation := newReservation(fmt.Sprint("index-", query.UsesIndex), 2, time.Hour)
		reserved, err := p.ledger.Reserve(ctx, reservation, loadgen.DeriveKey(1))
		require.NoError(t, err)
		var entry client.StatementEntry
		entry, query.From = receiveHoldEntry(t, payeeLedger, query)
		require.Equal(t, reserved.Hold, *entry.Payment.Hold)
		balance, err := service.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: reserved.Payer.String(), MinHeight: reserved.RecordHeight})
		require.NoError(t, err)
		require.Equal(t, "10", balance.GetHeldAmount())

		settled, err := payeeLedger.SettleHold(ctx, payee, hold.Settle{Hold: *entry.Payment.Hold}, loadgen.DeriveKey(2))
		require.NoError(t, err)
		entry, query.From = receiveHoldEntry(t, payeeLedger, query)
		require.Equal(t, settled.Receipt.Result, entry.Receipt.Result)
		response, err := service.GetHold(ctx, &nerovav1.GetHoldRequest{Payer: reserved.Payer.String(), PaymentId: reserved.ID, MinHeight: settled.RecordHeight})
		require.NoError(t, err)
		require.Equal(t, []string{"settled", "10", payee.String()}, []string{response.GetStatus(), response.GetSettledAmount(), response.GetHold().GetResolver()})
		canceled, err := p.ledger.CancelPayment(ctx, client.Payment{ID: reserved.ID}, loadgen.DeriveKey(1))
		require.NoError(t, err)
		require.True(t, canceled.IsPaid && canceled.Status == client.HoldSettled)
	}
}

// holdRace is what the clients of one hold were told.
type holdRace struct {
	hold.Hold
	statuses      []client.PaymentStatus
	returnedCount uint64
}

// runHoldRace submits a settlement and a rejection around the deadline of a new hold, and then three returns of which two fit. It returns nil if the reservation failed.
func runHoldRace(ctx context.Context, ledger *client.Client, id string, payerIndex, payeeIndex uint64) (*holdRace, error) {
	payeeKey, reservation := loadgen.DeriveKey(payeeIndex), newReservation(id, payeeIndex, 1500*time.Millisecond)
	reserved, err := repeatUntilKnown(ctx, func() (client.HoldResult, error) {
		return ledger.Reserve(ctx, reservation, loadgen.DeriveKey(payerIndex))
	})
	if failure, isFailure := errors.AsType[*client.FailureError](err); isFailure {
		if code := failure.Receipt.Result.Code; code == protocol.ResultFrozen || code == protocol.ResultInvalidDeadline {
			return nil, nil
		}
	}
	if err != nil && !errors.Is(err, client.ErrHoldEnded) {
		return nil, err
	}
	race := &holdRace{Hold: reserved.Hold}
	time.Sleep(time.Until(time.UnixMilli(int64(race.DeadlineMs))) - rand.N(time.Second) + 200*time.Millisecond)
	var mutex sync.Mutex
	var group errgroup.Group
	for _, call := range []func() (client.HoldResult, error){
		func() (client.HoldResult, error) {
			return ledger.SettleHold(ctx, protocol.Address{}, hold.Settle{Hold: race.Hold, Amount: protocol.NewAmount(8)}, payeeKey)
		},
		func() (client.HoldResult, error) {
			return ledger.RejectHold(ctx, protocol.Address{}, hold.Reject{Hold: race.Hold}, payeeKey)
		},
	} {
		group.Go(func() error {
			time.Sleep(rand.N(100 * time.Millisecond))
			result, err := repeatUntilKnown(ctx, call)
			if failure, isFailure := errors.AsType[*client.FailureError](err); isFailure && failure.Receipt.Result.Code == protocol.ResultFrozen {
				return nil
			} else if err != nil && !errors.Is(err, client.ErrHoldEnded) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			race.statuses = append(race.statuses, result.Status)
			return nil
		})
	}
	if err := group.Wait(); err != nil || !slices.Contains(race.statuses, client.HoldSettled) {
		return race, err
	}
	for index := range 3 {
		group.Go(func() error {
			repayment := client.Return{ID: fmt.Sprint(id, "-", index), Payer: race.Payer, OriginalID: id, Amount: protocol.NewAmount(3)}
			result, err := repeatUntilKnown(ctx, func() (client.PaymentResult, error) { return ledger.ReturnPayment(ctx, repayment, payeeKey) })
			mutex.Lock()
			defer mutex.Unlock()
			if result.IsPaid {
				race.returnedCount++
			}
			return err
		})
	}
	return race, group.Wait()
}

// toggleFreeze freezes and unfreezes a payer until ctx ends.
func toggleFreeze(ctx context.Context, ledger *client.Client, payerIndex uint64) {
	for isFrozen := true; ctx.Err() == nil; isFrozen = !isFrozen {
		if transaction, err := ledger.Sign(account.Freeze{Holder: deriveAddress(payerIndex), IsFrozen: isFrozen}, loadgen.DeriveKey(0)); err == nil {
			_, _ = ledger.Submit(ctx, transaction) // The model checks whichever have executed.
		}
		time.Sleep(rand.N(time.Second))
	}
}

// requireModelAgreement stops the network, and requires that the checker's model reproduces every result and the final state.
func (n *testNetwork) requireModelAgreement() {
	n.t.Helper()
	require.NoError(n.t, n.Close())
	var homes []string
	for index := range n.ListEndpoints() {
		homes = append(homes, n.getHome(index))
	}
	balancesPath, err := devnet.PrepareBalances(n.t.Context(), n.Directory, n.GetSpecification().Accounts)
	require.NoError(n.t, err)
	model, err := checker.NewChecker(checker.Config{Genesis: n.Genesis, BalancesPath: balancesPath, StartTime: time.Now()})
	require.NoError(n.t, err)
	require.NoError(n.t, model.AddBlocksFromHomes(n.t.Context(), homes))
	summary, err := model.CheckHistory(os.DevNull, loadgen.Reads{})
	require.NoError(n.t, err)
	require.Empty(n.t, summary.Violations)
	for index, home := range homes {
		node := checker.SummarizeNode(checker.NodeInput{Index: index, Home: home, Genesis: n.Genesis, ScanState: true})
		require.Empty(n.t, node.Violations)
		require.Equal(n.t, summary.ModelDigests[node.StateHeight], *node.StateDigest)
	}
}

func TestExactlyOneOutcomeOfAHoldWinsUnderFaultsAndFreezes(t *testing.T) {
	t.Parallel()
	const clientCount, payerCount = 60, 3
	network, ledger := startNetwork(t, newFastScenario(4, latestRelease))
	n, ctx := &testNetwork{Network: network, t: t, client: ledger}, t.Context()
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var group errgroup.Group
	racesByClient := make([][]*holdRace, clientCount)
	for index := range uint64(clientCount) {
		group.Go(func() error {
			time.Sleep(rand.N(time.Second))
			for sequence := 0; loadContext.Err() == nil; sequence++ {
				race, err := runHoldRace(ctx, ledger, fmt.Sprint("race-", index, "-", sequence), 1+index%payerCount, 10+index)
				if err != nil {
					return err
				} else if race != nil {
					racesByClient[index] = append(racesByClient[index], race)
				}
			}
			return nil
		})
	}
	group.Go(func() error { toggleFreeze(loadContext, ledger, 1); return nil })
	n.waitForBlocks(12)
	n.applyAction(scenario.Kill, 3)
	n.waitForBlocks(8)
	n.applyAction(scenario.Pause, 2)
	time.Sleep(2 * time.Second) // Every open hold expires during this halt.
	n.applyAction(scenario.Start, 3)
	n.applyAction(scenario.Resume, 2)
	require.NoError(t, network.WaitUntilVoting(ctx, time.Now().Add(waitTimeout)))
	n.waitForBlocks(12)
	stopLoad()
	require.NoError(t, group.Wait())

	payers := map[protocol.Address]bool{}
	for index := range uint64(payerCount) {
		payers[deriveAddress(1+index)] = true
		waitUntil(t, func() bool {
			balance, err := ledger.GetBalance(ctx, deriveAddress(1+index), 0)
			return err == nil && balance.Held.IsZero()
		})
	}
	kindsByID := map[string][]string{}
	for batch, err := range ledger.StreamHolds(ctx, client.HoldQuery{Accounts: payers, ToHeight: ledger.GetVerifiedHeight()}) {
		require.NoError(t, err)
		for _, entry := range batch.Entries {
			kindsByID[entry.Payment.ID] = append(kindsByID[entry.Payment.ID], entry.Payment.Kind)
		}
	}
	kindsByStatus := map[client.PaymentStatus]string{client.HoldSettled: payment.KindSettle, client.HoldRejected: payment.KindReject, client.HoldExpired: payment.KindExpire}
	counts := map[client.PaymentStatus]int{}
	for _, race := range slices.Concat(racesByClient...) {
		state, err := ledger.GetHold(ctx, race.Payer, race.ID)
		require.NoError(t, err)
		require.Equal(t, []string{payment.KindReserve, kindsByStatus[state.Status]}, kindsByID[race.ID])
		require.Equal(t, []client.PaymentStatus{state.Status}, slices.Compact(race.statuses), race.ID)
		require.Equal(t, protocol.NewAmount(3*race.returnedCount), state.ReturnedAmount)
		require.Equal(t, state.Status == client.HoldSettled, race.returnedCount == 2)
		counts[state.Status]++
	}
	t.Log(counts)
	require.Len(t, counts, 3, "each outcome must win some races")
	n.requireModelAgreement()
}

// The deadlines are spread over a long time, so that some follow the last snapshot however long that takes.
func TestValidatorsThatStartedFromSnapshotsReleaseHoldsWithinTwoBlocks(t *testing.T) {
	t.Parallel()
	const deadlineGap, observedCount = 300 * time.Millisecond, 10
	network, ledger := startNetwork(t, scenario.New(4, latestRelease))
	n, ctx := &testNetwork{Network: network, t: t, client: ledger}, t.Context()
	holds, startTime := make([]hold.Hold, 500), time.Now().Add(10*time.Second)
	var group errgroup.Group
	for index := range holds {
		group.Go(func() error {
			reservation := newReservation(fmt.Sprint(index), 2, time.Hour)
			reservation.Deadline = startTime.Add(time.Duration(index) * deadlineGap)
			result, err := ledger.Reserve(ctx, reservation, loadgen.DeriveKey(1))
			holds[index] = result.Hold
			return err
		})
	}
	require.NoError(t, group.Wait())
	for index := range 4 {
		n.editConfig(index, func(settings *config.Config) { settings.GenesisBalances, settings.Sync.MinSnapshotGap = "", 1 })
		n.applyAction(scenario.WipeDisk, index)
		require.NoError(t, network.WaitUntilVoting(ctx, time.Now().Add(waitTimeout)))
		require.Equal(t, 1, n.countLogLines(index, "loaded a snapshot"))
	}
	n.applyAction(scenario.Kill, 3)
	n.waitForBlocks(2)

	// The observed holds are the next to expire. The stream ends with the second block after the last of their deadlines.
	firstHeight := n.getStatus(0).GetHeight()
	var blockTimesMs []uint64
	var endIndex int
	for block, err := range ledger.StreamBlocks(ctx, client.BlockRange{From: firstHeight, HeadersOnly: true}) {
		require.NoError(t, err)
		if blockTimesMs = append(blockTimesMs, block.Header.TimeMs); endIndex == 0 {
			endIndex = slices.IndexFunc(holds, func(held hold.Hold) bool { return held.DeadlineMs >= block.Header.TimeMs }) + observedCount
		} else if blockTimesMs[len(blockTimesMs)-2] > holds[endIndex-1].DeadlineMs {
			break
		}
	}
	for index, held := range holds[:endIndex] {
		state, err := ledger.GetHold(ctx, held.Payer, held.ID)
		require.NoError(t, err)
		require.True(t, state.IsReleased && state.Status == client.HoldExpired, held.ID)
		if dueOffset, _ := slices.BinarySearch(blockTimesMs, held.DeadlineMs+1); index >= endIndex-observedCount {
			require.LessOrEqual(t, state.RecordHeight, firstHeight+uint64(dueOffset)+1, held.ID)
		}
	}
	balance, err := ledger.GetBalance(ctx, deriveAddress(1), 0)
	require.NoError(t, err)
	total, _ := balance.Amount.Add(balance.Held)
	require.Equal(t, testAccounts.InitialBalance, total)
	require.LessOrEqual(t, balance.Held.BigInt().Int64(), int64(10*(len(holds)-endIndex)))
}
