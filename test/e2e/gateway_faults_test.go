package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// sendUntilKnown repeats a request at random copies as the manual prescribes, and decodes the answer into result.
func sendUntilKnown(ctx context.Context, copies []*gatewayProcess, path string, body, result any) error {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		status, text, err := copies[rand.N(len(copies))].send(ctx, path, body)
		if err != nil || status == http.StatusAccepted || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError {
			continue
		} else if strings.HasPrefix(string(text), `{"error"`) {
			return fmt.Errorf("%s %v: %s", path, body, text)
		}
		return json.Unmarshal(text, result)
	}
	return ctx.Err()
}

// gatewayLoad records what the clients of several copies of a gateway were told.
type gatewayLoad struct {
	copies       []*gatewayProcess
	payer, payee protocol.Address
	isStopping   atomic.Bool

	mutex    sync.Mutex
	statuses map[string][]gateway.Status

	followed []gateway.Event
	cursor   gateway.Cursor
}

func (l *gatewayLoad) sendPayments(ctx context.Context, prefix string) error {
	for number := 0; !l.isStopping.Load(); number++ {
		var outcome gateway.Outcome
		id := fmt.Sprint(prefix, number)
		if err := sendUntilKnown(ctx, l.copies, "/v1/payments", newGatewayPayment(id, l.payer, l.payee, "EUR", "20000"), &outcome); err != nil {
			return err
		}
		l.mutex.Lock()
		l.statuses[id] = append(l.statuses[id], outcome.Status)
		l.mutex.Unlock()
	}
	return nil
}

func (l *gatewayLoad) hasFailedPayment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(slices.Concat(slices.Collect(maps.Values(l.statuses))...), gateway.StatusFailed)
}

func (l *gatewayLoad) fundPayer(ctx context.Context, ledger *client.Client) (err error) {
	funding := client.Payment{ID: "funding", Operation: protocol.Transfer{To: l.payer, Amount: protocol.NewAmount(150_000)}}
	for accountIndex := uint64(10); !l.isStopping.Load() && err == nil; accountIndex++ {
		_, err = repeatUntilKnown(ctx, func() (client.PaymentResult, error) {
			return ledger.PayOnce(ctx, funding, loadgen.DeriveKey(accountIndex))
		})
	}
	return err
}

func (l *gatewayLoad) followEvents(ctx context.Context) error {
	for !l.isStopping.Load() {
		var page gateway.EventPage
		if err := sendUntilKnown(ctx, l.copies, fmt.Sprintf("/v1/events?limit=17&wait_ms=200&cursor=%s", l.cursor), nil, &page); err != nil {
			return err
		}
		l.followed, l.cursor = append(l.followed, page.Events...), page.Next
	}
	return nil
}

// The payer is short of funds while they keep arriving, so that a transaction which one copy has left behind can succeed after that of another has failed.
func TestGatewayCopiesAgreeWhileTheyAndTheirNodesAreKilled(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t, newFastScenario(4, latestRelease))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	payer := deriveAddress(1)
	var copies []*gatewayProcess
	for range 2 {
		flags := append(listKeyFlags(t, 1), "--genesis", ledger.GetGenesisHash().String(), "--node", strings.Join(network.ListEndpoints(), ","))
		copies = append(copies, newGatewayProcess(t, flags...).start())
	}
	l := &gatewayLoad{copies: copies, payer: payer, payee: deriveAddress(2), statuses: map[string][]gateway.Status{}, cursor: gateway.Cursor{Height: 1}}
	var load errgroup.Group
	for worker := range 40 {
		load.Go(func() error { return l.sendPayments(ctx, fmt.Sprint("p", worker/2, "-")) }) // Two workers send each ID.
	}
	load.Go(func() error { return l.fundPayer(ctx, ledger) })
	load.Go(func() error { return l.followEvents(ctx) })
	for round := range 8 {
		time.Sleep(time.Duration(500+rand.N(500)) * time.Millisecond)
		copies[round%2].process.Kill()
		copies[round%2].start()
		if action, isDue := map[int]scenario.Action{2: scenario.Kill, 6: scenario.Start}[round]; isDue {
			require.NoError(t, network.ApplyEvent(newEvent(0, action, 0)))
		}
	}
	waitUntil(t, l.hasFailedPayment)
	l.isStopping.Store(true)
	require.NoError(t, load.Wait())

	waitForBlocks(t, network, 4)
	statement := copies[0].readStatement(payer, "EUR", time.Unix(1, 0), time.Time{})
	lastHeight := max(l.cursor.Height, statement.Entries[len(statement.Entries)-1].Height)
	events := copies[1].readAllEvents(gateway.Cursor{Height: 1}, lastHeight, gateway.MaxEventCount)
	require.Equal(t, events, append(l.followed, copies[0].readAllEvents(l.cursor, lastHeight, 100)...))
	require.Equal(t, statement.Entries, slices.DeleteFunc(events, func(event gateway.Event) bool {
		return event.Type != gateway.EventDebit && event.Type != gateway.EventCredit
	}))
	require.Equal(t, "1000000", statement.Opening)
	debitCounts, statusCounts := map[string]int{}, map[gateway.Status]int{}
	for _, entry := range statement.Entries {
		if entry.Type == gateway.EventDebit {
			debitCounts[entry.PaymentID]++
			require.Contains(t, l.statuses, entry.PaymentID)
		}
	}
	for id, reported := range l.statuses {
		for _, status := range reported {
			require.Equal(t, map[int]gateway.Status{0: gateway.StatusFailed, 1: gateway.StatusPaid}[debitCounts[id]], status, "%s has %d debits", id, debitCounts[id])
			statusCounts[status]++
		}
	}
	t.Log(statusCounts)
	require.Len(t, statusCounts, 2)
}
