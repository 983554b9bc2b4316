package nodeinfo

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// TopologyNode is one validator in a Topology.
type TopologyNode struct {
	protocol.Validator
	IsLive, CanRelay bool
	// MissingLinks holds indexes in the Topology, in ascending order. Both ends list a missing link.
	MissingLinks []int
}

// Topology describes which validators of a set are live, and the links between them.
type Topology []TopologyNode

// BuildTopology merges the PublicKey, Mode and Peers of statuses. It has the indexes of validators.
func BuildTopology(validators []protocol.Validator, statuses ...Status) Topology {
	t, indexes := make(Topology, len(validators)), make(map[protocol.PublicKey]int, len(validators))
	for index, validator := range validators {
		t[index].Validator, indexes[validator.PublicKey] = validator, index
	}
	addMissingLink := func(index int, otherKey protocol.PublicKey) {
		if otherIndex, isMember := indexes[otherKey]; isMember {
			t[index].MissingLinks, t[otherIndex].MissingLinks = append(t[index].MissingLinks, otherIndex), append(t[otherIndex].MissingLinks, index)
		}
	}
	for _, status := range statuses {
		self := Peer{PublicKey: status.PublicKey, IsConnected: true, IsLive: status.Mode == ModeVoting}
		self.CanRelay = slices.ContainsFunc(status.Peers, func(peer Peer) bool { return peer.CanRelay })
		for _, peer := range append(slices.Clip(status.Peers), self) {
			index, isMember := indexes[peer.PublicKey]
			if !isMember {
				continue
			}
			if peer.IsConnected && peer.IsLive {
				t[index].IsLive, t[index].CanRelay = true, t[index].CanRelay || peer.CanRelay
			}
			if len(peer.Relays) > 0 {
				addMissingLink(index, status.PublicKey)
			}
			for _, peerIndex := range peer.MissingLinks {
				if peerIndex < len(status.Peers) {
					addMissingLink(index, status.Peers[peerIndex].PublicKey)
				}
			}
		}
	}
	for index := range t {
		slices.Sort(t[index].MissingLinks)
		t[index].MissingLinks = slices.Compact(t[index].MissingLinks)
	}
	return t
}

// sumConnectedPower returns the power of the largest group of live validators that reach each
// other without the stopped ones. Those that cannot relay count for every group, less what their missing links cost.
func (t Topology) sumConnectedPower(isStopped func(*TopologyNode) bool) uint64 {
	var unreportedPower, largestPower uint64
	var unvisited []int
	for index := range t {
		switch validator := &t[index]; {
		case !validator.IsLive || isStopped(validator):
		case validator.CanRelay:
			unvisited = append(unvisited, index)
		default:
			// Nobody relays for it, so a quorum has either it or those that it does not hear.
			var unheardPower uint64
			for _, otherIndex := range validator.MissingLinks {
				if other := &t[otherIndex]; other.IsLive && !isStopped(other) {
					unheardPower += other.Power
				}
			}
			unreportedPower += validator.Power - min(validator.Power, unheardPower)
		}
	}
	for len(unvisited) > 0 {
		var groupPower uint64
		queue := []int{unvisited[0]}
		for unvisited = unvisited[1:]; len(queue) > 0; queue = queue[1:] {
			groupPower += t[queue[0]].Power
			unvisited = slices.DeleteFunc(unvisited, func(index int) bool {
				_, isMissing := slices.BinarySearch(t[queue[0]].MissingLinks, index)
				if !isMissing {
					queue = append(queue, index)
				}
				return !isMissing
			})
		}
		largestPower = max(largestPower, groupPower)
	}
	return unreportedPower + largestPower
}
