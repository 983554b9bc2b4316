package batch

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

func TestRunsOfOneApprovalOnOneMachineReportOneNewPayment(t *testing.T) {
	f := newFixture(t)
	f.options.ClaimDirectory = "/claims"
	f.signApproval(f.useApproval("a;1", "b;2")...)
	f.leaveUnknown("a;1", "b;2")
	firstPaths, secondPaths := f.options.Paths, NewPaths("/files/copy.csv", "")
	for range 2 {
		f.options.Paths = secondPaths
		f.requireStatuses("paid", "a;1")
		f.options.Paths = firstPaths
		f.requireStatuses("paid_earlier paid", "a;1", "b;2")
	}
	f.requirePayments("a;1", "b;2")
}

func TestMovedStateDirectoryKeepsAClaimWithoutAReceipt(t *testing.T) {
	f := newFixture(t)
	f.options.ClaimDirectory = "/claims"
	f.signApproval(f.useApproval("a;1")...)
	f.requireStatuses("paid", "a;1")
	// A crash between the claim and the record of the receipt leaves this state.
	require.NoError(t, f.disk.Remove(newJournal(f.options).getRecordPath(2)))
	require.NoError(t, f.disk.Rename(f.options.Paths.StateDirectory, "/files/moved"))
	f.options.Paths.StateDirectory = "/files/moved"
	f.requireStatuses("paid", "a;1")
}

func TestConcurrentClaimsGiveEachTransactionOneOwner(t *testing.T) {
	var ownerCounts [9]atomic.Int32
	var group sync.WaitGroup
	directory := filepath.Join(t.TempDir(), "claims")
	for firstIndex := range uint32(len(ownerCounts) - 1) {
		store := claimStore{fs: vfs.OS, directory: directory, stateDirectory: t.TempDir()}
		group.Go(func() {
			foreignIndexes := store.claimTransactions(protocol.Hash{1}, []uint32{firstIndex, firstIndex + 1})
			for index := firstIndex; index <= firstIndex+1; index++ {
				if !foreignIndexes[index] {
					ownerCounts[index].Add(1)
				}
			}
		})
	}
	group.Wait()
	for index := range ownerCounts {
		require.EqualValues(t, 1, ownerCounts[index].Load(), "index %d", index)
	}
}
