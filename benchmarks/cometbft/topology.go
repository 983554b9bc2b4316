package main

import (
	"math"
	"slices"

	"nerova.example/ledger/internal/testnet/devnet"
)

const (
	topologyRegional = "regional"
	topologyFlat     = "flat"
)

// graph lists the neighbors of each validator.
type graph [][]int

func (g graph) addLink(a, b int) {
	if a != b && !slices.Contains(g[a], b) {
		g[a], g[b] = append(g[a], b), append(g[b], a)
	}
}

// buildTopology returns all peer links, and those that always carry transactions.
// In both graphs, any two validators have a path with at most one link between regions.
func buildTopology(validators []devnet.Machine, s settings) (peers, mempoolPeers graph) {
	peers, mempoolPeers = make(graph, len(validators)), make(graph, len(validators))
	regions := groupByRegion(validators, s.Topology)
	for _, members := range regions {
		peers.addCirculantLinks(members, s.PeerCount)
		if s.MempoolFanout > 0 {
			mempoolPeers.addSpanningTree(peers, members, s.MempoolFanout)
		}
	}
	for regionIndex, members := range regions {
		for _, others := range regions[:regionIndex] {
			for index := range max(len(members), len(others)) {
				peers.addLink(members[index%len(members)], others[index%len(others)])
			}
			mempoolPeers.addLink(members[0], others[0])
		}
	}
	return peers, mempoolPeers
}

func groupByRegion(validators []devnet.Machine, topology string) (regions [][]int) {
	var names []string
	for index, validator := range validators {
		if topology == topologyFlat {
			validator.Region = ""
		}
		if !slices.Contains(names, validator.Region) {
			names, regions = append(names, validator.Region), append(regions, nil)
		}
		regionIndex := slices.Index(names, validator.Region)
		regions[regionIndex] = append(regions[regionIndex], index)
	}
	return regions
}

// addCirculantLinks links members at geometrically growing offsets, which keeps the diameter small.
func (g graph) addCirculantLinks(members []int, degree int) {
	offsetCount := (min(degree, len(members)) + 1) / 2
	for step := range offsetCount {
		offset := step + 1
		if degree < len(members)-1 {
			offset = max(offset, int(math.Round(math.Pow(float64(len(members)), float64(step)/float64(offsetCount)))))
		}
		for index, member := range members {
			g.addLink(member, members[(index+offset)%len(members)])
		}
	}
}

// addSpanningTree adds a breadth-first tree of the members' links in peers. It
// exceeds fanout only to attach members that would otherwise be unreachable.
func (g graph) addSpanningTree(peers graph, members []int, fanout int) {
	attached, childCounts := []int{members[0]}, map[int]int{}
	for ; len(attached) < len(members); fanout++ {
		for index := 0; index < len(attached); index++ {
			parent := attached[index]
			for _, child := range peers[parent] {
				if childCounts[parent] < fanout && !slices.Contains(attached, child) {
					g.addLink(parent, child)
					attached = append(attached, child)
					childCounts[parent]++
				}
			}
		}
	}
}
