package routing

import "nerova.example/ledger/internal/nodeinfo"

// DescribeLinks adds the routes and the missing links to described, the peers of the node's status.
// A validator that no path reaches is offline, so its links do not count as missing.
func (r *Router) DescribeLinks(described []nodeinfo.Peer) {
	reachable, indexes := findReachable(r.self, r.members), map[*node]int{}
	for index, peer := range described {
		if other := r.byKey[peer.PublicKey]; reachable[other] {
			indexes[other] = index
		}
	}
	for index := range described {
		peer, other := &described[index], r.byKey[described[index].PublicKey]
		if peer.CanRelay = reachable[other]; !peer.CanRelay || other.state == nil {
			continue
		}
		for _, relay := range other.route {
			peer.Relays = append(peer.Relays, relay.key)
		}
		for _, id := range other.state.Missing {
			if missingIndex, isReachable := indexes[r.membersByID[id]]; isReachable {
				peer.MissingLinks = append(peer.MissingLinks, missingIndex)
			}
		}
	}
}
