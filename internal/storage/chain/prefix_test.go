package chain

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/rules/rulestest"
	"nerova.example/ledger/protocol"
)

func (f *fixture) signTransfers(amounts ...uint64) (transfers protocol.Transactions) {
	for _, amount := range amounts {
		transfers = append(transfers, f.signTransfer(amount))
	}
	return transfers
}

// executeAhead estimates a block time that differs from the actual one.
func (f *fixture) executeAhead(parts ...protocol.Transactions) {
	for index, part := range parts {
		f.ExecuteAhead(f.Head(), f.Head().Header.TimeMs+700, part, index == 0)
	}
}

func TestBlockReusesOnlyThePartsWithWhichItStarts(t *testing.T) {
	for name, testCase := range map[string]struct {
		positions     []int
		expectedCount int
	}{
		"all parts and more":    {[]int{0, 1, 2, 3, 4}, 4},
		"exactly the parts":     {[]int{0, 1, 2, 3}, 4},
		"exclusion in the last": {[]int{0, 1, 3, 4}, 2},
		"shorter":               {[]int{0, 1, 2}, 2},
		"other order":           {[]int{1, 0, 2, 3}, 0},
		"empty":                 {nil, 0},
	} {
		f := newFixture(t)
		// The opening balance does not cover all, so each result depends on the earlier ones.
		transfers := f.signTransfers(100, 200, 600, 300, 50)
		f.executeAhead(transfers[:2], transfers[2:4])
		var selected protocol.Transactions
		for _, position := range testCase.positions {
			selected = append(selected, transfers[position])
		}
		executed := f.validateBlock(f.buildBlock(selected...))
		require.Equal(t, testCase.expectedCount, executed.EarlyCount, name)
		f.commitExecuted(executed)
		f.commitBlock(f.signTransfer(1))
	}
}

func TestExecutionAheadKeepsReplayProtection(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3)
	f.commitBlock(transfers[0])
	for _, invalid := range []protocol.Transactions{transfers, {transfers[1], transfers[1]}} {
		for _, earlyCount := range []int{1, len(invalid)} {
			f.executeAhead(invalid[:earlyCount])
			_, err := f.Execute(f.Head(), f.reference.NewInput(invalid...))
			require.ErrorIs(t, err, rules.ErrInvalidBlock)
		}
	}
	f.executeAhead(transfers)
	require.Equal(t, 2, f.validateBlock(f.buildBlock(transfers[1:]...)).EarlyCount, "a proposer excludes the committed transfer too")
}

func TestExecutionAheadSkipsSecondCopiesAsAProposerDoes(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3)
	f.executeAhead(protocol.Transactions{transfers[0], transfers[0], transfers[1]}, protocol.Transactions{transfers[1], transfers[2]})
	require.Equal(t, len(transfers), f.validateBlock(f.buildBlock(transfers...)).EarlyCount)
}

func TestExecutionAheadHidesNoViolation(t *testing.T) {
	const triggerAmount = 666
	f := newFixture(t)
	require.NoError(t, f.reopenAfterPowerLoss(rules.NewRegistry(rulestest.AddInflation(release.ListDefinitions()[0], triggerAmount))))
	transfers := f.signTransfers(1, 2, triggerAmount, 3)
	f.executeAhead(transfers[:1], transfers[1:3], transfers[3:])
	executed, err := f.Execute(f.Head(), f.reference.NewInput(transfers...))
	require.NoError(t, err)
	require.Equal(t, 1, executed.EarlyCount)
	require.Equal(t, []int{2}, executed.Violation.TransactionIndexes)
}

func TestExecutionsMayOverlapAnExecutionAhead(t *testing.T) {
	f := newFixture(t)
	for range 10 {
		transfers := f.signTransfers(slices.Repeat([]uint64{1}, 60)...)
		block := f.buildBlock(transfers...)
		var workers sync.WaitGroup
		workers.Go(func() { f.executeAhead(slices.Collect(slices.Chunk(transfers, 5))...) })
		workers.Go(func() { f.validateBlock(block) })
		executed := f.validateBlock(block)
		workers.Wait()
		f.commitExecuted(executed)
	}
}

func TestExecutionContinuesOnAParentThatCommitsLater(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(600, 300, 200, 100)
	parent := f.validateBlock(f.buildBlock(transfers[0]))
	pending := parent.NewPendingHead()
	require.Equal(t, 1, f.ExecuteAhead(pending, parent.Header.TimeMs+1, transfers[:2], true), "the parent holds the first transfer")
	f.commitExecuted(parent)
	f.ExecuteAhead(pending, parent.Header.TimeMs+1, transfers[2:3], false)
	f.ExecuteAhead(f.Head(), parent.Header.TimeMs+1, transfers[3:], false)

	_, err := f.Execute(f.Head(), f.reference.NewInput(transfers...))
	require.ErrorContains(t, err, "already committed")
	child := f.validateBlock(f.buildBlock(transfers[1:]...))
	require.Equal(t, 3, child.EarlyCount)
	f.commitExecuted(child)
}

func TestExecutionOnAnotherCopyOfTheParentIsDiscarded(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(600, 300)
	block := f.buildBlock(transfers[0])
	first, second := f.validateBlock(block), f.validateBlock(block)
	require.Equal(t, 1, f.ExecuteAhead(first.NewPendingHead(), block.Header.TimeMs+1, transfers[1:], true))
	f.commitExecuted(second)
	f.commitExecuted(f.validateBlock(f.buildBlock(transfers[1])))
}

func TestExecutionOnAParentThatLosesIsDiscarded(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(900, 1, 300)
	loser, err := f.Execute(f.Head(), f.reference.NewInput(transfers[0]))
	require.NoError(t, err)
	f.ExecuteAhead(loser.NewPendingHead(), loser.Header.TimeMs+1, transfers[2:], true)
	f.commitBlock(transfers[1])
	require.Zero(t, f.ExecuteAhead(loser.NewPendingHead(), loser.Header.TimeMs+1, transfers[2:], true))
	require.Zero(t, f.validateBlock(f.buildBlock(transfers[2])).EarlyCount)
}

func TestEligibilityIsTheSameAfterAnExecutionAhead(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3, 4, 5)
	f.commitBlock(transfers[3])
	f.executeAhead(transfers[:1], transfers[1:])
	for timeMs, expected := range map[uint64][]int{f.Head().Header.TimeMs + 1: {0, 1, 2, 4}, transfers[4].ID().ExpiryMs() + 1: {}} {
		positions, err := f.FindEligible(f.Head(), timeMs, transfers)
		require.NoError(t, err)
		require.Equal(t, expected, positions)
	}
}
