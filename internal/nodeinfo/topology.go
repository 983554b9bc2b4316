package nodeinfo

import "slices"

// TopologyNode is one validator in a Topology.
type TopologyNode struct {
	// Power is zero unless the validator is live.
	Power    uint64
	CanRelay bool
	// MissingLinks holds indexes in the Topology. It suffices that one end lists a missing link.
	MissingLinks []int
}

// Topology describes the links between validators.
type Topology []TopologyNode

// SumConnectedPower returns the power of the largest group of live validators that reach each
// other without the stopped ones. Those that cannot relay report no links, and count for every group.
func (t Topology) SumConnectedPower(isStopped func(index int) bool) uint64 {
	var unreportedPower, largestPower uint64
	var unvisited []int
	for index, validator := range t {
		switch {
		case validator.Power == 0 || isStopped(index):
		case validator.CanRelay:
			unvisited = append(unvisited, index)
		default:
			unreportedPower += validator.Power
		}
	}
	for len(unvisited) > 0 {
		var groupPower uint64
		queue := []int{unvisited[0]}
		for unvisited = unvisited[1:]; len(queue) > 0; queue = queue[1:] {
			groupPower += t[queue[0]].Power
			unvisited = slices.DeleteFunc(unvisited, func(index int) bool {
				isLinked := !slices.Contains(t[index].MissingLinks, queue[0]) && !slices.Contains(t[queue[0]].MissingLinks, index)
				if isLinked {
					queue = append(queue, index)
				}
				return isLinked
			})
		}
		largestPower = max(largestPower, groupPower)
	}
	return unreportedPower + largestPower
}
