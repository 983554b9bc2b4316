package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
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
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// gatewayHistory records the answers to writes that race for the same payment IDs.
type gatewayHistory struct {
	copies       []*gatewayProcess
	payer, payee protocol.Address
	isStopping   atomic.Bool

	mutex    sync.Mutex
	statuses map[string][]gateway.Status
}

// sendRacing sends body to each of paths at once, and returns the first one's status.
func (h *gatewayHistory) sendRacing(ctx context.Context, body jsonObject, paths ...string) (gateway.Status, error) {
	var group errgroup.Group
	outcomes, id := make([]gateway.Outcome, len(paths)), body["payment_id"].(string)
	for index, path := range paths {
		request := body
		if path == "/v1/cancels" {
			request = jsonObject{"from": body["from"], "payment_id": id, "created_at": body["created_at"]}
		}
		group.Go(func() error { return sendUntilKnown(ctx, h.copies, path, request, &outcomes[index]) })
	}
	err := group.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, outcome := range outcomes {
		h.statuses[id] = append(h.statuses[id], outcome.Status)
	}
	return outcomes[0].Status, err
}

// runFlow pays or reserves id, ends the hold, and returns a part.
func (h *gatewayHistory) runFlow(ctx context.Context, id string, hasRecords bool) error {
	request, paths := newGatewayPayment(id, h.payer, h.payee, "EUR", "10"), []string{"/v1/payments", "/v1/payments"}
	if !hasRecords {
		_, err := h.sendRacing(ctx, request, paths...)
		return err
	}
	if rand.N(2) == 0 {
		request["created_at"] = time.Now().UTC().Truncate(time.Second)
	}
	if rand.N(2) == 0 {
		request["duration_ms"], paths = 1000+rand.N(3000), []string{"/v1/holds", "/v1/holds"}
	}
	status, err := h.sendRacing(ctx, request, append(paths, "/v1/cancels")[:2+rand.N(2)]...)
	if err == nil && status == gateway.StatusReserved {
		end := jsonObject{"account": h.payee, "payer": h.payer, "payment_id": id}
		status, err = h.sendRacing(ctx, end, []string{"/v1/holds/settle", "/v1/holds/settle", "/v1/holds/reject"}[:2+rand.N(2)]...)
	}
	// Both returns together may exceed the original.
	for number := 0; number < 2 && err == nil && (status == gateway.StatusPaid || status == gateway.StatusSettled); number++ {
		repayment := newGatewayPayment(fmt.Sprint("return-", number, id), h.payee, h.payer, "EUR", fmt.Sprint(4+rand.N(4))).with("original_payment_id", id)
		_, err = h.sendRacing(ctx, repayment, "/v1/returns", "/v1/returns")
	}
	return err
}

// checkAgainstChain compares each answer with the successful transactions of its ID, and returns the IDs of the transactions that moved funds.
func (h *gatewayHistory) checkAgainstChain(t *testing.T, ledger *client.Client, lastHeight uint64) (movementIDs []string) {
	kindsByKey := map[protocol.IdempotencyKey][]string{}
	for block, err := range ledger.StreamBlocks(t.Context(), client.BlockRange{From: 1, To: lastHeight}) {
		require.NoError(t, err)
		for index, transaction := range block.Transactions {
			contents, err := payment.Decode(transaction.Body())
			if err != nil || block.Results[index].Code != protocol.ResultSucceeded {
				continue
			} else if contents.ID != "" {
				contents.Key = record.DeriveKey(contents.ID)
			}
			if kindsByKey[contents.Key] = append(kindsByKey[contents.Key], contents.Kind); len(contents.Legs) > 0 {
				movementIDs = append(movementIDs, transaction.ID().String())
			}
		}
	}
	patterns := map[gateway.Status]string{
		gateway.StatusPaid: "^(transfer|return)$", gateway.StatusFailed: "^cancel( cancel)*$", gateway.StatusReserved: "^reserve( settle| reject| expire)?$",
		gateway.StatusSettled: "^reserve settle$", gateway.StatusRejected: "^reserve reject$", gateway.StatusExpired: "^reserve( expire)?$",
	}
	counts := map[gateway.Status]int{}
	for id, statuses := range h.statuses {
		for _, status := range statuses {
			require.Contains(t, patterns, status, id)
			require.Regexp(t, patterns[status], strings.Join(kindsByKey[record.DeriveKey(id)], " "), "%s was reported as %s", id, statuses)
			counts[status]++
		}
	}
	t.Log(counts)
	require.Positive(t, counts[gateway.StatusPaid])
	return movementIDs
}

func listMovementIDs(events []gateway.Event, account protocol.Address) (ids []string) {
	for _, event := range events {
		if event.Account == account && (event.Type == gateway.EventDebit || event.Type == gateway.EventCredit) {
			ids = append(ids, event.TransactionID)
		}
	}
	return ids
}

// The payer's balance is frozen and released meanwhile, so that one transaction of an ID can fail and a later one succeed.
func TestGatewayAnswersMatchTheChainAcrossKillsPausesAndFreezes(t *testing.T) {
	t.Parallel()
	for _, version := range []int{5, latestRelease} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			network, ledger := startIndexedNetwork(t, version)
			h := &gatewayHistory{payer: deriveAddress(1), payee: deriveAddress(2), statuses: map[string][]gateway.Status{}}
			networkFlags := []string{"--genesis", ledger.GetGenesisHash().String(), "--node", strings.Join(network.ListEndpoints(), ",")}
			for _, usesIndex := range []bool{false, false, true} {
				flags := slices.Concat(listKeyFlags(t, 1, 2), networkFlags, []string{fmt.Sprint("--use-index=", usesIndex)})
				h.copies = append(h.copies, newGatewayProcess(t, flags...).start())
			}
			followed := h.runUnderFaults(t, network, append(listKeyFlags(t, 0), networkFlags...), version >= int(record.Version))

			waitForBlocks(t, network, 4)
			_, last, err := ledger.GetState(t.Context(), protocol.Hash{})
			require.NoError(t, err)
			movementIDs := h.checkAgainstChain(t, ledger, last.Header.Height)
			events := slices.Concat(followed.followed, h.copies[0].readAllEvents(followed.cursor, last.Header.Height, 100))
			require.Equal(t, movementIDs, listMovementIDs(events, h.payer))
			require.Equal(t, movementIDs, listMovementIDs(events, h.payee))
			for _, boundary := range []time.Time{events[len(events)/2].Time, events[len(events)/3].Time.Add(time.Microsecond)} {
				before, after := h.copies[1].readStatement(h.payer, "EUR", time.Unix(1, 0), boundary), h.copies[2].readStatement(h.payer, "EUR", boundary, time.Time{})
				require.Equal(t, []string{"1000000", before.Closing}, []string{before.Opening, after.Opening})
				require.Equal(t, movementIDs, listMovementIDs(append(before.Entries, after.Entries...), h.payer))
			}
		})
	}
}

// startIndexedNetwork runs four validators of the latest release at version, with the statement index.
func startIndexedNetwork(t *testing.T, version int) (*devnet.Network, *client.Client) {
	plan := newFastScenario(4, version)
	plan.Binaries, plan.ActivationDelay = map[int]string{version: filepath.Base(getReleasePath(latestRelease))}, 100_000
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: plan, Accounts: testAccounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	for index := range plan.Validators {
		editConfig(t, devnet.GetHomeDirectory(network.Directory, index), enableStatements)
	}
	require.NoError(t, network.Start())
	require.NoError(t, network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	ledger, err := network.NewClient()
	require.NoError(t, err)
	return network, ledger
}

// runUnderFaults returns what a reader of events has received from random copies.
func (h *gatewayHistory) runUnderFaults(t *testing.T, network *devnet.Network, issuerFlags []string, hasRecords bool) *gatewayLoad {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	reader := &gatewayLoad{copies: h.copies, cursor: gateway.Cursor{Height: 1}}
	var load errgroup.Group
	load.Go(func() error { return reader.followEvents(ctx) })
	for worker := range 30 {
		load.Go(func() (err error) {
			for number := 0; !h.isStopping.Load() && err == nil; number++ {
				err = h.runFlow(ctx, fmt.Sprint("p", worker, "-", number), hasRecords)
			}
			return err
		})
	}
	for round, action := range []scenario.Action{scenario.Pause, scenario.Resume, scenario.Kill, scenario.Start} {
		require.NoError(t, network.ApplyEvent(newEvent(0, action, 0)))
		paused, killed := h.copies[round%3], h.copies[(round+1)%3]
		for _, command := range []string{"freeze", "unfreeze"} {
			output, err := captureCommand(t, append([]string{command, "--asset", "EUR", h.payer.String()}, issuerFlags...)...)
			require.NoError(t, err, output)
			paused.process.Pause()
			time.Sleep(time.Duration(200+rand.N(300)) * time.Millisecond)
			killed.process.Kill()
			killed.start()
			paused.process.Resume()
			time.Sleep(time.Duration(200+rand.N(300)) * time.Millisecond)
		}
	}
	h.isStopping.Store(true)
	reader.isStopping.Store(true)
	require.NoError(t, load.Wait())
	return reader
}
