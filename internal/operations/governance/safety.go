package governance

import (
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// CheckLiveQuorum returns an error unless the nodes that statuses report as
// online and synchronized hold a connected quorum of validators. A follower counts once it
// has reported a block after startHeight, because one that hangs stays connected.
// Followers of releases 1 to 3 do not report their blocks.
func CheckLiveQuorum(validators *protocol.ValidatorSet, statuses []*nerovav1.GetStatusResponse, startHeight uint64) error {
	topology := buildTopology(validators, statuses, startHeight)
	connectedPower := topology.SumConnectedPower(func(int) bool { return false })
	if validators.IsQuorum(connectedPower) {
		return nil
	}
	var livePower uint64
	var missing []string
	for index, validator := range topology {
		if livePower += validator.Power; validator.Power == 0 {
			missing = append(missing, describeValidator(validators.At(index)))
		}
	}
	if validators.IsQuorum(livePower) {
		return fmt.Errorf("the new validator set would halt the network: missing links would leave only power %d of %d connected. "+
			"Restore the links that 'nerova status' lists, and repeat the command", connectedPower, validators.TotalPower())
	}
	return fmt.Errorf("the new validator set would halt the network: power %d of %d is online, and a quorum is %d. "+
		"Start these nodes, run the followers among them on release 4 or later, admit those at this node with 'nerova peer add', and repeat the command: %s",
		livePower, validators.TotalPower(), ComputeQuorumPower(validators.TotalPower()), strings.Join(missing, ", "))
}

// buildTopology merges statuses into a topology that has the indexes of validators.
func buildTopology(validators *protocol.ValidatorSet, statuses []*nerovav1.GetStatusResponse, startHeight uint64) nodeinfo.Topology {
	indexes := map[string]int{}
	for index, validator := range validators.Validators() {
		indexes[validator.PublicKey.String()] = index
	}
	topology := make(nodeinfo.Topology, len(indexes))
	addLiveNode := func(key string, canRelay bool) {
		if index, isMember := indexes[key]; isMember {
			topology[index].Power, topology[index].CanRelay = validators.At(index).Power, topology[index].CanRelay || canRelay
		}
	}
	addMissingLink := func(key, otherKey string) {
		index, isMember := indexes[key]
		if otherIndex, isOtherMember := indexes[otherKey]; isMember && isOtherMember {
			topology[index].MissingLinks = append(topology[index].MissingLinks, otherIndex)
		}
	}
	for _, status := range statuses {
		if !status.GetIsCurrent() {
			continue
		}
		peers := status.GetPeers()
		addLiveNode(status.GetPublicKey(), slices.ContainsFunc(peers, (*nerovav1.Peer).GetCanRelay))
		for _, peer := range peers {
			if peer.GetIsLive() || (peer.GetPower() == 0 && peer.GetIsConnected() && peer.GetHeight() > startHeight) {
				addLiveNode(peer.GetPublicKey(), peer.GetCanRelay())
			}
			for _, key := range listUnlinkedKeys(status, peer) {
				addMissingLink(peer.GetPublicKey(), key)
			}
		}
	}
	return topology
}

// listUnlinkedKeys returns the nodes of status to which peer has no direct link.
func listUnlinkedKeys(status *nerovav1.GetStatusResponse, peer *nerovav1.Peer) (keys []string) {
	if len(peer.GetRelays()) > 0 {
		keys = append(keys, status.GetPublicKey())
	}
	for _, index := range peer.GetMissingLinks() {
		if int(index) < len(status.GetPeers()) {
			keys = append(keys, status.GetPeers()[index].GetPublicKey())
		}
	}
	return keys
}

// CheckConflicts returns an error if the validator must not support proposal
// while openProposals are open. A proposal that is not yet submitted has no ID.
func (s State) CheckConflicts(proposal *protocol.Proposal, openProposals []*protocol.Proposal) error {
	for _, other := range openProposals {
		switch {
		case other.ID == proposal.ID:
		case proposal.ID == protocol.Hash{} && slices.Equal(other.Actions, proposal.Actions):
			// A repeated command would split the approvals between two proposals.
			return fmt.Errorf("open proposal %s already has these actions", other.ID)
		case !s.canUpdateParameters() && proposal.ReplacesAllParameters() && other.ReplacesAllParameters():
			return fmt.Errorf("open proposal %s also sets parameters, and under protocol version %d the later of the two would undo the earlier: "+
				"a proposer must withdraw one of them first", other.ID, s.Version)
		}
	}
	return nil
}
