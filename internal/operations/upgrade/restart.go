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
}

// MeasureLiveness returns nil for a follower, which receives no votes.
func MeasureLiveness(status *nerovav1.GetStatusResponse) *Liveness {
	if status.GetPower() == 0 {
		return nil
	}
	liveness := &Liveness{TotalPower: status.GetTotalPower(), QuorumPower: governance.ComputeQuorumPower(status.GetTotalPower())}
	var notLive []protocol.Validator
	for _, validator := range listValidators(status) {
		if validator.GetIsLive() {
			liveness.LivePower += validator.GetPower()
		} else {
			notLive = append(notLive, protocol.Validator{Operator: validator.GetOperator(), Power: validator.GetPower()})
		}
	}
	liveness.NotLive = governance.SumOperatorPower(notLive)
	return liveness
}

// listValidators returns the validators among the node and its peers.
func listValidators(status *nerovav1.GetStatusResponse) []*nerovav1.Peer {
	self := &nerovav1.Peer{
		PublicKey: status.GetPublicKey(), Operator: status.GetOperator(), Power: status.GetPower(),
		IsLive: nodeinfo.Mode(status.GetMode()) == nodeinfo.ModeVoting,
	}
	return slices.DeleteFunc(append([]*nerovav1.Peer{self}, status.GetPeers()...), func(peer *nerovav1.Peer) bool { return peer.GetPower() == 0 })
}

// RestartVerdict says whether some validators may stop now.
type RestartVerdict struct {
	CanRestart bool   `json:"can_restart"`
	Reason     string `json:"reason"`
	// IsFinal means that the answer is no although every validator is live, so waiting cannot change it.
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
	stopped, remaining, err := partitionLiveValidators(listValidators(status), selectors)
	if err != nil {
		return nil, err
	}
	remainingPower := liveness.LivePower
	for _, validator := range stopped {
		remainingPower -= validator.Power
	}
	requiredPower, explanation := liveness.QuorumPower, ""
	if reservePercent != nil {
		requiredPower += (liveness.TotalPower**reservePercent + 99) / 100
	} else if largest := findLargestOtherOperator(stopped, remaining); len(stopped) > 0 && largest.Power > 0 && remainingPower >= requiredPower {
		requiredPower += largest.Power
		explanation = fmt.Sprintf(" to keep a quorum if operator %s stops too", largest.Name)
	}
	return &RestartVerdict{
		CanRestart: remainingPower >= requiredPower, IsFinal: remainingPower < requiredPower && liveness.LivePower == liveness.TotalPower, Liveness: liveness,
		Reason: fmt.Sprintf("power %d of %d would remain live, and %d is required%s", remainingPower, liveness.TotalPower, requiredPower, explanation),
	}, nil
}

// findLargestOtherOperator omits the operators of stopped, who control their own validators.
func findLargestOtherOperator(stopped, remaining []protocol.Validator) (largest governance.OperatorPower) {
	for _, operator := range governance.SumOperatorPower(remaining) {
		isStopping := slices.ContainsFunc(stopped, func(validator protocol.Validator) bool { return validator.Operator == operator.Name })
		if !isStopping && operator.Power > largest.Power {
			largest = operator
		}
	}
	return largest
}

func partitionLiveValidators(validators []*nerovav1.Peer, selectors []string) (selected, others []protocol.Validator, err error) {
	isSelected := make([]bool, len(validators))
	for _, selector := range selectors {
		hasMatch := false
		for index, validator := range validators {
			if governance.MatchesSelector(selector, validator.GetOperator(), validator.GetPublicKey()) {
				hasMatch, isSelected[index] = true, true
			}
		}
		if !hasMatch {
			return nil, nil, fmt.Errorf("%q matches no operator and no validator key", selector)
		}
	}
	for index, validator := range validators {
		switch live := (protocol.Validator{Operator: validator.GetOperator(), Power: validator.GetPower()}); {
		case !validator.GetIsLive():
		case isSelected[index]:
			selected = append(selected, live)
		default:
			others = append(others, live)
		}
	}
	return selected, others, nil
}
