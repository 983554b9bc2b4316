package chain

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// The simulator runs each task atomically, so only this test has a child execute while its parent, or another block, commits.
func TestChildExecutesWhileAnyParentCommits(t *testing.T) {
	f, serial, r := newFixture(t), newFixture(t), rand.New(rand.NewPCG(1, 2))
	newInput := func(parent protocol.Header, transactions ...*protocol.Transaction) rules.Input {
		return rules.Input{TimeMs: parent.TimeMs + 1, NextVersion: parent.Version, Transactions: transactions}
	}
	commitBoth := func(executed *Executed) {
		f.commitExecuted(executed)
		serial.commitExecuted(serial.validateBlock(executed.Block()))
	}
	for range 40 {
		f.setBudget([]int64{1, 1000}[r.IntN(2)])
		transfers, head := f.signTransfers(1, 2, 3), f.Head()
		other, err := f.Execute(head, newInput(head.Header, transfers[1]))
		require.NoError(t, err)
		parent, err := f.Execute(head, newInput(head.Header, transfers[0]))
		require.NoError(t, err)
		pending, winner := parent.NewPendingHead(), []*Executed{parent, other}[r.IntN(2)]
		input := newInput(pending.Header, transfers[1:]...)

		var tasks sync.WaitGroup
		var child *Executed
		tasks.Go(func() { f.ExecuteAhead(pending, input.TimeMs, transfers[:2], true) })
		tasks.Go(func() {
			for err == nil && f.Head() == head || err == nil && child == nil {
				child, err = f.Execute(pending, input)
			}
		})
		commitBoth(winner)
		tasks.Wait()

		if winner == parent {
			require.NoError(t, err)
			commitBoth(child)
		} else if !errors.Is(err, ErrStaleParent) {
			require.NoError(t, err)
		}
	}
}
