package checker

import (
	"cmp"
	"math/big"
	"slices"

	"nerova.example/ledger/protocol"
)

// firstRoutingRelease is the first release that sends, relays and accepts
// messages through intermediaries. Earlier ones need direct links.
const firstRoutingRelease = 4

// powerTable maps an Observation.Validator to its power in the validator set of one height.
type powerTable struct {
	keys       []protocol.PublicKey
	validators *protocol.ValidatorSet
}

func newPowerTable(genesis *protocol.ValidatorSet, addedKeys ...protocol.PublicKey) powerTable {
	var keys []protocol.PublicKey
	for _, validator := range genesis.Validators() {
		keys = append(keys, validator.PublicKey)
	}
	return powerTable{keys: append(keys, addedKeys...), validators: genesis}
}

func (t powerTable) getPower(validator int) uint64 {
	if index, isMember := t.validators.FindIndex(t.keys[validator]); isMember {
		return t.validators.At(index).Power
	}
	return 0
}

// hasConnectedQuorum reports whether some of the online validators hold a quorum,
// and each two of those reach each other.
func hasConnectedQuorum(online []*Observation, powers powerTable, maxIntermediaryCount int) bool {
	sides := map[string][]*Observation{}
	for _, member := range online {
		sides[member.Side] = append(sides[member.Side], member)
	}
	for _, members := range sides {
		if !holdsQuorum(members, powers) {
			continue
		}
		hasCut := slices.ContainsFunc(members, func(member *Observation) bool { return len(member.CutPeers) > 0 })
		return !hasCut || holdsQuorum(findClique(members, computeReachability(members, maxIntermediaryCount), powers), powers)
	}
	return false
}

func holdsQuorum(members []*Observation, powers powerTable) bool {
	var power uint64
	for _, member := range members {
		power += powers.getPower(member.Validator)
	}
	return powers.validators.IsQuorum(power)
}

// graph maps a validator's index to a bit set of validator indexes.
type graph map[int]*big.Int

func buildGraph(members []*Observation, hasEdge func(first, second *Observation) bool) graph {
	edges := graph{}
	for _, first := range members {
		neighbors := new(big.Int)
		for _, second := range members {
			if hasEdge(first, second) {
				neighbors.SetBit(neighbors, second.Validator, 1)
			}
		}
		edges[first.Validator] = neighbors
	}
	return edges
}

// hasLink asks both ends, because two machines record a cut at slightly different times.
func hasLink(first, second *Observation) bool {
	return !slices.Contains(first.CutPeers, second.Validator) && !slices.Contains(second.CutPeers, first.Validator)
}

func hasRoutingLink(first, second *Observation) bool {
	return canRoute(first) && canRoute(second) && hasLink(first, second)
}

func canRoute(member *Observation) bool {
	return cmp.Or(member.ReportedRelease, member.Release) >= firstRoutingRelease
}

// computeReachability returns whom each member reaches, directly or through other members.
func computeReachability(members []*Observation, maxIntermediaryCount int) graph {
	reachability, routingLinks := buildGraph(members, hasLink), buildGraph(members, hasRoutingLink)
	for source, routed := range routingLinks {
		for range maxIntermediaryCount {
			extended := new(big.Int)
			for intermediary, neighbors := range routingLinks {
				if routed.Bit(intermediary) == 1 {
					extended.Or(extended, neighbors)
				}
			}
			if extended.Cmp(routed) == 0 {
				break
			}
			routed = extended
		}
		reachability[source].Or(reachability[source], routed)
	}
	return reachability
}

// findClique removes the member that cannot reach the most power, until all reach each other.
// This finds any quorum if reachability is transitive. Otherwise the problem is NP-hard,
// and a missed quorum can hide a stall, but never report a false one.
func findClique(members []*Observation, reachability graph, powers powerTable) []*Observation {
	unreachablePowers := make([]int64, len(powers.keys))
	countMember := func(counted *Observation, sign int64) {
		reached, power := reachability[counted.Validator], int64(powers.getPower(counted.Validator))
		for _, member := range members {
			if reached.Bit(member.Validator) == 0 {
				unreachablePowers[member.Validator] += sign * power
			}
		}
	}
	for _, member := range members {
		countMember(member, 1)
	}
	for clique := slices.Clone(members); ; {
		worst := slices.MaxFunc(clique, func(a, b *Observation) int {
			return cmp.Compare(unreachablePowers[a.Validator], unreachablePowers[b.Validator])
		})
		if unreachablePowers[worst.Validator] == 0 {
			return clique
		}
		countMember(worst, -1)
		clique = slices.DeleteFunc(clique, func(member *Observation) bool { return member == worst })
	}
}
