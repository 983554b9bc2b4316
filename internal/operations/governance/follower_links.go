package governance

import (
	"fmt"
	"strings"

	"nerova.example/ledger/internal/nodeinfo"
)

// checkFollowerLinks returns an error if the quorum of topology needs both a remaining validator
// and a follower that has no reported link to one. A removed validator relays nothing.
func (o Observation) checkFollowerLinks(topology nodeinfo.Topology) error {
	isUnlinked := o.findUnlinkedFollowers(topology)
	var unlinkedPower uint64
	var descriptions []string
	for index, node := range topology {
		if node.IsLive && isUnlinked[node.PublicKey.String()] {
			topology[index].IsLive, unlinkedPower, descriptions = false, unlinkedPower+node.Power, append(descriptions, describeValidator(node.Validator))
		}
	}
	if quorum := topology.ComputeQuorumStatus(); quorum.HasQuorum() || unlinkedPower >= quorum.QuorumPower {
		return nil
	}
	return fmt.Errorf("the new validator set may halt the network: its quorum needs %s, and no node asked shows a link from there to a validator that remains. "+
		"One of those must admit it with 'nerova peer add' and give the last approval, so have it withdraw and approve again after you, or ask its node with --node",
		strings.Join(descriptions, ", "))
}

// findUnlinkedFollowers returns the keys of the followers that no status connects to a current validator that is live in topology.
func (o Observation) findUnlinkedFollowers(topology nodeinfo.Topology) (isUnlinked map[string]bool) {
	isLiveMember, isLinked, isUnlinked := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, node := range topology {
		isLiveMember[node.PublicKey.String()] = node.IsLive
	}
	for _, status := range o.Statuses {
		ownKey := status.GetPublicKey()
		isUnlinked[ownKey] = status.GetPower() == 0
		for _, peer := range status.GetPeers() {
			peerKey := peer.GetPublicKey()
			if isUnlinked[peerKey] = peer.GetPower() == 0; status.GetIsCurrent() && peer.GetIsConnected() {
				isLinked[peerKey] = isLinked[peerKey] || status.GetPower() > 0 && isLiveMember[ownKey]
				isLinked[ownKey] = isLinked[ownKey] || peer.GetPower() > 0 && isLiveMember[peerKey]
			}
		}
	}
	for key := range isUnlinked {
		isUnlinked[key] = isUnlinked[key] && !isLinked[key]
	}
	return isUnlinked
}
