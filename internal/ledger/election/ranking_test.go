package election_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
)

func newValidators(t *testing.T, operatorCount int, powers ...uint64) *protocol.ValidatorSet {
	members := make([]protocol.Validator, len(powers))
	for index, power := range powers {
		key := protocol.NewKeyFromSeed(protocol.Hash{byte(index + 1)})
		members[index] = protocol.Validator{PublicKey: key.PublicKey(), Power: power, Operator: fmt.Sprintf("operator-%d", index%operatorCount)}
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	return validators
}

func TestRankingIsWeightedPermutationThatAlternatesOperators(t *testing.T) {
	powers := []uint64{10, 4, 2, 2, 1, 1}
	validators := newValidators(t, 3, powers...)
	const heightCount = 20_000
	firstCounts := make([]int, len(powers))
	for height := range uint64(heightCount) {
		order := slices.Collect(election.Schedule{}.NewRanking(validators, height, 0).All)
		require.Equal(t, []int{0, 1, 2, 3, 4, 5}, slices.Sorted(slices.Values(order)))
		require.NotEqual(t, validators.At(order[0]).Operator, validators.At(order[1]).Operator)
		firstCounts[order[0]]++
	}
	for index, power := range powers {
		require.InEpsilon(t, heightCount*power/validators.TotalPower(), firstCounts[index], 0.1)
	}
}

func TestRankingSkipsValidatorsThatAreNotLive(t *testing.T) {
	validators := newValidators(t, 5, 1, 1, 1, 1, 1)
	ranking := election.Schedule{}.NewRanking(validators, 1, 0)
	order := slices.Collect(ranking.All)
	isLive := func(index int) bool { return index != order[0] && index != order[1] }

	first, found := ranking.FindFirst(isLive)
	require.True(t, found)
	require.Equal(t, order[2], first)
	for rank, index := range order {
		require.Equal(t, rank <= 2, ranking.IsWithinFirst(1, index, isLive), "rank %d", rank)
	}
}
