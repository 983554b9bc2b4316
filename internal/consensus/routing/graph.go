package routing

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// memberSet holds one bit for each index of Router.members.
type memberSet []uint64

func newMemberSet(memberCount int) memberSet { return make(memberSet, (memberCount+63)/64) }

func (s memberSet) contains(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s memberSet) setMember(index int, isMember bool) {
	if s[index/64] &^= 1 << (index % 64); isMember {
		s[index/64] |= 1 << (index % 64)
	}
}

func (s memberSet) countCommon(other memberSet) (count int) {
	for index, word := range s {
		count += bits.OnesCount64(word & other[index])
	}
	return count
}

// updateLinks applies the advertisement of origin. Both ends must advertise a link, so no validator can claim one alone.
func (r *Router) updateLinks(origin *node) {
	for _, other := range r.members {
		isLinked := r.isLinkClaimed(origin, other) && r.isLinkClaimed(other, origin)
		origin.neighbors.setMember(other.index, isLinked)
		other.neighbors.setMember(origin.index, isLinked)
	}
	r.hasChanged = true
}

// areLinked requires that first and second are members.
func areLinked(first, second *node) bool { return first.neighbors.contains(second.index) }

// findReachable returns source and those of members to which it has a path within members.
func findReachable(source *node, members []*node) map[*node]bool {
	reachable, unvisited := map[*node]bool{source: true}, slices.Clone(members)
	for queue := []*node{source}; len(queue) > 0; queue = queue[1:] {
		unvisited = slices.DeleteFunc(unvisited, func(other *node) bool {
			isLinked := areLinked(queue[0], other)
			if isLinked {
				reachable[other], queue = true, append(queue, other)
			}
			return isLinked
		})
	}
	return reachable
}

// findRoute returns the relays of the cheapest path from source to destination, which
// have no link, or nil. It is Dijkstra's algorithm with the costs on the nodes, so
// the first path found to a relay is its cheapest.
func findRoute(source, destination *node, members []*node, computeCost func(relay *node) time.Duration) []*node {
	type candidate struct {
		route []*node
		cost  time.Duration
	}
	var candidates []candidate
	var best candidate
	unvisited := slices.Clone(members)
	for last := source; !areLinked(last, destination); last = best.route[len(best.route)-1] {
		unvisited = slices.DeleteFunc(unvisited, func(relay *node) bool {
			isNext := relay != source && areLinked(last, relay)
			if isNext {
				candidates = append(candidates, candidate{append(slices.Clip(best.route), relay), best.cost + computeCost(relay)})
			}
			return isNext
		})
		if len(candidates) == 0 {
			return nil
		}
		slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
		best, candidates = candidates[0], candidates[1:]
	}
	return best.route
}

// isRouteIntact reports whether every link from source through route to destination is advertised.
func isRouteIntact(source *node, route []*node, destination *node, reachable map[*node]bool) bool {
	for _, relay := range route {
		if !reachable[relay] || !areLinked(source, relay) {
			return false
		}
		source = relay
	}
	return areLinked(source, destination)
}
