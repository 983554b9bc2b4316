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
	"nerova.example/ledger/protocol"
)

// Liveness is the voting power that one validator sees.
type Liveness struct {
	TotalPower  uint64                     `json:"total_power"`
	QuorumPower uint64                     `json:"quorum_power"`
	LivePower   uint64                     `json:"live_power"`
	NotLive     []governance.OperatorPower `json:"not_live"`
	// SparePower is how much more power may fail before the network halts.
	SparePower uint64 `json:"spare_power"`
	// CriticalOperators each have more live power than that. There are none without a quorum.
	CriticalOperators []governance.OperatorPower `json:"critical_operators"`
}

// ComputeLiveness sums the validators of a set of totalPower.
func ComputeLiveness(live, notLive []protocol.Validator, totalPower uint64) *Liveness {
	liveness := &Liveness{TotalPower: totalPower, QuorumPower: governance.ComputeQuorumPower(totalPower), NotLive: governance.SumOperatorPower(notLive)}
	for _, validator := range live {
		liveness.LivePower += validator.Power
	}
	if liveness.LivePower >= liveness.QuorumPower {
		liveness.SparePower = liveness.LivePower - liveness.QuorumPower
		liveness.CriticalOperators = slices.DeleteFunc(governance.SumOperatorPower(live), func(operator governance.OperatorPower) bool {
			return operator.Power <= liveness.SparePower
		})
	}
	return liveness
}

// MeasureLiveness returns nil for a follower, which receives no votes.
func MeasureLiveness(status *nerovav1.GetStatusResponse) *Liveness {
	if status.GetPower() == 0 {
		return nil
	}
	var live, notLive []protocol.Validator
	for _, node := range listNodes(status) {
		if validator := (protocol.Validator{Operator: node.GetOperator(), Power: node.GetPower()}); node.GetIsLive() {
			live = append(live, validator)
		} else if validator.Power > 0 {
			notLive = append(notLive, validator)
		}
	}
	return ComputeLiveness(live, notLive, status.GetTotalPower())
}

// listNodes returns the peers at their indexes, and then the reporting node.
func listNodes(status *nerovav1.GetStatusResponse) []*nerovav1.Peer {
	self := &nerovav1.Peer{
		PublicKey: status.GetPublicKey(), Operator: status.GetOperator(), Power: status.GetPower(),
		IsLive: nodeinfo.Mode(status.GetMode()) == nodeinfo.ModeVoting, CanRelay: slices.ContainsFunc(status.GetPeers(), (*nerovav1.Peer).GetCanRelay),
	}
	return append(slices.Clip(status.GetPeers()), self)
}

// RestartVerdict says whether some validators may stop now.
type RestartVerdict struct {
	CanRestart bool   `json:"can_restart"`
	Reason     string `json:"reason"`
	// IsFinal means that the answer is no although every validator is live and no link is missing, so waiting cannot change it.
	IsFinal bool `json:"is_final"`
	*Liveness
}

// nonVotingModes do not end by themselves, unlike starting or catching up.
var nonVotingModes = []nodeinfo.Mode{nodeinfo.ModeFollowing, nodeinfo.ModeDiverged, nodeinfo.ModeUnsupportedVersion, nodeinfo.ModeDuplicateKey}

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
	liveness := MeasureLiveness(status)
	if liveness == nil {
		return nil, fmt.Errorf("node %s is a follower and sees no votes: ask a validator", status.GetPublicKey())
	}
	if len(selectors) == 0 {
		selectors = []string{status.GetPublicKey()}
	}
	validators := listNodes(status)
	isSelected, err := selectValidators(validators, selectors)
	if err != nil {
		return nil, err
	}
	topology := buildTopology(validators)
	remainingPower := topology.SumConnectedPower(func(index int) bool { return isSelected[index] })
	var stoppedPower uint64
	for index, validator := range topology {
		if isSelected[index] {
			stoppedPower += validator.Power
		}
	}
	requiredPower, explanation := liveness.QuorumPower, ""
	if reservePercent != nil {
		requiredPower += (liveness.TotalPower**reservePercent + 99) / 100
	} else if largest := findLargestOtherOperator(validators, topology, isSelected); stoppedPower > 0 && largest.Power > 0 && remainingPower >= requiredPower {
		requiredPower += largest.Power
		explanation = fmt.Sprintf(" to keep a quorum if operator %s stops too", largest.Name)
	}
	if isolatedPower := liveness.LivePower - stoppedPower - remainingPower; isolatedPower > 0 {
		explanation += fmt.Sprintf("; missing links would disconnect another %d", isolatedPower)
	}
	isHealthy := liveness.LivePower == liveness.TotalPower &&
		!slices.ContainsFunc(topology, func(validator nodeinfo.TopologyNode) bool { return len(validator.MissingLinks) > 0 })
	return &RestartVerdict{
		CanRestart: remainingPower >= requiredPower, IsFinal: remainingPower < requiredPower && isHealthy, Liveness: liveness,
		Reason: fmt.Sprintf("power %d of %d would remain live, and %d is required%s", remainingPower, liveness.TotalPower, requiredPower, explanation),
	}, nil
}

// buildTopology describes the result of listNodes.
func buildTopology(nodes []*nerovav1.Peer) nodeinfo.Topology {
	topology := make(nodeinfo.Topology, len(nodes))
	for index, listed := range nodes {
		if !listed.GetIsLive() {
			continue
		}
		added := nodeinfo.TopologyNode{Power: listed.GetPower(), CanRelay: listed.GetCanRelay()}
		for _, missingIndex := range listed.GetMissingLinks() {
			added.MissingLinks = append(added.MissingLinks, int(missingIndex))
		}
		if len(listed.GetRelays()) > 0 {
			added.MissingLinks = append(added.MissingLinks, len(nodes)-1)
		}
		topology[index] = added
	}
	return topology
}

// findLargestOtherOperator returns the operator without whom the most power is lost, its own and that
// for which it relays. It omits the operators of the stopped validators, who control their own.
func findLargestOtherOperator(nodes []*nerovav1.Peer, topology nodeinfo.Topology, isStopped []bool) (largest governance.OperatorPower) {
	var remaining []protocol.Validator
	isStopping := map[string]bool{}
	for index, listed := range nodes {
		if isStopped[index] && listed.GetIsLive() {
			isStopping[listed.GetOperator()] = true
		} else if listed.GetIsLive() {
			remaining = append(remaining, protocol.Validator{Operator: listed.GetOperator(), Power: listed.GetPower()})
		}
	}
	remainingPower := topology.SumConnectedPower(func(index int) bool { return isStopped[index] })
	for _, operator := range governance.SumOperatorPower(remaining) {
		operator.Power = remainingPower - topology.SumConnectedPower(func(index int) bool { return isStopped[index] || nodes[index].GetOperator() == operator.Name })
		if !isStopping[operator.Name] && operator.Power > largest.Power {
			largest = operator
		}
	}
	return largest
}

func selectValidators(nodes []*nerovav1.Peer, selectors []string) (isSelected []bool, err error) {
	isSelected = make([]bool, len(nodes))
	for _, selector := range selectors {
		hasMatch := false
		for index, listed := range nodes {
			if listed.GetPower() > 0 && governance.MatchesSelector(selector, listed.GetOperator(), listed.GetPublicKey()) {
				hasMatch, isSelected[index] = true, true
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("%q matches no operator and no validator key", selector)
		}
	}
	return isSelected, nil
}
