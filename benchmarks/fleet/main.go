// Command fleet writes the fault scenarios of docs/performance.md, for `nerova devnet run`.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
)

func main() {
	plan := scenario.New(150, scenario.LatestRelease)
	name := flag.String("name", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(scenarios))))
	flag.IntVar(&plan.Validators, "validators", plan.Validators, "number of validators")
	flag.IntVar(&plan.Operators, "operators", 60, "number of operators")
	flag.IntVar(&plan.InitialRelease, "release", plan.InitialRelease, "release of every validator")
	flag.Uint64Var(&plan.BlockIntervalMs, "block-interval-ms", plan.BlockIntervalMs, "block interval in milliseconds")
	mixedRelease := flag.Int("mix", 0, "run a third of the operators on this release, a third on the one after -release, and the rest on -release")
	seed := flag.Uint64("seed", 1, "the --seed of the run, which determines the proposers")
	startHeight := flag.Int("start-height", 0, "expected height at the start of the trace")
	outputPath := flag.String("output", "scenario.json", "path of the scenario")
	flag.Parse()
	if err := addFaults(plan, *name, *seed, *startHeight); err != nil {
		log.Fatal(err)
	}
	if *mixedRelease != 0 {
		mixReleases(plan, []int{plan.InitialRelease, plan.InitialRelease + 1, *mixedRelease})
	}
	if err := plan.Save(*outputPath); err != nil {
		log.Fatal(err)
	}
}

func addFaults(plan *scenario.Scenario, name string, seed uint64, startHeight int) error {
	addEvents := scenarios[name]
	if addEvents == nil {
		return fmt.Errorf("-name is %q, expected one of %v", name, slices.Sorted(maps.Keys(scenarios)))
	}
	if plan.Validators < regionCount {
		return fmt.Errorf("-validators is %d, minimum is %d", plan.Validators, regionCount)
	}
	if err := plan.Validate(); err != nil {
		return err
	}
	validators, err := protocol.NewValidatorSet(devnet.DeriveValidators(plan, seed))
	if err != nil {
		return err
	}
	addEvents(&builder{Scenario: plan, validators: validators, random: rand.New(rand.NewPCG(seed, 0)), startHeight: startHeight})
	return plan.Validate()
}

// mixReleases assigns releases to the operators in turn. A validator that the scenario gave a binary keeps it.
func mixReleases(plan *scenario.Scenario, releases []int) {
	binaries := map[int]string{}
	for index := range plan.Validators {
		binaries[index] = fmt.Sprint("nerova-", releases[plan.GetOperator(index)%len(releases)])
	}
	maps.Copy(binaries, plan.InitialBinaries)
	plan.InitialBinaries = binaries
}
