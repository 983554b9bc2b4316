package expiry

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// network executes in each block what its validators submitted after the previous one.
type network struct {
	*conformance.Chain
	t *testing.T
	// expirers has nil for a validator that is down.
	expirers []*Expirer
	// pendingIDs are in flight: a copy of one adds nothing.
	pendingIDs, executedIDs map[protocol.TransactionID]bool
}

// newNetwork reserves holdCount holds that last lifetimeMs from the genesis.
func newNetwork(t *testing.T, validatorCount, holdCount int, lifetimeMs uint64) *network {
	return newNetworkWithEntries(t, validatorCount, holdCount, lifetimeMs, func(protocol.Hash) bool { return true })
}

// newNetworkWithEntries uses only IDs whose deadline entries have a selected key.
func newNetworkWithEntries(t *testing.T, validatorCount, holdCount int, lifetimeMs uint64, isSelected func(protocol.Hash) bool) *network {
	payerCount := holdCount/conformance.OpeningBalance + 1
	chain, err := conformance.NewChain(release.NewRegistry(), record.Version, []uint64{1}, payerCount)
	require.NoError(t, err)
	n := &network{Chain: chain, t: t, pendingIDs: map[protocol.TransactionID]bool{}, executedIDs: map[protocol.TransactionID]bool{}}
	for range validatorCount {
		n.expirers = append(n.expirers, new(Expirer))
	}
	terms := hold.Terms{DeadlineMs: chain.Header.TimeMs + lifetimeMs, DurationMs: lifetimeMs, Payee: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	var transactions protocol.Transactions
	for payerIndex := range payerCount {
		key := conformance.DeriveAccountKey(payerIndex)
		for index := payerIndex; index < holdCount; index += payerCount {
			id, entry := "", hold.DeadlineEntry{DeadlineMs: terms.DeadlineMs, Payer: key.PublicKey().Address()}
			for attempt := 0; id == "" || !isSelected(entry.ComputeKey()); attempt++ {
				id = fmt.Sprint(index, "-", attempt)
				entry.Series = record.DeriveKey(id).Series
			}
			transactions = append(transactions, chain.SignOperation(hold.Reserve{Terms: terms, Details: record.Details{ID: id}}, key))
		}
	}
	_, err = chain.AppendBlock("", chain.NewInput(transactions...))
	require.NoError(t, err)
	require.Equal(t, holdCount, n.countReserved())
	return n
}

func (n *network) listEntries(prefix trie.Prefix) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		start := sort.Search(len(n.State), func(index int) bool { return trie.CompareEntries(n.State[index], trie.Entry{Key: prefix.Bits}) >= 0 })
		for _, entry := range n.State[start:] {
			if trie.NewPrefix(entry.Key, prefix.Depth) != prefix || !yield(entry, nil) {
				return
			}
		}
	}
}

func (n *network) countReserved() (count int) {
	for _, entry := range n.State {
		if _, isDeadline := hold.DecodeDeadlineEntry(entry); isDeadline {
			count++
		}
	}
	return count
}

// collectSubmissions returns the distinct new transactions, and how many copies of any were submitted.
func (n *network) collectSubmissions() (transactions protocol.Transactions, copyCount int) {
	for index, expirer := range n.expirers {
		if expirer == nil {
			continue
		}
		submitted, err := expirer.BuildTransactions(State{
			Genesis: n.System.Genesis, TimeMs: n.Header.TimeMs, BlockIntervalMs: n.System.Parameters.BlockIntervalMs,
			ValidatorIndex: index, ValidatorCount: len(n.expirers), Reader: n.State, ListEntries: n.listEntries,
			BlockHash: n.Header.ComputeHash(), IsExecuted: func(id protocol.TransactionID) (bool, error) { return n.executedIDs[id], nil },
		})
		require.NoError(n.t, err)
		copyCount += len(submitted)
		for _, transaction := range submitted {
			if !n.pendingIDs[transaction.ID()] && !n.executedIDs[transaction.ID()] {
				n.pendingIDs[transaction.ID()], transactions = true, append(transactions, transaction)
			}
		}
	}
	admissions, err := n.Registry.Admit(n.System, n.State, transactions)
	require.NoError(n.t, err)
	for _, admission := range admissions {
		require.Nil(n.t, admission.Refusal)
	}
	return transactions, copyCount
}

func (n *network) appendBlock(intervalMs uint64, transactions protocol.Transactions) {
	input := n.NewInput(transactions...)
	input.TimeMs = n.Header.TimeMs + intervalMs
	for _, transaction := range transactions {
		n.executedIDs[transaction.ID()] = true
	}
	_, err := n.AppendBlock("", input)
	require.NoError(n.t, err)
}

func (n *network) advance(intervalMs uint64) {
	transactions, _ := n.collectSubmissions()
	n.appendBlock(intervalMs, transactions)
}

func TestFirstBlockAfterTheDeadlineReleasesEveryHoldWithAnyValidatorDown(t *testing.T) {
	for downIndex := range 4 {
		n := newNetwork(t, 4, 300, 3500)
		n.expirers[downIndex] = nil
		for range 2 {
			transactions, _ := n.collectSubmissions()
			require.Empty(t, transactions)
			n.appendBlock(1000, nil)
		}
		n.advance(1000)
		require.Zero(t, n.countReserved())
	}
}

func TestBacklogIsBoundedInEachBlockAndSubmittedTwice(t *testing.T) {
	const holdCount = MaxPerBlock + 2000
	n := newNetwork(t, 150, holdCount, 5000)
	n.appendBlock(24*60*60*1000, nil)
	transactions, copyCount := n.collectSubmissions()
	require.LessOrEqual(t, len(transactions), MaxPerBlock)
	require.Equal(t, 2*len(transactions), copyCount)

	// While those are in flight, no further hold is submitted, also in the next term.
	for range 5 {
		n.appendBlock(100, nil)
		further, _ := n.collectSubmissions()
		require.Empty(t, further)
	}
	n.appendBlock(100, transactions)
	require.Equal(t, holdCount-len(transactions), n.countReserved())
	n.advance(100)
	require.Zero(t, n.countReserved())
}

func TestHoldsExpireWithAThirdOfTheValidatorsDown(t *testing.T) {
	n := newNetwork(t, 30, 300, 1500)
	clear(n.expirers[:10])
	for range 30 {
		n.advance(1000)
	}
	require.Zero(t, n.countReserved())
}

func TestLostAndPrematureExpiriesAreRepeated(t *testing.T) {
	n := newNetwork(t, 1, 10, 1500)
	n.advance(100)
	require.Equal(t, 10, n.countReserved())
	lost, _ := n.collectSubmissions()
	require.Len(t, lost, 10)
	clear(n.pendingIDs)
	n.appendBlock(1000, nil)
	n.advance(1000)
	require.Zero(t, n.countReserved())
}

func TestScanSkipsAnotherEntryWithTheDeadlinePrefix(t *testing.T) {
	n := newNetwork(t, 1, 1, 1500)
	for shard := range protocol.DeadlineShardCount {
		n.State = n.State.ApplyWrites([]trie.Entry{{Key: hold.NewShardPrefix(shard).Bits, Value: slices.Repeat([]byte{1}, 48)}})
	}
	n.advance(1000)
	require.Zero(t, n.countReserved())
}

func TestFirstBlockAfterTheDeadlineReleasesAFewHoldsWithAThirdOfTheValidatorsDown(t *testing.T) {
	for _, validatorCount := range []int{7, 10, 31} {
		n := newNetwork(t, validatorCount, 150, 1500)
		clear(n.expirers[:(validatorCount-1)/3])
		n.advance(1000)
		require.Zero(t, n.countReserved(), validatorCount)
	}
}

func TestHoldsOfOneShardShareTheWholeWindow(t *testing.T) {
	n := newNetworkWithEntries(t, 4, 5*windowSize, 1500, func(key protocol.Hash) bool { return key[len(protocol.DeadlineKeyPrefix)] == 0 })
	n.advance(1000)
	require.Zero(t, n.countReserved())
}

func TestTransactionsInFlightKeepTheirIDs(t *testing.T) {
	n := newNetwork(t, 7, 100, 1500)
	n.appendBlock(expiryStepMs-2000, nil)
	transactions, _ := n.collectSubmissions()
	for range 10 {
		n.appendBlock(1000, nil)
		further, copyCount := n.collectSubmissions()
		require.Empty(t, further)
		require.Positive(t, copyCount)
	}
	n.appendBlock(1000, transactions)
	require.Zero(t, n.countReserved())
}

func TestUsedUpIDsDelayNoRelease(t *testing.T) {
	n := newNetwork(t, 4, 10, 1500)
	for range countedNonceCount + 2 {
		transactions, _ := n.collectSubmissions()
		require.Len(t, transactions, 10)
		n.appendBlock(1, transactions)
	}
	// Unlike the validators that have submitted those, these have seen no attempt.
	n.expirers = []*Expirer{{}, {}, {}, {}}
	n.advance(1000)
	require.Zero(t, n.countReserved())
}
