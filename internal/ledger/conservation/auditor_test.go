package conservation_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/conservation"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const triggerAmount = 666

type block struct {
	*rules.Execution
	auditor      *conservation.Auditor
	parent       *rules.System
	state        rules.MemoryState
	transactions protocol.Transactions
}

func (b block) checkConservation() *conservation.Violation {
	return b.auditor.CheckChanges(b.parent, &b.Changes)
}

// executeTransfers pays amounts[i] from account i to account i + 1.
func executeTransfers(tb testing.TB, registry *rules.Registry, amounts ...uint64) block {
	chain, err := conformance.NewChain(registry, 1, []uint64{1}, len(amounts))
	require.NoError(tb, err)
	executed := block{state: chain.State, parent: chain.System}
	for index, amount := range amounts {
		transfer := protocol.Transfer{To: conformance.DeriveAddress(index + 1), Amount: protocol.NewAmount(amount)}
		executed.transactions = append(executed.transactions, chain.SignOperation(transfer, conformance.DeriveAccountKey(index)))
	}
	executed.auditor = conservation.NewAuditor(chain.State, executed.transactions, 0)
	executed.Execution, err = registry.Execute(chain.System, executed.auditor, chain.NewInput(executed.transactions...))
	require.NoError(tb, err)
	return executed
}

func TestEveryFormatOfEveryVersionConservesMoney(t *testing.T) {
	registry := release.NewRegistry()
	generated, err := conformance.GenerateChain(registry,
		conformance.Options{Seed: 3, LastVersion: protocol.Version(release.Number), BlocksPerVersion: 5, TransactionsPerBlock: 300})
	require.NoError(t, err)
	chain, err := conformance.NewChainFromVectors(registry, generated.Vectors)
	require.NoError(t, err)

	for _, vector := range generated.Vectors.Blocks {
		input, err := vector.DecodeInput(chain.System, chain.Header)
		if err != nil {
			continue // The block has an inactive format.
		}
		auditor := conservation.NewAuditor(chain.State, input.Transactions, 0)
		if execution, err := registry.Execute(chain.System, auditor, input); err == nil {
			require.Nil(t, auditor.CheckChanges(chain.System, &execution.Changes))
			_, err = chain.AppendBlock("", input)
			require.NoError(t, err)
		}
	}
	require.Equal(t, generated.Header, chain.Header)
}

func TestViolationNamesTheTransactionThatCreatesMoney(t *testing.T) {
	registry := rules.NewRegistry(rulestest.AddInflation(release.ListDefinitions()[0], triggerAmount))

	require.Nil(t, executeTransfers(t, registry, 1, 2, 3).checkConservation())
	violation := executeTransfers(t, registry, 1, triggerAmount, 3, triggerAmount).checkConservation()

	require.ErrorContains(t, violation.Cause, "creates units of asset 0")
	require.Equal(t, []int{1, 3}, violation.TransactionIndexes)
}

// Consecutive transfers share an account, also where the auditor divides the block among goroutines.
func TestViolationIsFoundInALargeBlock(t *testing.T) {
	registry := rules.NewRegistry(rulestest.AddInflation(release.ListDefinitions()[0], triggerAmount))
	amounts := slices.Repeat([]uint64{1}, 5000)

	require.Nil(t, executeTransfers(t, registry, amounts...).checkConservation())
	amounts[4500] = triggerAmount
	require.Equal(t, []int{4500}, executeTransfers(t, registry, amounts...).checkConservation().TransactionIndexes)
}

// These defects are in the final writes, so the transactions' state changes do not show them.
func TestDefectiveWritesAreDetected(t *testing.T) {
	const senderIndex, recipientIndex = 0, 1
	for expected, addDefect := range map[string]func(writes []trie.Entry) []trie.Entry{
		"destroys units": func(writes []trie.Entry) []trie.Entry { return writes[:recipientIndex] },
		"creates units":  func(writes []trie.Entry) []trie.Entry { return writes[recipientIndex:] },
		"none of its transactions reads": func(writes []trie.Entry) []trie.Entry {
			writes[recipientIndex].Key = protocol.ComputeBalanceKey(conformance.DeriveAddress(recipientIndex), 1)
			return writes
		},
		// The sum is unchanged modulo 2^128.
		"by more than its supply": func(writes []trie.Entry) []trie.Entry {
			writes[senderIndex].Value = codec.Encode(protocol.MaxAmount())
			writes[recipientIndex].Value = codec.Encode(protocol.NewAmount(conformance.OpeningBalance + 1))
			return writes
		},
	} {
		executed := executeTransfers(t, release.NewRegistry(), 5)
		executed.Writes = addDefect(executed.Writes)
		violation := executed.checkConservation()
		require.ErrorContains(t, violation.Cause, expected)
		require.Empty(t, violation.TransactionIndexes)
	}
}

func TestHeldAmountsCountTowardTheSupply(t *testing.T) {
	const balanceIndex, heldIndex = 0, 1
	for omittedIndex, expected := range map[int]string{balanceIndex: "creates units", heldIndex: "destroys units"} {
		chain, err := conformance.NewChain(release.NewRegistry(), record.Version, []uint64{1}, 1)
		require.NoError(t, err)
		terms := hold.Terms{DeadlineMs: chain.Header.TimeMs + 5000, DurationMs: 5000, Payee: conformance.DeriveAddress(1), Amount: protocol.NewAmount(5)}
		input := chain.NewInput(chain.SignOperation(hold.Reserve{Terms: terms, Details: record.Details{ID: "a"}}, conformance.DeriveAccountKey(0)))
		auditor := conservation.NewAuditor(chain.State, input.Transactions, 0)
		execution, err := chain.Registry.Execute(chain.System, auditor, input)
		require.NoError(t, err)
		execution.Writes = slices.Delete(execution.Writes, omittedIndex, omittedIndex+1)
		require.ErrorContains(t, auditor.CheckChanges(chain.System, &execution.Changes).Cause, expected)
	}
}

func BenchmarkPrepare(b *testing.B) {
	const transferCount = 10_000
	executed := executeTransfers(b, release.NewRegistry(), slices.Repeat([]uint64{1}, transferCount)...)
	b.ReportAllocs()
	for b.Loop() {
		conservation.NewAuditor(executed.state, executed.transactions, 0).Prepare()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transferCount), "ns/transfer")
}

// A format that package payment cannot read would never get a vote.
func TestEveryAcceptedFormatHasKnownLegs(t *testing.T) {
	for _, operation := range release.ListDefinitions()[release.Number-1].Operations {
		_, err := payment.Decode(protocol.Body{Format: operation.Format, Signers: []protocol.PublicKey{{}}})
		require.NotErrorIs(t, err, payment.ErrUnknownFormat)
	}
}
