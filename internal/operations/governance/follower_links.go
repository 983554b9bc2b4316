package governance

import (
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/internal/nodeinfo"
)

// checkFollowerLinks returns an error if the quorum of topology needs both a remaining validator and a link
// of a follower that no status reports. A removed validator relays nothing, and releases 1 to 3 need direct links.
func (o Observation) checkFollowerLinks(topology nodeinfo.Topology) error {
	isFollower, canRelay, isLinked := o.collectLinks()
	withoutFollowers := slices.Clone(topology)
	var followerPower uint64
	var descriptions []string
	for index := range topology {
		node := &topology[index]
		key := node.PublicKey.String()
		node.CanRelay, node.MissingLinks = node.CanRelay || canRelay[key] || isFollower[key], slices.Clone(node.MissingLinks)
		for otherIndex, other := range topology {
			if otherKey := other.PublicKey.String(); otherIndex != index && (isFollower[key] || isFollower[otherKey]) && !isLinked[[2]string{key, otherKey}] {
				node.MissingLinks = append(node.MissingLinks, otherIndex)
			}
		}
		slices.Sort(node.MissingLinks)
		if node.IsLive && isFollower[key] {
			withoutFollowers[index].IsLive = false
			followerPower, descriptions = followerPower+node.Power, append(descriptions, describeValidator(node.Validator))
		}
	}
	if quorum := topology.ComputeQuorumStatus(); quorum.HasQuorum() || followerPower >= quorum.QuorumPower || withoutFollowers.ComputeQuorumStatus().HasQuorum() {
		return nil
	}
	return fmt.Errorf("the new validator set may halt the network: its quorum needs %s, and no node asked shows enough links from there to the validators that remain. "+
		"One of those must admit it with 'nerova peer add' and give the last approval, so have it withdraw and approve again after you, or ask its node with --node. "+
		"A validator on releases 1 to 3 needs a direct link, which other nodes cannot show: upgrade it, or wait until the quorum does not need both",
		strings.Join(descriptions, ", "))
}

// collectLinks indexes the current statuses by public key. isLinked has both directions of each session.
func (o Observation) collectLinks() (isFollower, canRelay map[string]bool, isLinked map[[2]string]bool) {
	isFollower, canRelay, isLinked = map[string]bool{}, map[string]bool{}, map[[2]string]bool{}
	for _, status := range o.Statuses {
		if !status.GetIsCurrent() {
			continue
		}
		ownKey := status.GetPublicKey()
		isFollower[ownKey], canRelay[ownKey] = status.GetPower() == 0, status.GetRelease() >= minFollowerRelease
		for _, peer := range status.GetPeers() {
			peerKey := peer.GetPublicKey()
			if isFollower[peerKey] = peer.GetPower() == 0; peer.GetIsConnected() {
				isLinked[[2]string{ownKey, peerKey}], isLinked[[2]string{peerKey, ownKey}] = true, true
			}
		}
	}
	return isFollower, canRelay, isLinked
}
