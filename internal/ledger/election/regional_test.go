package election_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/protocol"
)

var regionalSchedule = election.Schedule{LeaderlessPeriod: 3, HasStandby: true, WholeSetPeriod: 64}

// newMembership has a validator for each letter of regions, where a space is no region.
func newMembership(t *testing.T, operatorCount int, regions, preferred string) election.Membership {
	names := strings.Split(regions, "")
	for index, name := range names {
		names[index] = strings.TrimSpace(name)
	}
	return election.Membership{
		Validators: newValidators(t, operatorCount, slices.Repeat([]uint64{1}, len(names))...),
		Regions:    protocol.NewRegions(names, strings.Split(preferred, "")),
	}
}

func suspendValidators(members election.Membership, indexes ...int) *election.Record {
	record := &election.Record{}
	for _, index := range indexes {
		record.Suspensions = append(record.Suspensions, election.Suspension{Proposer: members.Validators.At(index).PublicKey, EndHeight: math.MaxUint64})
	}
	return record
}

func TestRegionalElectionChoosesProposerAndStandby(t *testing.T) {
	for name, test := range map[string]struct {
		operatorCount      int
		regions, preferred string
		suspended, down    []int
		// These are the sorted regions of all proposers of round 0, and of all standbys.
		expectedFirst, expectedStandby string
	}{
		"three regions":                   {5, "aaabbbccc", "bca", nil, nil, "b", "c"},
		"one preferred region":            {5, "aaabbbccc", "a", nil, nil, "a", "bc"},
		"no preference":                   {5, "aaabbbccc", "", nil, nil, "abc", "abc"},
		"no regions":                      {5, "         ", "", nil, nil, "", ""},
		"first region down":               {9, "aaabbbccc", "abc", nil, []int{0, 1, 2}, "b", "b"},
		"second region down":              {9, "aaabbbccc", "abc", nil, []int{3, 4, 5}, "a", "c"},
		"first region suspended":          {9, "aaabbbccc", "abc", []int{0, 1, 2}, nil, "b", "c"},
		"one unsuspended validator":       {9, "aaabbbccc", "abc", []int{0, 1}, nil, "ab", "c"},
		"first region of one validator":   {9, "abbbbcccc", "abc", nil, nil, "ab", "c"},
		"first region without validators": {9, "bbbbbcccc", "abc", nil, nil, "b", "c"},
		"first region of one operator":    {3, "abcabbacc", "abc", nil, nil, "ab", "c"},
		"network of one operator":         {1, "aaabbbccc", "abc", nil, nil, "a", "b"},
		"four regions of one validator":   {4, "abcd", "abcd", nil, nil, "ab", "c"},
	} {
		t.Run(name, func(t *testing.T) {
			members := newMembership(t, test.operatorCount, test.regions, test.preferred)
			record, isLive := suspendValidators(members, test.suspended...), func(index int) bool { return !slices.Contains(test.down, index) }
			var firstRegions, standbyRegions []string
			for height := uint64(1); height < 500; height++ {
				if height%64 == 0 {
					continue
				}
				first, _ := regionalSchedule.RankProposers(members, record, height, 0).FindFirst(isLive)
				standby, _ := regionalSchedule.RankProposers(members, record, height, 1).FindFirst(isLive)
				require.NotEqual(t, first, standby)
				require.NotContains(t, test.suspended, first)
				require.NotContains(t, test.suspended, standby)
				if test.operatorCount > 1 {
					require.NotEqual(t, members.Validators.At(first).Operator, members.Validators.At(standby).Operator)
				}
				if test.preferred == "" && members.Regions.Names != nil {
					require.NotEqual(t, members.Regions.GetName(first), members.Regions.GetName(standby))
				}
				firstRegions, standbyRegions = append(firstRegions, members.Regions.GetName(first)), append(standbyRegions, members.Regions.GetName(standby))
			}
			joinDistinct := func(names []string) string {
				return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), "")
			}
			require.Equal(t, test.expectedFirst, joinDistinct(firstRegions))
			require.Equal(t, test.expectedStandby, joinDistinct(standbyRegions))
		})
	}
}

// The last height of version 5 ranks the first height of version 6, and the two must agree.
func TestRankingIgnoresRegionsAtWholeSetHeightsInLaterCyclesAndWithoutPreference(t *testing.T) {
	preferring, indifferent := newMembership(t, 5, "aaabbbccc", "abc"), newMembership(t, 5, "aaabbbccc", "")
	requirePlain := func(members election.Membership, height uint64, round uint32) {
		expected := slices.Collect(election.Schedule{}.NewRanking(members.Validators, height, round).All)
		require.Equal(t, expected, slices.Collect(regionalSchedule.RankProposers(members, nil, height, round).All))
	}
	for height := uint64(1); height < 100; height++ {
		requirePlain(indifferent, height, 0)
		requirePlain(preferring, 64*height, 0)
		requirePlain(preferring, height, 3)
	}
}

func TestRegionalRankingOfOneValidatorHasThatValidator(t *testing.T) {
	for _, round := range []uint32{0, 1, 3, 4} {
		require.Equal(t, []int{0}, slices.Collect(regionalSchedule.RankProposers(newMembership(t, 1, "a", "a"), nil, 1, round).All))
	}
}
