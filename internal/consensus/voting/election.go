package voting

import (
	"cmp"
	"math"
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/election"
)

const (
	// minSampledCount makes it unlikely, at 3^-24, that faulty validators supply all sampled collectors of a height.
	minSampledCount = 24
	// maxGroupSize bounds the recipients of a collector's bundle. A larger region is split into groups.
	maxGroupSize = 50
)

// assignment names the collectors of one height.
type assignment struct {
	// collectors has the farthest first.
	collectors []*peers.Peer
	// group holds the indexes of the validators that share their collectors with this node, and groupCollectors
	// those collectors. Both are nil if the collectors are sampled, or this node has no region.
	group           []int
	groupCollectors []*peers.Peer
	// laggards holds the validators without a collector of their own group to which this node delivers unasked.
	laggards []*peers.Peer
}

// assignCollectors takes two collectors from each regional group, or else samples them from the whole set.
//
// A large set always samples them. A group's collectors depend on who seems live when the height begins, so a node that has
// just started, or is cut off, finds none. It would send its votes directly for the whole height, which saturates such a set.
func assignCollectors(view *peers.View) (assigned assignment) {
	if !view.HasCollectors() && !view.RelaysFirstRound() {
		return assignment{}
	}
	hasGroupCollector := make([]bool, view.Len())
	if groups := listGroups(view); groups == nil || view.HasCollectors() {
		assigned.collectors = sampleCollectors(view)
	} else {
		livenessTests := listLivenessTests(view)
		for _, group := range groups {
			collectors := selectGroupCollectors(view, group, livenessTests)
			assigned.collectors = append(assigned.collectors, collectors...)
			for _, index := range group {
				hasGroupCollector[index] = len(collectors) > 0
			}
			if slices.Contains(group, view.SelfIndex()) {
				assigned.group, assigned.groupCollectors = group, collectors
			}
		}
	}
	assigned.laggards = listLaggards(view, assigned.collectors, hasGroupCollector)
	roundTrips := measureRoundTrips(assigned.collectors)
	slices.SortStableFunc(assigned.collectors, func(a, b *peers.Peer) int { return cmp.Compare(roundTrips[b], roundTrips[a]) })
	return assigned
}

// listLaggards returns this collector's share of the validators that lag and have no collector in their group. One whose round trip exceeds
// the block interval subscribes to each height after its commit, so it would never vote in time again, nor become a collector.
// A validator that has fallen silent without pausing its offer has probably stopped, and gets nothing.
func listLaggards(view *peers.View, collectors []*peers.Peer, hasGroupCollector []bool) (laggards []*peers.Peer) {
	position := slices.Index(collectors, view.Self())
	if position < 0 || !view.RelaysFirstRound() {
		return nil
	}
	for index := position; index < view.Len(); index += len(collectors) {
		isRunning := view.IsAvailable(index) && (!view.IsOffering(index) || !view.IsSilent(index))
		if index != view.SelfIndex() && !hasGroupCollector[index] && isRunning && !view.HasVotedAtParent(index) {
			laggards = append(laggards, view.At(index))
		}
	}
	return laggards
}

// sampleCollectors draws by power from the set and the height alone, as release 5 does, so all validators agree. The count grows
// with the square root of the set's size, which balances a collector's messages to other collectors and to subscribers.
func sampleCollectors(view *peers.View) (collectors []*peers.Peer) {
	validators, power := view.Validators(), uint64(0)
	for index := range (election.Schedule{}).NewRanking(validators, view.Height(), math.MaxUint32).All {
		collectors, power = append(collectors, view.At(index)), power+validators.At(index).Power
		if count := len(collectors); 2*count*count >= 3*view.Len() && (count >= minSampledCount || validators.ExceedsOneThird(power)) {
			break
		}
	}
	return collectors
}

// listGroups returns the validator indexes of each group. It returns nil if most validators lack a region,
// or if the regions are so small that their collectors would send more messages than sampled ones.
func listGroups(view *peers.View) (groups [][]int) {
	var regions [][]int
	positions, memberCount := map[string]int{}, 0
	for index, name := range view.Membership().Regions.Names {
		if name == "" {
			continue
		}
		position, found := positions[name]
		if !found {
			position = len(regions)
			positions[name], regions = position, append(regions, nil)
		}
		regions[position], memberCount = append(regions[position], index), memberCount+1
	}
	for _, region := range regions {
		groupCount := (len(region) + maxGroupSize - 1) / maxGroupSize
		for number := range groupCount {
			groups = append(groups, region[number*len(region)/groupCount:(number+1)*len(region)/groupCount])
		}
	}
	if 2*memberCount <= view.Len() || 2*len(groups) > minSampledCount && len(groups)*len(groups) > view.Len() {
		return nil
	}
	return groups
}

// listLivenessTests judges collectors as the pacemaker judges proposers, by facts on which nearly all validators agree.
// A disagreement costs time only if it concerns both collectors of a group. A later test applies where too few pass the first.
func listLivenessTests(view *peers.View) []func(validatorIndex int) bool {
	if !view.ExceedsOneThird(view.HasVotedRecently) {
		// A node that has just started has seen no votes, and at genesis no offer has begun.
		return []func(int) bool{view.IsOffering, view.IsAvailable}
	}
	return []func(int) bool{
		func(index int) bool { return view.IsOffering(index) && view.HasVotedRecently(index) },
		// A validator that lags has paused its offer, but is still faster than a collector in another region.
		view.IsVotingSteadily,
	}
}

// selectGroupCollectors returns up to two live members of group. The first rotates with each height, and its distance
// to the second with each rotation, so that no two validators always serve together.
func selectGroupCollectors(view *peers.View, group []int, livenessTests []func(validatorIndex int) bool) (collectors []*peers.Peer) {
	height, size := view.Height(), uint64(len(group))
	findLive := func(start uint64) *peers.Peer {
		for _, isLive := range livenessTests {
			for offset := range size {
				if index := group[(start+offset)%size]; isLive(index) && !slices.Contains(collectors, view.At(index)) {
					return view.At(index)
				}
			}
		}
		return nil
	}
	for _, start := range [...]uint64{height, height + 1 + height/size%max(size-1, 1)} {
		if member := findLive(start); member != nil {
			collectors = append(collectors, member)
		}
	}
	return collectors
}
