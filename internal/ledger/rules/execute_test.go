package rules_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestDefectChangesOnlyItsOwnTransactionsResult(t *testing.T) {
	defective := rulestest.NewDefectiveRegistry(666, release.ListDefinitions()...)
	require.Equal(t, release.NewRegistry().Supported(), defective.Supported())
	// After a first debit of 334, the defect makes the second transfer fail.
	for _, firstAmount := range []uint64{5, 334} {
		chain := newChain(t, 2, 1)
		input := chain.NewInput(signTransfer(chain, 0, 3, firstAmount), signTransfer(chain, 0, 1, 666), signTransfer(chain, 1, 0, 5))
		expected, err := chain.Registry.Execute(chain.System, chain.State, input)
		require.NoError(t, err)
		actual, err := defective.Execute(chain.System, chain.State, input)
		require.NoError(t, err)
		for index, result := range actual.Results {
			require.Equal(t, index != 1, result == expected.Results[index], "transaction %d", index)
			require.Equal(t, result.Effects, rules.ComputeEffectsDigest(actual.GetStateChanges(index)))
		}
		description := defective.DescribeKey(chain.System, input.Transactions[1], expected.GetStateChanges(1)[1].Key)
		require.Equal(t, "balance of "+conformance.DeriveAddress(1).String()+" in asset 0", description)
	}
}

func TestExecuteRejectsOversizedPayload(t *testing.T) {
	chain := newChain(t, 1, 1)
	input := chain.NewInput(slices.Repeat(protocol.Transactions{signTransfer(chain, 0, 1, 5)}, protocol.MaxBlockTransactions+1)...)
	_, err := chain.Registry.Execute(chain.System, chain.State, input)
	require.ErrorIs(t, err, rules.ErrInvalidBlock)
}

// constantReader returns the same value and error for all keys.
type constantReader struct {
	value []byte
	err   error
}

func (r constantReader) GetMany(keys []protocol.Hash) ([][]byte, error) {
	return slices.Repeat([][]byte{r.value}, len(keys)), r.err
}

func TestLocalFaultIsNotReportedAsInvalidBlock(t *testing.T) {
	chain := newChain(t, 1, 1)
	for _, reader := range []constantReader{{err: errors.New("read failed")}, {value: []byte{1}}} {
		_, err := chain.Registry.Execute(chain.System, reader, chain.NewInput(signTransfer(chain, 0, 1, 5)))
		require.Error(t, err)
		require.NotErrorIs(t, err, rules.ErrInvalidBlock)
	}
}

// A balance can overflow only if genesis understates a supply.
func TestBalanceOverflowDiscardsDebit(t *testing.T) {
	chain := newChain(t, 3, 1)
	chain.State = chain.State.ApplyWrites([]trie.Entry{genesis.NewBalanceEntry(conformance.DeriveAddress(1), 0, protocol.MaxAmount())})
	leg := modelLeg{senderIndex: 0, recipientIndex: 1, amount: protocol.NewAmount(5)}
	execution := commitBlock(t, chain, signTransfer(chain, 0, 1, 5), signSettlement(chain, []modelLeg{leg, leg}))
	require.Equal(t, protocol.ResultOverflow, execution.Results[0].Code)
	require.Equal(t, protocol.ResultOverflow, execution.Results[1].Code)
	require.Empty(t, execution.Writes)
}

func measureExecute(b *testing.B, chain *conformance.Chain, transactions protocol.Transactions) {
	b.Helper()
	reader := constantReader{value: slices.Repeat([]byte{1}, 2*protocol.AmountSize)}
	b.ReportAllocs()
	for b.Loop() {
		_, err := chain.Registry.Execute(chain.System, reader, chain.NewInput(transactions...))
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*max(1, len(transactions))), "ns/transaction")
}

func BenchmarkExecuteEmptyBlock(b *testing.B) {
	measureExecute(b, newChain(b, 3, slices.Repeat([]uint64{1}, 1000)...), nil)
}

// Senders and recipients follow a Zipf distribution with exponent 1 over 10 million accounts.
func BenchmarkExecute40000Transfers(b *testing.B) {
	chain, random := newChain(b, 3, 1), rand.New(rand.NewPCG(1, 1))
	drawKey := func() protocol.PublicKey {
		rank := int(math.Pow(1e7, random.Float64()))
		return protocol.PublicKey{byte(rank), byte(rank >> 8), byte(rank >> 16)}
	}
	transactions := make(protocol.Transactions, 40_000)
	for index := range transactions {
		body := chain.NewBody(protocol.Transfer{To: drawKey().Address(), Amount: protocol.NewAmount(5)})
		body.Signers = []protocol.PublicKey{drawKey()}
		var err error
		transactions[index], err = body.AttachSignatures(protocol.Signature{})
		require.NoError(b, err)
	}
	measureExecute(b, chain, transactions)
}

func BenchmarkExecute1000Signals(b *testing.B) {
	chain := newChain(b, 1, slices.Repeat([]uint64{1}, 1000)...)
	transactions := make(protocol.Transactions, 1000)
	for index := range transactions {
		transactions[index] = signSignal(chain, index, chain.Registry.Supported()...)
	}
	measureExecute(b, chain, transactions)
}

func BenchmarkNewRegistry(b *testing.B) {
	for b.Loop() {
		rules.NewRegistry(release.ListDefinitions()...)
	}
}
