package governance

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// minFollowerRelease is the first release whose followers report what CheckLiveQuorum needs.
const minFollowerRelease = 5

// Observation is what nodes report about themselves and their peers.
type Observation struct {
	Statuses []*nerovav1.GetStatusResponse
	// A follower counts once it has reported a block after StartHeight, because one that hangs stays connected.
	StartHeight uint64
	// MinRelease is the earliest release that counts, or 0.
	MinRelease uint32
	// IsLastApproval means that no other validator will repeat the check at its node.
	IsLastApproval bool
}

// CompletesQuorum reports whether the support of approver would enact proposal.
func (s State) CompletesQuorum(proposal *protocol.Proposal, approver protocol.PublicKey) bool {
	power := proposal.ApprovedPower
	if index, isValidator := s.Validators.FindIndex(approver); isValidator && !slices.Contains(proposal.Approvals, approver) {
		power += s.Validators.At(index).Power
	}
	return s.Validators.IsQuorum(power)
}

// FindRequiredRelease returns the release of an upgrade that may be confirmed before a transaction that is signed now expires, or 0.
func (s State) FindRequiredRelease(upgrade *nerovav1.GetUpgradeStatusResponse) uint32 {
	if height := upgrade.GetScheduledHeight(); height == 0 || height > upgrade.GetHeight()+protocol.MaxValidityMs/s.Parameters.BlockIntervalMs {
		return 0
	}
	return upgrade.GetNextVersion()
}

// CheckLiveQuorum is a QuorumCheck that counts the nodes that are online, synchronized and able to vote.
func (o Observation) CheckLiveQuorum(validators []protocol.Validator) error {
	var current []nodeinfo.Status
	standbyCount := 0
	for _, response := range o.Statuses {
		if !response.GetIsCurrent() {
			continue
		}
		if response.GetMode() == string(nodeinfo.ModeStandby) {
			standbyCount++
		}
		status, err := decodePeerStatus(response)
		if err != nil {
			return err
		}
		if response.GetRelease() < o.MinRelease {
			status.Mode = nodeinfo.ModeUnsupportedVersion
		} else if response.GetCanSign() {
			status.Mode = nodeinfo.ModeVoting
		}
		for index, peer := range response.GetPeers() {
			isReadyFollower := peer.GetCanSign() && peer.GetIsConnected() && peer.GetHeight() > o.StartHeight
			status.Peers[index].IsLive = (peer.GetIsLive() || isReadyFollower) && peer.GetRelease() >= o.MinRelease
		}
		current = append(current, status)
	}
	topology := nodeinfo.BuildTopology(validators, current...)
	quorum := topology.ComputeQuorumStatus()
	if quorum.HasQuorum() && o.IsLastApproval {
		return o.checkFollowerLinks(topology)
	}
	if quorum.HasQuorum() {
		return nil
	}
	if standbyCount > 0 && standbyCount == len(current) {
		return errors.New("this node is a standby, which cannot tell whether the new validator set is online: " +
			"repeat the command on the active node, or name that node with --node")
	}
	if quorum.LivePower >= quorum.QuorumPower {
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
		"A follower counts only if it reports that it can sign; see its 'nerova status'. "+
		"Run this node and the following on the latest build of release %d or later, admit the followers among them at this node with 'nerova peer add', and repeat the command: %s",
		quorum.LivePower, quorum.TotalPower, quorum.QuorumPower, max(o.MinRelease, minFollowerRelease), strings.Join(missing, ", "))
}

// CheckConflicts returns an error if the validator must not support proposal
// while openProposals are open. A proposal that is not yet submitted has no ID.
func (s State) CheckConflicts(proposal *protocol.Proposal, openProposals []*protocol.Proposal) error {
	if err := s.checkGovernanceAccounts(proposal.Actions); err != nil {
		return err
	}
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

// checkGovernanceAccounts rejects actions that admit a key again whose removal deletes its governance account.
func (s State) checkGovernanceAccounts(actions []protocol.Action) error {
	for _, action := range actions {
		var key protocol.PublicKey
		switch action := action.(type) {
		case protocol.AddValidator:
			key = action.PublicKey
		case protocol.RotateKey:
			key = action.NewKey
		default:
			continue
		}
		if account := s.GovernanceAccounts.FindAccount(key); account != key.Address() {
			return fmt.Errorf("validator %s has the governance account %s, and admitting that key again would return its governance to the voting key: use a new key", key, account)
		}
	}
	return nil
}
