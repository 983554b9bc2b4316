package chain

import (
	"runtime"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// setBudget makes room for the working memory of keyCount keys. A transfer has two.
func (f *fixture) setBudget(keyCount int64) {
	f.computeBudget = func() int64 { return keyCount * workingSizePerKey }
}

func (f *fixture) executeCandidate(transactions ...*protocol.Transaction) *Executed {
	executed, err := f.Execute(f.Head(), f.reference.NewInput(transactions...))
	require.NoError(f.t, err)
	return executed
}

func TestCandidateOverTheBudgetLosesItsUpdateAndStillCommits(t *testing.T) {
	for budgetKeyCount, isRetained := range map[int64]bool{1: false, 1000: true} {
		f := newFixture(t)
		transfers := f.signTransfers(600, 1, 300, 200)
		otherInput := f.reference.NewInput(transfers[1])
		first := f.validateBlock(f.buildBlock(transfers[0]))
		update := weak.Make(first.uncommitted.Load().update)
		require.Equal(t, 1, f.ExecuteAhead(first.NewPendingHead(), first.Header.TimeMs+1, transfers[2:3], true))

		f.setBudget(budgetKeyCount)
		_, err := f.Execute(f.Head(), otherInput)
		require.NoError(t, err)
		runtime.GC()
		require.Equal(t, isRetained, update.Value() != nil)

		f.commitExecuted(first)
		child := f.validateBlock(f.buildBlock(transfers[2:]...))
		require.Equal(t, isRetained, child.EarlyCount == 1)
		f.commitExecuted(child)
	}
}

func TestNothingIsStagedOnADiscardedUpdate(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3)
	first := f.executeCandidate(transfers[0])
	pending := first.NewPendingHead()
	f.discardUpdates(f.Head().Hash)
	require.Zero(t, f.ExecuteAhead(pending, first.Header.TimeMs+1, transfers[1:], true))
	f.commitExecuted(first)
	require.Zero(t, f.ExecuteAhead(pending, first.Header.TimeMs+1, transfers[1:], true))
}

func TestExecutionAheadIsSkippedOverTheBudget(t *testing.T) {
	f := newFixture(t)
	f.setBudget(1)
	transfers := f.signTransfers(1)
	f.executeAhead(transfers)
	require.Zero(t, f.executeCandidate(transfers...).EarlyCount)
}

func TestExecutionWaitsForMemoryAndEndsIfItsHeightCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.True(t, f.executions.TryAcquire(totalWeight))
		parent, input, result := f.Head(), f.reference.NewInput(f.signTransfer(1)), make(chan error, 1)
		go func() {
			_, err := f.Execute(parent, input)
			result <- err
		}()
		synctest.Wait()
		require.Empty(t, result)

		f.commitBlock()
		f.executions.Release(totalWeight)
		require.ErrorIs(t, <-result, ErrStaleParent)
		require.True(t, f.executions.TryAcquire(totalWeight))
	})
}
