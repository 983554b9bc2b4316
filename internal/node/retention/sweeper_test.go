package retention

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const (
	retentionSeconds = 40
	paymentsPerBlock = 10
	accountCount     = 20
)

// network executes the real rules, with one block a second.
type network struct {
	*conformance.Chain
	t         *testing.T
	sweepers  []Sweeper
	readCount int
}

func (n *network) listEntries(prefix trie.Prefix) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		for _, entry := range n.State {
			if !prefix.Contains(&entry.Key) {
				continue
			} else if n.readCount++; !yield(entry, nil) {
				return
			}
		}
	}
}

func (n *network) countRecords() (count int) {
	for _, entry := range n.State {
		if _, isRecord := record.FindLocator(&entry.Key); isRecord {
			count++
		}
	}
	return count
}

func (n *network) appendBlock(runningCount int, details ...record.Details) {
	var transactions protocol.Transactions
	for index, each := range details {
		transfer := protocol.Transfer{To: conformance.DeriveAddress((index + 1) % len(details)), Amount: protocol.NewAmount(1)}
		transactions = append(transactions, n.SignOperation(record.Payment{Operation: transfer, Details: each}, conformance.DeriveAccountKey(index)))
	}
	for index := range runningCount {
		operations, err := n.sweepers[index].Advance(State{
			TimeMs: n.Header.TimeMs, Policy: n.System.PaymentPolicy, ValidatorIndex: index, ValidatorCount: len(n.sweepers), ListEntries: n.listEntries,
		})
		require.NoError(n.t, err)
		for _, operation := range operations {
			transactions = append(transactions, n.SignOperation(operation, conformance.DeriveValidatorKey(index)))
		}
	}
	execution, err := n.AppendBlock("", n.NewInput(transactions...))
	require.NoError(n.t, err)
	for _, result := range execution.Results {
		require.Equal(n.t, protocol.ResultSucceeded, result.Code)
	}
}

func TestStateStopsGrowingUnderDatedPayments(t *testing.T) {
	// A cycle is half of the retention. Each consecutive validator that is down delays its keys by one cycle.
	for _, test := range []struct{ validatorCount, runningCount, maxRetentionPercent int }{{1, 1, 150}, {4, 4, 150}, {7, 5, 180}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			chain, err := conformance.NewChain(release.NewRegistry(), record.Version, slices.Repeat([]uint64{1}, test.validatorCount), accountCount)
			require.NoError(t, err)
			chain.System.PaymentPolicy.RetentionMs = retentionSeconds * 1000
			n, maxEntryCount := &network{Chain: chain, t: t, sweepers: make([]Sweeper, test.validatorCount)}, 0
			n.appendBlock(0, record.Details{ID: "permanent"})
			for block := range 6 * retentionSeconds {
				details := make([]record.Details, paymentsPerBlock)
				for index := range details {
					details[index] = record.Details{ID: fmt.Sprint("inv-", block), CreatedMs: n.Header.TimeMs}
				}
				n.appendBlock(test.runningCount, details...)
				require.GreaterOrEqual(t, n.countRecords(), paymentsPerBlock*min(block+1, retentionSeconds))
				require.LessOrEqual(t, n.countRecords(), paymentsPerBlock*retentionSeconds*test.maxRetentionPercent/100)
				maxEntryCount = max(maxEntryCount, len(n.State))
			}
			require.LessOrEqual(t, n.readCount, 6*cyclesPerRetention*maxEntryCount, "all validators together read the state once in a cycle")
			for range 3 * retentionSeconds {
				n.appendBlock(test.runningCount)
			}
			require.Equal(t, 1, n.countRecords())
		})
	}
}
