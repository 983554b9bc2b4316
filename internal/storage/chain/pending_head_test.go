package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

func TestChildOfAPendingHeadCommitsAfterItsParent(t *testing.T) {
	for name, commitsOtherCopy := range map[string]bool{"same update": false, "other update": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			transfers := f.signTransfers(600, 300, 200)
			block := f.buildBlock(transfers[0])
			parent, otherCopy := f.validateBlock(block), f.validateBlock(block)
			pending := parent.NewPendingHead()
			require.Equal(t, 1, f.ExecuteAhead(pending, block.Header.TimeMs+1, transfers[1:2], true))
			child, err := f.Validate(pending, f.buildBlock(transfers[1:]...))
			require.NoError(t, err)
			require.Equal(t, 1, child.EarlyCount)

			if commitsOtherCopy {
				parent = otherCopy
			}
			f.commitExecuted(parent)
			require.Equal(t, commitsOtherCopy, child.NewPendingHead() == nil)
			f.commitExecuted(child)
			require.Equal(t, child.Hash, f.Head().Hash)
		})
	}
}

func TestChildOfAPendingHeadRepeatsNoTransactionOfIt(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2)
	pending := f.validateBlock(f.buildBlock(transfers[0])).NewPendingHead()
	_, err := f.Execute(pending, f.reference.NewInput(transfers[1], transfers[0]))
	require.ErrorIs(t, err, rules.ErrInvalidBlock)
	require.ErrorContains(t, err, "is in the parent block")
}

func TestPendingHeadIsStaleOnceAnotherBlockCommits(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3)
	loser := f.executeCandidate(transfers[0]).NewPendingHead()
	winner := f.validateBlock(f.buildBlock(transfers[1]))
	input := f.reference.NewInput(transfers[2])
	input.TimeMs = loser.Header.TimeMs + 1
	orphan, err := f.Execute(loser, input)
	require.NoError(t, err)

	f.commitExecuted(winner)
	require.Nil(t, orphan.NewPendingHead())
	_, err = f.Execute(loser, input)
	require.ErrorIs(t, err, ErrStaleParent)
}

func TestChildOverTheBudgetKeepsTheUpdateOfItsPendingParent(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2, 3)
	sibling := f.executeCandidate(transfers[2])
	parent := f.validateBlock(f.buildBlock(transfers[0]))
	f.setBudget(1)
	child, err := f.Validate(parent.NewPendingHead(), f.buildBlock(transfers[1]))
	require.NoError(t, err)
	require.Nil(t, sibling.NewPendingHead())
	require.NotNil(t, parent.NewPendingHead())
	f.commitExecuted(parent)
	f.commitExecuted(child)
}

// A commit appends its block before it replaces the head. An error of the proposer's own execution would stop the node.
func TestChildOfAPendingHeadIgnoresTheTransactionsOfAnotherBlockThatIsBeingCommitted(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2)
	loser := f.executeCandidate(transfers[0]).NewPendingHead()
	winner := f.executeCandidate(transfers[1])
	input := f.reference.NewInput(transfers[1])
	input.TimeMs = loser.Header.TimeMs + 1
	_, err := f.appendBlock(winner, f.certifyBlock(winner, protocol.VotePrecommit))
	require.NoError(t, err)

	eligible, err := f.FindEligible(loser, input.TimeMs, input.Transactions)
	require.NoError(t, err)
	_, err = f.Execute(loser, input)
	require.NoError(t, err)
	require.Equal(t, []int{0}, eligible)
}

func TestChildOfAPendingHeadRepeatsNoCommittedTransaction(t *testing.T) {
	f := newFixture(t)
	transfers := f.signTransfers(1, 2)
	f.commitBlock(transfers[0])
	pending := f.validateBlock(f.buildBlock(transfers[1])).NewPendingHead()
	_, err := f.Execute(pending, f.reference.NewInput(transfers[0]))
	require.ErrorIs(t, err, rules.ErrInvalidBlock)
	require.ErrorContains(t, err, "is already committed")
}
