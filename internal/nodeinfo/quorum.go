package nodeinfo

import (
	"cmp"
	"slices"

	"nerova.example/ledger/protocol"
)

// QuorumStatus is the voting power of a Topology.
type QuorumStatus struct {
	TotalPower  uint64 `json:"total_power"`
	QuorumPower uint64 `json:"quorum_power"`
	LivePower   uint64 `json:"live_power"`
	// ConnectedPower is that of the largest group of live validators that reach each other.
	ConnectedPower uint64          `json:"connected_power"`
	NotLive        []OperatorPower `json:"not_live"`
	// SparePower is how much more connected power may fail before the network halts.
	SparePower uint64 `json:"spare_power"`
	// OperatorLosses has the connected power that fails with each operator: its own, and that for which it relays.
	// It is empty without a quorum.
	OperatorLosses []OperatorPower `json:"-"`
	// CriticalOperators are the OperatorLosses above SparePower.
	CriticalOperators []OperatorPower `json:"critical_operators"`
}

// HasQuorum reports whether the connected validators can commit blocks.
func (s *QuorumStatus) HasQuorum() bool { return s.ConnectedPower >= s.QuorumPower }

// ComputeQuorumStatus sums the power of t.
func (t Topology) ComputeQuorumStatus() *QuorumStatus {
	s := &QuorumStatus{ConnectedPower: t.sumConnectedPower(func(*TopologyNode) bool { return false })}
	var live, notLive []protocol.Validator
	for _, node := range t {
		if s.TotalPower += node.Power; node.IsLive {
			live, s.LivePower = append(live, node.Validator), s.LivePower+node.Power
		} else {
			notLive = append(notLive, node.Validator)
		}
	}
	if s.QuorumPower, s.NotLive = ComputeQuorumPower(s.TotalPower), SumOperatorPower(notLive); !s.HasQuorum() {
		return s
	}
	s.SparePower = s.ConnectedPower - s.QuorumPower
	for _, operator := range SumOperatorPower(live) {
		operator.Power = s.ConnectedPower - t.sumConnectedPower(func(node *TopologyNode) bool { return node.Operator == operator.Name })
		if s.OperatorLosses = append(s.OperatorLosses, operator); operator.Power > s.SparePower {
			s.CriticalOperators = append(s.CriticalOperators, operator)
		}
	}
	return s
}

// OperatorPower is the total of one operator's validators.
type OperatorPower struct {
	Name           string `json:"operator"`
	ValidatorCount int    `json:"validator_count"`
	Power          uint64 `json:"power"`
}

// SumOperatorPower returns the total of each operator, sorted by name.
func SumOperatorPower(validators []protocol.Validator) []OperatorPower {
	operators := []OperatorPower{}
	compareOperators := func(a, b protocol.Validator) int { return cmp.Compare(a.Operator, b.Operator) }
	for _, validator := range slices.SortedFunc(slices.Values(validators), compareOperators) {
		if len(operators) == 0 || operators[len(operators)-1].Name != validator.Operator {
			operators = append(operators, OperatorPower{Name: validator.Operator})
		}
		last := &operators[len(operators)-1]
		last.ValidatorCount++
		last.Power += validator.Power
	}
	return operators
}

// ComputeQuorumPower returns the least power that exceeds two thirds of totalPower.
func ComputeQuorumPower(totalPower uint64) uint64 { return 2*totalPower/3 + 1 }
