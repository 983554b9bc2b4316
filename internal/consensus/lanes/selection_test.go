package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

// fillLanes has the owners cut batchCount batches of ten transfers each.
func fillLanes(n *network, batchCount int, owners ...int) {
	for range batchCount {
		for _, owner := range owners {
			for _, transfer := range n.createTransfers(10) {
				n.planes[owner].Submit(n.now, transfer, false)
			}
		}
		n.runFor(100 * time.Millisecond)
	}
}

func TestProposalRepeatsOnlyTheExecutedRangesThatItCouldSelect(t *testing.T) {
	n := newRegionalNetwork(t)
	fillLanes(n, 2, 0, 4)
	executed := n.selectRanges(1, false)
	require.Len(t, executed, 2)
	fillLanes(n, 2, 0, 4, 8)
	selectRanges := func(executed wire.Ranges, maxUnits int) (wire.Ranges, int) {
		return n.planes[5].SelectRanges(SelectionLimits{Executed: executed, MaxUnits: maxUnits, Validators: n.validators})
	}
	ranges, units := selectRanges(executed, 1000)
	require.True(t, HasPrefix(ranges, executed))
	require.Equal(t, 100, units)

	ranges, units = selectRanges(executed, 20)
	require.Equal(t, 60, units)
	require.Len(t, ranges, 3)
	require.EqualValues(t, 8, ranges[2].Lane.Owner, "the omitted lane is not served first")

	n.planes[5].SetBlockLimit(30)
	ranges, _ = selectRanges(executed, 20)
	require.Equal(t, executed[0], ranges[0])
	require.NotContains(t, ranges, executed[1])

	fresh, _ := selectRanges(nil, 1000)
	for name, falsify := range map[string]func(*wire.Range){
		"gap":          func(named *wire.Range) { named.Count-- },
		"other tip":    func(named *wire.Range) { named.Tip[0]++ },
		"unknown lane": func(named *wire.Range) { named.Lane.Nonce++ },
		"beyond tip":   func(named *wire.Range) { named.Sequence, named.Count = named.Sequence+9, named.Count+9 },
	} {
		falsified := slices.Clone(executed)
		falsify(&falsified[0])
		ranges, _ = selectRanges(falsified, 1000)
		require.Equal(t, fresh, ranges, name)
	}
}

func TestOlderBatchesGetALargerShareOfAFullBlock(t *testing.T) {
	n := newRegionalNetwork(t)
	fillLanes(n, 6, 0)
	n.finishHeight(Commit{})
	fillLanes(n, 6, 4)
	ranges, _ := n.planes[5].SelectRanges(SelectionLimits{MaxUnits: 60, Validators: n.validators})
	counts := map[uint16]uint16{}
	for _, named := range ranges {
		counts[named.Lane.Owner] = named.Count
	}
	require.Equal(t, map[uint16]uint16{0: 4, 4: 2}, counts)
}

func TestDownloadingNodeVerifiesOnlyWhatAProposalNames(t *testing.T) {
	n := newRegionalNetwork(t)
	downloader := n.planes[6]
	downloader.SuspendVerification(n.now, true)
	fillLanes(n, 2, 0)
	require.Empty(t, downloader.ListOverdue(n.now))
	require.Len(t, n.proposeBlock(1).Transactions, 20)

	fillLanes(n, 2, 4)
	require.Len(t, downloader.ListOverdue(n.now), 2)
	downloader.SuspendVerification(n.now, false)
	n.perform(6, downloader.Advance(n.now))
	n.runFor(testRoundTrip)
	require.Len(t, downloader.ListOverdue(n.now), 4)
}
