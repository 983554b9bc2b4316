package chain

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

func (f *fixture) commitRange(blocks ...*protocol.Block) ([]*Head, error) {
	executed, err := f.ValidateRange(f.Head(), blocks)
	require.NoError(f.t, err)
	var certificates []*protocol.VerifiedCertificate
	for _, block := range executed.Blocks {
		certificates = append(certificates, f.certifyBlock(block, protocol.VotePrecommit))
	}
	return f.CommitRange(executed, certificates)
}

func TestRangeLeavesAValidPrefixAfterPowerLossAtEveryOperation(t *testing.T) {
	recoveredHeights := map[uint64]bool{}
	for operationCount, isCommitted := 0, false; !isCommitted; operationCount++ {
		f := newFixture(t)
		blocks := []*protocol.Block{f.buildBlock(f.signTransfer(1)), f.buildBlock(), f.buildBlock(f.signTransfer(2), f.signTransfer(3))}
		f.fs.FailAfter(operationCount)
		heads, err := f.commitRange(blocks...)
		if isCommitted = err == nil; isCommitted {
			require.Same(t, heads[2], f.Head())
			require.Equal(t, blocks[1].Header, heads[1].Header)
		}
		require.NoError(t, f.reopenAfterPowerLoss(release.NewRegistry()))
		recoveredHeights[f.Head().Header.Height] = true
		for _, block := range blocks[f.Head().Header.Height:] {
			f.commitExecuted(f.validateBlock(block))
		}
		f.commitBlock(f.signTransfer(4))
	}
	require.Len(t, recoveredHeights, 4)
}

func TestRangeChecksEveryResultAndTheLastStateRoot(t *testing.T) {
	for name, modifyHeaders := range map[string]func(first, last *protocol.Header){
		"first results": func(first, last *protocol.Header) { first.ReceiptsRoot[0]++; last.ParentHash = first.ComputeHash() },
		"parent":        func(_, last *protocol.Header) { last.ParentHash[0]++ },
		"last root":     func(_, last *protocol.Header) { last.StateRoot[0]++ },
	} {
		f := newFixture(t)
		blocks := []*protocol.Block{f.buildBlock(f.signTransfer(1)), f.buildBlock(f.signTransfer(2))}
		modifyHeaders(&blocks[0].Header, &blocks[1].Header)
		_, err := f.ValidateRange(f.Head(), blocks)
		require.ErrorIs(t, err, ErrResultMismatch, name)
	}
}

func TestRangeRefusesRepeatedTransactions(t *testing.T) {
	f := newFixture(t)
	repeated := f.signTransfer(1)
	blocks := []*protocol.Block{f.buildBlock(repeated), f.buildBlock(), f.buildBlock(repeated)}
	_, err := f.ValidateRange(f.Head(), blocks)
	require.ErrorIs(t, err, rules.ErrInvalidBlock)
	require.ErrorContains(t, err, "occurs twice")

	f.commitExecuted(f.validateBlock(blocks[0]))
	_, err = f.ValidateRange(f.Head(), blocks[1:])
	require.ErrorContains(t, err, "is already committed")
}

func TestRangeEndsAtATransitionAndAtItsLimits(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.CanExtendRange([]*protocol.Block{{}, {Transactions: make(protocol.Transactions, maxRangeTransactionCount-1)}}))
	require.False(t, f.CanExtendRange([]*protocol.Block{{}, {Transactions: make(protocol.Transactions, maxRangeTransactionCount)}}))
	require.False(t, f.CanExtendRange([]*protocol.Block{{}, {Header: protocol.Header{NextVersion: 1}}}))
}

func TestRangeEndsAtTheExecutionBudget(t *testing.T) {
	for budgetKeyCount, expectedCount := range map[int64]int{1: 1, 5: 2, 1000: 3} {
		f := newFixture(t)
		blocks := []*protocol.Block{f.buildBlock(f.signTransfer(1)), f.buildBlock(f.signTransfer(2)), f.buildBlock(f.signTransfers(3, 4, 5)...)}
		f.setBudget(budgetKeyCount)
		heads, err := f.commitRange(blocks...)
		require.NoError(t, err)
		require.Len(t, heads, expectedCount)
		require.Equal(t, blocks[expectedCount-1].Header, f.Head().Header)
	}
}

func TestStateMatchesTheHeadWhileARangeIsAppendedAndReplayed(t *testing.T) {
	f := newFixture(t)
	requireStateAt := func(height uint64) {
		head, view := f.AcquireView()
		defer view.Release()
		require.Equal(t, height, head.Header.Height)
		require.Equal(t, head.Header.StateRoot, view.Root())
	}
	executed, err := f.ValidateRange(f.Head(), []*protocol.Block{f.buildBlock(f.signTransfer(1)), f.buildBlock(f.signTransfer(2))})
	require.NoError(t, err)
	for _, block := range executed.Blocks {
		_, err := f.appendBlock(block, f.certifyBlock(block, protocol.VotePrecommit))
		require.NoError(t, err)
		requireStateAt(0)
	}
	f.setBudget(1)
	for _, block := range executed.Blocks {
		require.NoError(t, f.replayRange())
		requireStateAt(block.Header.Height)
	}
}

func TestRangeWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.True(t, f.executions.TryAcquire(totalWeight))
		blocks, result := []*protocol.Block{f.buildBlock(f.signTransfer(1)), f.buildBlock()}, make(chan error, 1)
		go func() {
			_, err := f.ValidateRange(f.Head(), blocks)
			result <- err
		}()
		synctest.Wait()
		require.Empty(t, result)

		f.executions.Release(totalWeight)
		require.NoError(t, <-result)
		require.True(t, f.executions.TryAcquire(totalWeight))
	})
}
