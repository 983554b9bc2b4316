package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
)

// regionCount is the number of regions, each with an equal, consecutive range of validators.
const regionCount = 5

// The indexes of the regions whose links the "missing-links" scenario cuts.
const (
	euWest = 2 + iota
	euCentral
	asia
)

// scenarios maps a name to the function that adds its faults.
var scenarios = map[string]func(*builder){
	"outage": func(b *builder) {
		b.addFault(scenario.Pause, scenario.Resume, 15, 30)
		b.addFault(scenario.Partition, scenario.Heal, 45, 60)
		b.addFault(scenario.Kill, scenario.Start, 75, 90)
	},
	"restart-and-outage": func(b *builder) {
		b.addRollingRestart(10, 180)
		b.addEvent(scenario.Kill, 210, b.selectProposers(210))
	},
	"restarts": func(b *builder) {
		b.addRollingRestart(2, 120)
		for position, operator := range b.random.Perm(b.Operators)[:(b.Operators+9)/10] {
			b.addEvent(scenario.Kill, 125+position, b.listOperator(operator))
			b.addEvent(scenario.Start, 138+position, b.listOperator(operator))
		}
	},
	"quorum-loss": func(b *builder) {
		target := b.random.Perm(b.Validators)[:b.countTolerated()+1]
		b.addEvent(scenario.Pause, 15, target)
		b.addEvent(scenario.Resume, 35, target)
	},
	"missing-links": func(b *builder) {
		b.cutLinks(5, b.listRegion(asia), append(b.listRegion(euWest), b.listRegion(euCentral)...))
		b.addEvent(scenario.Heal, 65, nil)
		b.addEvent(scenario.Kill, 75, b.selectProposers(75))
		for index := range b.Validators {
			var peers []int
			for peer := range index {
				if b.random.IntN(10) == 0 {
					peers = append(peers, peer)
				}
			}
			b.cutLinks(75, []int{index}, peers)
		}
	},
	"slow-members": func(b *builder) {
		killed := b.selectProposers(10)
		b.addEvent(scenario.Kill, 10, killed)
		running := slices.DeleteFunc(b.random.Perm(b.Validators), func(index int) bool { return slices.Contains(killed, index) })
		b.InitialBinaries = map[int]string{
			running[0]: fmt.Sprint("slow-disk-", b.InitialRelease),
			running[1]: fmt.Sprint("half-core-", b.InitialRelease),
		}
	},
	"faulty-proposers": func(b *builder) {
		binaries := []string{"failed-turn", "slow-turn", "empty-turn", "expired-flood"}
		b.Byzantine, b.InitialBinaries = b.random.Perm(b.Validators)[:b.countTolerated()], map[int]string{}
		for position, index := range b.Byzantine {
			b.InitialBinaries[index] = binaries[position%len(binaries)]
		}
	},
}

// builder adds events to a scenario. Times are in seconds of the trace.
type builder struct {
	*scenario.Scenario
	validators *protocol.ValidatorSet
	random     *rand.Rand
	// startHeight is the expected height at the start of the trace, with 1 s blocks.
	startHeight int
}

// countTolerated returns the most validators that can fail without ending the quorum.
func (b *builder) countTolerated() int { return (b.Validators - 1) / 3 }

// selectProposers returns countTolerated validators: the first-ranked ones of the
// heights around second. A range of heights tolerates an error in startHeight.
//
// With preferred regions they are the first region and a part of the second, which
// include the proposers of round 0, a lane owner and most standbys at any block rate.
func (b *builder) selectProposers(second int) (indexes []int) {
	schedule := release.ListDefinitions()[b.InitialRelease-1].Config.Election
	if schedule.HasStandby {
		for index := range b.countTolerated() {
			indexes = append(indexes, index)
		}
		return indexes
	}
	for height := max(1, b.startHeight+second-b.countTolerated()/2); len(indexes) < b.countTolerated(); height++ {
		index, _ := schedule.NewRanking(b.validators, uint64(height), 0).FindFirst(func(int) bool { return true })
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (b *builder) listRegion(region int) (indexes []int) {
	for index := range b.Validators {
		if index*regionCount/b.Validators == region {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (b *builder) listOperator(operator int) []int {
	return b.ResolveTarget(scenario.Target{Operators: []int{operator}})
}

// addRollingRestart restarts the operators at equal intervals, the first at startSecond.
func (b *builder) addRollingRestart(startSecond, durationSeconds int) {
	for position, operator := range b.random.Perm(b.Operators) {
		b.Events = append(b.Events, scenario.Event{
			AtMs:   int64(1000*startSecond + 1000*durationSeconds*position/b.Operators),
			Action: scenario.Upgrade, Release: b.InitialRelease, Target: scenario.Target{Operators: []int{operator}},
		})
	}
}

func (b *builder) addEvent(action scenario.Action, second int, target []int) {
	b.Events = append(b.Events, scenario.Event{AtMs: 1000 * int64(second), Action: action, Target: scenario.Target{Validators: target}})
}

func (b *builder) addFault(failure, recovery scenario.Action, startSecond, endSecond int) {
	target := b.selectProposers(startSecond)
	b.addEvent(failure, startSecond, target)
	b.addEvent(recovery, endSecond, target)
}

func (b *builder) cutLinks(second int, target, peers []int) {
	if len(peers) > 0 {
		b.addEvent(scenario.CutLinks, second, target)
		b.Events[len(b.Events)-1].Peers.Validators = peers
	}
}
