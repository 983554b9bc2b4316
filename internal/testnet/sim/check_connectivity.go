package sim

import (
	"cmp"
	"slices"
)

const (
	// maxFastHopCount is the longest path, in links, over which maxBlockGap is promised.
	maxFastHopCount = 3
	// unreachable exceeds every hop count.
	unreachable = 1 << 20
)

// hopCounts holds the number of links on the shortest path between two hosts, by host index.
type hopCounts [][]int

// computeHopCounts finds the paths between the hosts that have no fault. A path
// of several links consists of validators.
func (s *simulation) computeHopCounts() hopCounts {
	counts := make(hopCounts, len(s.hosts))
	var healthy []*host
	var routers []int
	for index, target := range s.hosts {
		counts[index] = slices.Repeat([]int{unreachable}, len(s.hosts))
		counts[index][index] = 0
		if !s.isHealthy(target) {
			continue
		}
		for _, other := range healthy {
			if areConnected(target.process, other.process) && s.canExchangeTraffic(target, other) {
				counts[index][other.index], counts[other.index][index] = 1, 1
			}
		}
		healthy = append(healthy, target)
		// A validator that still replays the blocks from before its admission cannot know that it should relay.
		isAdmitted := getPower(s.ledger.getValidators(target.process.height+1), target) > 0
		if isAdmitted && getPower(s.ledger.system.Validators, target) > 0 {
			routers = append(routers, index)
		}
	}
	for _, relay := range routers {
		for _, first := range routers {
			for _, second := range routers {
				counts[first][second] = min(counts[first][second], counts[first][relay]+counts[relay][second])
			}
		}
	}
	return counts
}

// countDistantHosts returns how many connected hosts are more than maxHopCount links from target.
func (s *simulation) countDistantHosts(counts hopCounts, target *host, maxHopCount int) (distantCount int) {
	for _, other := range s.hosts {
		if other.connectedSince != 0 && counts[target.index][other.index] > maxHopCount {
			distantCount++
		}
	}
	return distantCount
}

// updateConnectedHosts maintains one group of healthy hosts, of which each reaches all others.
func (s *simulation) updateConnectedHosts() {
	counts := s.computeHopCounts()
	countUnreachable := func(target *host) int { return s.countDistantHosts(counts, target, unreachable-1) }
	for _, target := range s.hosts {
		if !s.isHealthy(target) {
			target.markImpaired(s.now)
		}
	}
	if s.now < s.linksCutUntil {
		// The most isolated hosts leave first, so that the larger side of a split remains.
		for _, target := range slices.SortedStableFunc(slices.Values(s.hosts), func(a, b *host) int { return cmp.Compare(countUnreachable(b), countUnreachable(a)) }) {
			if countUnreachable(target) > 0 {
				target.markImpaired(s.now)
			}
		}
	}
	for _, target := range s.hosts {
		if target.connectedSince == 0 && s.isHealthy(target) && countUnreachable(target) == 0 {
			target.connectedSince = s.now
		}
		if target.connectedSince != 0 && s.countDistantHosts(counts, target, maxFastHopCount) > countUnreachable(target) {
			s.longPathAt = s.now
		}
	}
}

// isHealthy reports whether target is correct and runs the active version without a fault.
func (s *simulation) isHealthy(target *host) bool {
	p := target.process
	isByzantine := target.isByzantine && (s.isFaultPhase() || s.votes.hasForgedVote[hostHeight{target, s.ledger.header.Height + 1}])
	return p != nil && !isByzantine && s.now >= target.impairedUntil && p.supportsActiveVersion() && !p.isDiverging()
}
