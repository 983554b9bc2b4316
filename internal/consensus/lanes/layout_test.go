package lanes

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestTreeReachesEveryValidatorOnce(t *testing.T) {
	for name, test := range map[string]struct {
		count, regionCount int
		regionNames        []string
	}{
		"one validator":            {1, 1, nil},
		"four without regions":     {4, 1, nil},
		"four in four regions":     {4, 4, listRegionNames(1, 1, 1, 1)},
		"region of one validator":  {21, 3, listRegionNames(10, 1, 10)},
		"one region":               {150, 5, listRegionNames(150)},
		"some without a region":    {12, 2, append(listRegionNames(8), "", "", "", "")},
		"more than MaxRegions":     {24, MaxRegions, listRegionNames(slices.Repeat([]int{2}, 12)...)},
		"thousand in five regions": {1000, 5, listRegionNames(200, 200, 200, 200, 200)},
		"thousand, unequal":        {1000, 2, listRegionNames(999, 1)},
		"thousand without regions": {1000, 5, nil},
	} {
		t.Run(name, func(t *testing.T) {
			_, validators := newValidators(t, test.count)
			layout := NewLayout(7<<termShift, validators, test.regionNames)
			require.Len(t, layout.regions, test.regionCount)
			for _, owner := range append(layout.ListOwners(), 0, uint16(test.count-1)) {
				for sequence := uint32(1); sequence <= 40; sequence++ {
					header := &wire.BatchHeader{Position: wire.Position{Lane: wire.LaneID{Owner: owner}, Sequence: sequence}, Relays: layout.chooseRelays(owner, sequence, new(network), isNeverSlow)}
					require.True(t, layout.hasValidRelays(header))
					expected := slices.Repeat([]int{1}, test.count)
					expected[owner] = 0
					require.Equal(t, expected, countCopies(t, layout, header))
				}
			}
		})
	}
}

// countCopies returns how often each validator receives the batch with header.
func countCopies(t *testing.T, layout *Layout, header *wire.BatchHeader) []int {
	copyCounts := make([]int, layout.validators.Len())
	for senders := []uint16{header.Lane.Owner}; len(senders) > 0; senders = senders[1:] {
		recipients := layout.listRecipients(header, senders[0])
		require.LessOrEqual(t, len(recipients), 2*maxGroupSize+MaxRegions)
		for _, recipient := range recipients {
			if copyCounts[recipient]++; copyCounts[recipient] == 1 {
				senders = append(senders, recipient)
			}
		}
	}
	return copyCounts
}

func isNeverSlow(protocol.PublicKey) bool { return false }

type peersWithOutage struct {
	*network
	deadKey protocol.PublicKey
}

func (p peersWithOutage) IsLive(key protocol.PublicKey) bool { return key != p.deadKey }

func TestRelaysRotateThroughLiveValidatorsThatOwnNoLane(t *testing.T) {
	keys, validators := newValidators(t, 10)
	layout, relayCounts := NewLayout(0, validators, listRegionNames(5, 5)), make([]int, 10)
	for sequence := range uint32(12) {
		for _, relay := range layout.chooseRelays(0, sequence+1, peersWithOutage{deadKey: keys[7].PublicKey()}, isNeverSlow) {
			relayCounts[relay]++
		}
	}
	require.Equal(t, []int{0, 3, 3, 3, 3, 0, 4, 0, 4, 4}, relayCounts)
}
