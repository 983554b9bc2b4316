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
	var current []nodeinfo.Status
	for _, response := range statuses {
		if !response.GetIsCurrent() {
			continue
		}
		status, err := decodePeerStatus(response)
		if err != nil {
			return err
		}
		status.Mode = nodeinfo.ModeVoting // A current follower votes once it is a member.
		for index, peer := range response.GetPeers() {
			if peer.GetPower() == 0 && peer.GetIsConnected() && peer.GetHeight() > startHeight {
				status.Peers[index].IsLive = true
			}
		}
		current = append(current, status)
	}
	topology := nodeinfo.BuildTopology(validators.Validators(), current...)
	quorum := topology.ComputeQuorumStatus()
	if quorum.HasQuorum() {
		return nil
	} else if quorum.LivePower >= quorum.QuorumPower {
		return fmt.Errorf("the new validator set would halt the network: missing links would leave only power %d of %d connected. "+
			"Restore the links that 'nerova status' lists, and repeat the command", quorum.ConnectedPower, quorum.TotalPower)
	}
	var missing []string
	for _, node := range topology {
		if !node.IsLive {
			missing = append(missing, describeValidator(node.Validator))
		}
	}
	return fmt.Errorf("the new validator set would halt the network: power %d of %d is online, and a quorum is %d. "+
		"Start these nodes, run the followers among them on release 4 or later, admit those at this node with 'nerova peer add', and repeat the command: %s",
		quorum.LivePower, quorum.TotalPower, quorum.QuorumPower, strings.Join(missing, ", "))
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
