package election

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// RankProposers returns the ranking of a round that has a proposer. record may be nil.
//
// With HasStandby, the result is final: no validator's choice in an earlier round affects it. So
// the first rank of round 1, the standby, is known as early as that of round 0. It skips no validator
// that is down, which is the job of the liveness test of FindFirst. That test carries round 0 into the
// next preferred region when the first one has failed.
func (s Schedule) RankProposers(members Membership, record *Record, height uint64, round uint32) *Ranking {
	suspended := record.ListSuspended(members.Validators, height)
	ranking := s.NewRanking(members.Validators, height, round, suspended...)
	if !s.HasStandby {
		return ranking
	}
	var groups []int
	// Preferred regions rank only in the first cycle of rounds. If they have failed that, they get no further advantage.
	if round < s.LeaderlessPeriod && height%s.WholeSetPeriod != 0 {
		groups = assignGroups(members, suspended)
	}
	if round%s.LeaderlessPeriod == 0 {
		ranking.tiers = groups
	} else {
		ranking.tiers = assignStandbyTiers(members, groups, s.RankProposers(members, record, height, round-1))
	}
	return ranking
}

// assignGroups returns the position of each validator's region in the order of preference, or nil without
// a preference. The validators of all other regions, and those without one, share the last position.
//
// The first group takes the next preferred region too, for as long as its unsuspended validators
// are fewer than two or belong to one of several operators. So no operator gets every first turn.
func assignGroups(members Membership, suspended []int) []int {
	preferred, validators := members.Regions.Preferred, members.Validators
	if len(preferred) == 0 {
		return nil
	}
	groups := make([]int, validators.Len())
	for index := range groups {
		if groups[index] = slices.Index(preferred, members.Regions.GetName(index)); groups[index] < 0 {
			groups[index] = len(preferred)
		}
	}
	listUnsuspended := func(lastGroup int) (listed []protocol.Validator) {
		for index, group := range groups {
			if group <= lastGroup && !slices.Contains(suspended, index) {
				listed = append(listed, validators.At(index))
			}
		}
		return listed
	}
	needsSeveralOperators := hasSeveralOperators(listUnsuspended(len(preferred)))
	lastMerged := 0
	for ; lastMerged < len(preferred); lastMerged++ {
		if first := listUnsuspended(lastMerged); len(first) > 1 && hasSeveralOperators(first) == needsSeveralOperators {
			break
		}
	}
	for index := range groups {
		groups[index] = max(0, groups[index]-lastMerged)
	}
	return groups
}

func hasSeveralOperators(validators []protocol.Validator) bool {
	return slices.ContainsFunc(validators, func(validator protocol.Validator) bool { return validator.Operator != validators[0].Operator })
}

// The penalties of assignStandbyTiers. Each exceeds the sum of the later ones.
const (
	penaltyLeader       = 2 * penaltySameOperator
	penaltySameOperator = 2 * penaltySameRegion
	penaltySameRegion   = 2 * penaltyFirstGroup
	penaltyFirstGroup   = (protocol.MaxPreferredRegions + 1) * penaltyGroup
	penaltyGroup        = 2 * penaltyReplacement
	penaltyReplacement  = 1
)

// assignStandbyTiers ranks those first that are least likely to have failed together with the leader, which
// is the first rank of previous. It also avoids the validators that replace a leader that is known
// to be down: the second rank, and the first one outside the leader's group. groups may be nil.
func assignStandbyTiers(members Membership, groups []int, previous *Ranking) []int {
	validators, regions := members.Validators, members.Regions
	tiers := make([]int, validators.Len())
	leader, _ := previous.FindFirst(func(int) bool { return true })
	if second, found := previous.FindFirst(func(index int) bool { return index != leader }); found {
		tiers[second] = penaltyReplacement
	}
	if groups != nil {
		if outsider, found := previous.FindFirst(func(index int) bool { return groups[index] != groups[leader] }); found {
			tiers[outsider] = penaltyReplacement
		}
	}
	for index := range tiers {
		if groups != nil && groups[index] == 0 {
			tiers[index] += penaltyFirstGroup
		} else if groups != nil {
			tiers[index] += groups[index] * penaltyGroup
		}
		if region := regions.GetName(index); region != "" && region == regions.GetName(leader) {
			tiers[index] += penaltySameRegion
		}
		if validators.At(index).Operator == validators.At(leader).Operator {
			tiers[index] += penaltySameOperator
		}
	}
	tiers[leader] += penaltyLeader
	return tiers
}
