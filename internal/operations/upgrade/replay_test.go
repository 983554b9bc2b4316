package upgrade

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	v2 "nerova.example/ledger/internal/ledger/rules/v2"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func proveKeys(state rules.MemoryState, keys []protocol.Hash) (proofs []*trie.Proof, _ error) {
	for _, key := range keys {
		proof := &trie.Proof{Leaf: trie.List(nil).AppendMerged(nil, state)}
		for depth := 0; !proof.Leaf.FitsLeaf(); depth++ {
			own, sibling := proof.Leaf.Split(depth)
			if trie.GetBit(&key, depth) == 1 {
				own, sibling = sibling, own
			}
			proof.Leaf, proof.Siblings = own, append(proof.Siblings, trie.ComputeSubtreeHash(sibling, depth+1))
		}
		proofs = append(proofs, proof)
	}
	return proofs, nil
}

func TestPartialStateComputesTheRootOfTheWholeState(t *testing.T) {
	entryGenerator := rapid.Custom(func(t *rapid.T) trie.Entry {
		entry := trie.Entry{Key: protocol.Hash{rapid.ByteMax(31).Draw(t, "key") << 3}}
		if size := rapid.SampledFrom([]int{0, 0, 1, 16, 900, 1900, 2100, 3900, 5000}).Draw(t, "size"); size > 0 {
			entry.Value = bytes.Repeat([]byte{1}, size)
		}
		return entry
	})
	getKey := func(entry trie.Entry) protocol.Hash { return entry.Key }
	rapid.Check(t, func(t *rapid.T) {
		whole := rules.MemoryState{}
		for range 30 {
			writes := rapid.SliceOfNDistinct(entryGenerator, 0, 8, getKey).Draw(t, "writes")
			partial := &partialState{
				root:        partialNode{hash: whole.ComputeRoot()},
				fetchProofs: func(keys []protocol.Hash) ([]*trie.Proof, error) { return proveKeys(whole, keys) },
			}
			actual, err := partial.computeRoot(writes)
			require.NoError(t, err)
			whole = whole.ApplyWrites(writes)
			require.Equal(t, whole.ComputeRoot(), actual)
		}
	})
}

// chainSource commits a transfer of 665, 666, 667 and so on in each block, each from another account.
type chainSource struct {
	*conformance.Chain
	pinned rules.MemoryState
	amount uint64
	// emptyBlockCount blocks without a transfer come first.
	emptyBlockCount uint64
}

func newChainSource(tb testing.TB) *chainSource {
	tb.Helper()
	chain, err := conformance.NewChain(rules.NewRegistry(v1.Define(), v2.Define()), 1, []uint64{1}, 200)
	require.NoError(tb, err)
	return &chainSource{Chain: chain, amount: 664}
}

func (s *chainSource) PinNextBlock(context.Context) (CommittedBlock, error) {
	parent := s.Header
	s.pinned, s.amount = s.State, s.amount+1
	input := s.NewInput(s.SignOperation(protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(s.amount)}, conformance.DeriveAccountKey(int(parent.Height))))
	if parent.Height < s.emptyBlockCount {
		input = s.NewInput()
	}
	execution, err := s.AppendBlock("transfer", input)
	if err != nil {
		return CommittedBlock{}, err
	}
	return CommittedBlock{Parent: parent, Block: &protocol.Block{Header: s.Header, Transactions: input.Transactions}, Results: execution.Results}, nil
}

func (s *chainSource) ProvePinnedKeys(_ context.Context, _ uint64, keys []protocol.Hash) ([]*trie.Proof, error) {
	return proveKeys(s.pinned, keys)
}

func TestReplayNamesTheTransactionThatADefectChanges(t *testing.T) {
	source := newChainSource(t)
	_, err := ReplayBlocks(t.Context(), source, rulestest.NewDefectiveRegistry(666, v1.Define()), source.System.Genesis, ReplayOptions{MinBlockCount: 3})
	require.ErrorIs(t, err, ErrResultDiffers)
	require.Regexp(t, "^height 2: .* at index 0 ", err.Error())

	summary, err := ReplayBlocks(t.Context(), source, source.Registry, source.System.Genesis, ReplayOptions{MinBlockCount: 3})
	require.NoError(t, err)
	require.Equal(t, &ReplaySummary{FirstHeight: 3, LastHeight: 5, BlockCount: 3, TransactionCount: 3, ActiveVersion: 1, Warnings: []string{}}, summary)
}

func TestReplayRequiresATransaction(t *testing.T) {
	replayAfterEmptyBlocks := func(emptyBlockCount uint64, options ReplayOptions) (*ReplaySummary, error) {
		source := newChainSource(t)
		source.emptyBlockCount = emptyBlockCount
		return ReplayBlocks(t.Context(), source, source.Registry, source.System.Genesis, options)
	}
	_, err := replayAfterEmptyBlocks(12, ReplayOptions{MinBlockCount: 2})
	require.ErrorIs(t, err, ErrNoTransactions)

	summary, err := replayAfterEmptyBlocks(11, ReplayOptions{MinBlockCount: 2})
	require.NoError(t, err)
	require.Equal(t, []int{12, 1}, []int{summary.BlockCount, summary.TransactionCount})

	summary, err = replayAfterEmptyBlocks(12, ReplayOptions{MinBlockCount: 2, AllowsEmptyBlocks: true})
	require.NoError(t, err)
	require.Equal(t, []int{2, 0}, []int{summary.BlockCount, summary.TransactionCount})
}

func TestReplayCoversMinDurationFromVersion6(t *testing.T) {
	chain, err := conformance.NewChain(rules.NewRegistry(release.ListDefinitions()...), rules.FirstBlockTimeVersion, []uint64{1}, 200)
	require.NoError(t, err)
	source, startMs := &chainSource{Chain: chain}, chain.Header.TimeMs
	summary, err := ReplayBlocks(t.Context(), source, source.Registry, source.System.Genesis, ReplayOptions{MinBlockCount: 1, MinDuration: 5 * time.Second})
	require.NoError(t, err)
	require.Greater(t, summary.BlockCount, 1)
	require.EqualValues(t, 5000, chain.Header.TimeMs-startMs)
}

func TestReplayComparesTheScheduledVersion(t *testing.T) {
	source := newChainSource(t)
	signal := source.SignOperation(protocol.Signal{Counter: 1, Versions: source.Registry.Supported()}, conformance.DeriveValidatorKey(0))
	_, err := source.AppendBlock("signal", source.NewInput(signal))
	require.NoError(t, err)

	summary, err := ReplayBlocks(t.Context(), source, rules.NewRegistry(v1.Define()), source.System.Genesis, ReplayOptions{MinBlockCount: 1})
	require.NoError(t, err)
	require.Len(t, summary.Warnings, 1)
	require.Contains(t, summary.Warnings[0], "lacks protocol version 2")

	otherRules := rules.NewRegistry(v1.Define(), rulestest.AddDefect(v2.Define(), 1))
	_, err = ReplayBlocks(t.Context(), source, otherRules, source.System.Genesis, ReplayOptions{MinBlockCount: 1})
	require.ErrorIs(t, err, rules.ErrRulesDigestMismatch)
}

func FuzzReadCommittedBlock(f *testing.F) {
	committed, err := newChainSource(f).PinNextBlock(f.Context())
	require.NoError(f, err)
	f.Add(codec.Encode(committed))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := codec.Decode(data, ReadCommittedBlock); err == nil {
			require.Equal(t, data, codec.Encode(decoded))
		}
	})
}
