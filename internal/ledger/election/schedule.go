// Package election decides which rounds have a proposer, and ranks the
// validators for each. Validators that disagree on either fail their rounds, so
// both belong to the configuration of a protocol version.
package election

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// Schedule is the round schedule and the ranking of one protocol version.
type Schedule struct {
	// LeaderlessPeriod is the length of a cycle of rounds, of which the last has no proposer.
	LeaderlessPeriod uint32          `json:"leaderless_period"`
	Suspension       SuspensionRules `json:"suspension,omitzero"`
	// HasStandby makes rankings follow the preferred regions, and ranks a round's proposers by their independence from the previous round's.
	HasStandby bool `json:"has_standby,omitzero"`
	// WholeSetPeriod needs HasStandby. A height that is a multiple of it ignores the preferred regions, which bounds their censorship.
	WholeSetPeriod uint64 `json:"whole_set_period,omitzero"`
}

// IsLeaderless reports whether round has no proposer. In such a round each
// validator endorses the block of its highest prevote certificate or else the
// empty block, so proposers that vote but never propose cannot stop the chain.
func (s Schedule) IsLeaderless(round uint32) bool {
	return round%s.LeaderlessPeriod == s.LeaderlessPeriod-1
}

// CountLeaderlessRounds returns the number of leaderless rounds before round.
func (s Schedule) CountLeaderlessRounds(round uint32) int { return int(round / s.LeaderlessPeriod) }

// ComputeSample returns the rankings of a fixed validator set in the first rounds
// of two heights. It pins the algorithms, as the fields of s pin their settings.
func (s Schedule) ComputeSample() string {
	const validatorCount, operatorCount, roundCount = 8, 3, 4
	members := make([]protocol.Validator, validatorCount)
	for index := range members {
		members[index] = protocol.Validator{
			PublicKey: protocol.NewKeyFromSeed(protocol.Hash{byte(index)}).PublicKey(),
			Power:     uint64(1 + index*index), Operator: fmt.Sprint(index % operatorCount),
		}
	}
	validators, err := protocol.NewValidatorSet(members)
	if err != nil {
		panic(fmt.Sprintf("election: sample validator set: %v", err))
	}
	record := &Record{}
	if s.Suspension != (SuspensionRules{}) {
		for index, member := range members {
			record.Suspensions = append(record.Suspensions, Suspension{Proposer: member.PublicKey, StartHeight: uint64(index % 3), EndHeight: uint64(index / 2)})
		}
	}
	regions := protocol.Regions{Names: []string{"a", "b", "c", "a", "b", "b", "", "d"}, Preferred: []string{"a", "c", "b"}}
	var rankings [][]int
	for _, height := range []uint64{1, 1 << 40} {
		for round := range uint32(roundCount) {
			var ranking []int
			if !s.IsLeaderless(round) {
				ranking = slices.Collect(s.RankProposers(Membership{Validators: validators, Regions: regions}, record, height, round).All)
			}
			rankings = append(rankings, ranking)
		}
	}
	return fmt.Sprint(rankings)
}
