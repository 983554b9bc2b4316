// Package upgrade answers an operator's two questions before a binary is
// replaced: whether a quorum remains without the validator, and whether the other
// binary computes the same blocks.
package upgrade

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/governance"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// RestartVerdict says whether some validators may stop now.
type RestartVerdict struct {
	CanRestart bool   `json:"can_restart"`
	Reason     string `json:"reason"`
	// IsFinal means that the answer is no although every validator is live and no link is missing, so waiting cannot change it.
	IsFinal bool `json:"is_final"`
	// StoppingOperators are those whose validators would stop voting.
	StoppingOperators []string `json:"-"`
	*nodeinfo.QuorumStatus
}

// nonVotingModes do not end by themselves, unlike starting or catching up.
var nonVotingModes = []nodeinfo.Mode{nodeinfo.ModeFollowing, nodeinfo.ModeStandby, nodeinfo.ModeDiverged, nodeinfo.ModeUnsupportedVersion, nodeinfo.ModeDuplicateKey}

// EvaluateRestart decides whether the validators that selectors match, or the
// reporting node if there is no selector, can stop. Beyond the quorum, reservePercent of the
// total power must remain live. If that is nil, the reserve is the live power of the largest
// other operator, who may get the same answer at the same moment. It returns an error
// if the question has no answer at this node.
func EvaluateRestart(status *nerovav1.GetStatusResponse, selectors []string, reservePercent *uint64) (*RestartVerdict, error) {
	if len(selectors) == 0 && slices.Contains(nonVotingModes, nodeinfo.Mode(status.GetMode())) {
		return &RestartVerdict{CanRestart: true, Reason: fmt.Sprintf("the node does not vote: its mode is %s", status.GetMode())}, nil
	}
	if !status.GetIsCurrent() {
		return &RestartVerdict{Reason: fmt.Sprintf("the node (mode %s) sees no recent block, so it cannot show that a quorum remains", status.GetMode())}, nil
	}
	topology, err := governance.DecodeTopology(status)
	if err != nil {
		return nil, err
	}
	if len(selectors) == 0 {
		selectors = []string{status.GetPublicKey()}
	}
	before := topology.ComputeQuorumStatus()
	stoppingOperators, err := stopValidators(topology, selectors, status.GetPeers())
	if err != nil {
		return nil, err
	}
	after := topology.ComputeQuorumStatus()
	requiredPower, explanation := after.QuorumPower, ""
	if reservePercent != nil {
		requiredPower += (after.TotalPower**reservePercent + 99) / 100
	} else if largest := findLargestOtherOperator(after, stoppingOperators); len(stoppingOperators) > 0 && largest.Power > 0 {
		requiredPower += largest.Power
		explanation = fmt.Sprintf(" to keep a quorum if operator %s stops too", largest.Name)
	}
	if isolatedPower := after.LivePower - after.ConnectedPower; isolatedPower > 0 {
		explanation += fmt.Sprintf("; missing links would disconnect another %d", isolatedPower)
	}
	isHealthy := len(before.NotLive) == 0 && !slices.ContainsFunc(topology, func(node nodeinfo.TopologyNode) bool { return len(node.MissingLinks) > 0 })
	return &RestartVerdict{
		CanRestart: after.ConnectedPower >= requiredPower, IsFinal: after.ConnectedPower < requiredPower && isHealthy, QuorumStatus: before, StoppingOperators: stoppingOperators,
		Reason: fmt.Sprintf("power %d of %d would remain live, and %d is required%s", after.ConnectedPower, after.TotalPower, requiredPower, explanation),
	}, nil
}

// findLargestOtherOperator omits stoppingOperators, who control their own validators.
func findLargestOtherOperator(quorum *nodeinfo.QuorumStatus, stoppingOperators []string) (largest nodeinfo.OperatorPower) {
	for _, operator := range quorum.OperatorLosses {
		if !slices.Contains(stoppingOperators, operator.Name) && operator.Power > largest.Power {
			largest = operator
		}
	}
	return largest
}

// stopValidators clears IsLive of the validators that selectors match, and returns the operators of those that may be voting.
// That includes a disconnected peer, whose votes may reach every node but the reporting one.
func stopValidators(topology nodeinfo.Topology, selectors []string, peers []*nerovav1.Peer) (operators []string, _ error) {
	isDisconnected := make(map[string]bool, len(peers))
	for _, peer := range peers {
		isDisconnected[peer.GetPublicKey()] = !peer.GetIsConnected()
	}
	for _, selector := range selectors {
		hasMatch := false
		for index, node := range topology {
			if !governance.MatchesSelector(selector, node.Operator, node.PublicKey.String()) {
				continue
			} else if node.IsLive || isDisconnected[node.PublicKey.String()] {
				operators = append(operators, node.Operator)
			}
			hasMatch, topology[index].IsLive = true, false
		}
		if !hasMatch {
			return nil, fmt.Errorf("%q matches no operator and no validator key", selector)
		}
	}
	return operators, nil
}
