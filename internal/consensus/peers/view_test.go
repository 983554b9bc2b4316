package peers

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestQuorumWithoutASpareVoterIsBare(t *testing.T) {
	for _, test := range []struct {
		powers     []uint64
		liveCount  int
		isExpected bool
	}{
		{[]uint64{1}, 1, false},
		{[]uint64{1, 1, 1, 1}, 4, false},
		{[]uint64{1, 1, 1, 1}, 3, true},
		{[]uint64{1, 1, 1, 1, 1}, 4, true},
		{[]uint64{5, 5, 1, 1}, 3, false},
		{slices.Repeat([]uint64{1}, 7), 6, false},
		{slices.Repeat([]uint64{1}, 30), 22, true},
	} {
		var members []protocol.Validator
		for index, power := range test.powers {
			members = append(members, protocol.Validator{PublicKey: deriveProbedKey(index), Power: power, Operator: "operator"})
		}
		validators, err := protocol.NewValidatorSet(members)
		require.NoError(t, err)
		table := NewTable(deriveProbedKey(0), 5, nil, clockOffsets{})
		view := table.NewView(10, validators)
		table.BeginHeight(0, view, view.PredictNext())
		for index := range test.liveCount {
			table.RecordVote(table.RegisterPeer(deriveProbedKey(index)), protocol.Ballot{Height: 9, Type: protocol.VotePrecommit})
		}
		require.Equal(t, test.isExpected, view.HasBareQuorum(), "%+v", test)
	}
}
