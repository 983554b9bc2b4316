package sim

import (
	"slices"
	"time"
)

// topology reports whether the link between two of count positions is missing. first is less than second.
type topology func(first, second, count int) bool

func isOutsideRing(first, second, count int) bool {
	return second-first != 1 && second-first != count-1
}

func isOutsideLine(first, second, _ int) bool { return second-first != 1 }

// isAcrossBridge leaves two groups that only the middle position joins.
func isAcrossBridge(first, second, count int) bool { return first < count/2 && second > count/2 }

// cutRandomLinks removes links between validators. It impairs no host, so the
// liveness check applies for as long as paths through other validators remain.
func cutRandomLinks(s *simulation, _ []*host, duration time.Duration) {
	r := s.getStream("cut_links")
	cutPercent := drawElement(r, 10, 30, 50)
	isDrawn := func(int, int, int) bool { return r.drawBool(cutPercent) }
	validators := slices.DeleteFunc(s.shuffleHosts(r), func(other *host) bool {
		return s.plan.powers[other.keyIndex] == 0 || s.plan.changedPowers[other.keyIndex] == 0
	})
	// Half of the cuts outlast the sessions.
	duration = min(duration+drawElement(r, 0, 2*silenceTimeout), s.plan.faultsEndAt-s.now)
	s.cutLinks(validators, drawElement[topology](r, isDrawn, isDrawn, isOutsideRing, isOutsideLine, isAcrossBridge), r.drawBool(30), duration)
}

// cutLinks silently blocks the links between members that isMissing selects. With
// isOneWay, each of them still carries traffic in one random direction.
func (s *simulation) cutLinks(members []*host, isMissing topology, isOneWay bool, duration time.Duration) {
	s.incrementCounter(map[bool]string{false: "fault/cut_links", true: "fault/cut_links_one_way"}[isOneWay])
	s.linksCutUntil = max(s.linksCutUntil, s.now+duration)
	isDestination := make([][]bool, len(s.hosts))
	for _, source := range members {
		isSource := make([]bool, len(s.hosts))
		isSource[source.index], isDestination[source.index] = true, make([]bool, len(s.hosts))
		s.blockTraffic(isSource, isDestination[source.index], duration)
	}
	for second := range members {
		for first := range second {
			if !isMissing(first, second, len(members)) {
				continue
			}
			source, destination := members[first], members[second]
			if s.getStream("cut_direction").drawBool(50) {
				source, destination = destination, source
			}
			s.writeTrace("the link from %s to %s is cut, one way: %t", source, destination, isOneWay)
			isDestination[source.index][destination.index], isDestination[destination.index][source.index] = true, !isOneWay
		}
	}
}
