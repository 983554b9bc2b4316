package governance

import (
	"fmt"
	"slices"
	"strings"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// CheckLiveQuorum returns an error unless the nodes that statuses report as
// online and synchronized hold a quorum of validators. A follower counts once it
// has reported a block after startHeight, because one that hangs stays connected.
// Followers of releases 1 to 3 do not report their blocks.
func CheckLiveQuorum(validators *protocol.ValidatorSet, statuses []*nerovav1.GetStatusResponse, startHeight uint64) error {
	liveKeys := collectLiveKeys(statuses, startHeight)
	var livePower uint64
	var missing []string
	for _, validator := range validators.Validators() {
		if liveKeys[validator.PublicKey.String()] {
			livePower += validator.Power
		} else {
			missing = append(missing, describeValidator(validator))
		}
	}
	if validators.IsQuorum(livePower) {
		return nil
	}
	return fmt.Errorf("the new validator set would halt the network: power %d of %d is online, and a quorum is %d. "+
		"Start these nodes, run the followers among them on release 4 or later, admit those at this node with 'nerova peer add', and repeat the command: %s",
		livePower, validators.TotalPower(), ComputeQuorumPower(validators.TotalPower()), strings.Join(missing, ", "))
}

func collectLiveKeys(statuses []*nerovav1.GetStatusResponse, startHeight uint64) map[string]bool {
	liveKeys := map[string]bool{}
	for _, status := range statuses {
		if !status.GetIsCurrent() {
			continue
		}
		liveKeys[status.GetPublicKey()] = true
		for _, peer := range status.GetPeers() {
			if peer.GetIsLive() || (peer.GetPower() == 0 && peer.GetIsConnected() && peer.GetHeight() > startHeight) {
				liveKeys[peer.GetPublicKey()] = true
			}
		}
	}
	return liveKeys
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
