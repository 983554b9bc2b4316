package main

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// scenarioFlags selects a scenario file or describes a generated scenario.
type scenarioFlags struct {
	flags            *pflag.FlagSet
	path             string
	values           scenario.Scenario
	power            string
	isRollingUpgrade bool
	isRestartOnly    bool
}

// addNetworkFlags adds the flags that describe the validators and genesis.
func (f *scenarioFlags) addNetworkFlags(flags *pflag.FlagSet) {
	f.flags = flags
	flags.IntVar(&f.values.Validators, "validators", 4, "number of validators")
	flags.IntVar(&f.values.Operators, "operators", 0, "number of operators (default: one for each validator)")
	flags.StringVar(&f.power, "power", "equal", "voting power: equal, zipf or comma-separated integers")
	flags.IntVar(&f.values.InitialRelease, "initial-release", 0, "release and protocol version at genesis (default: the latest, or two below it before a rolling upgrade)")
	flags.Uint64Var(&f.values.ActivationDelay, "activation-delay", scenario.DefaultActivationDelay, "blocks from readiness to activation; seconds from protocol version 6")
	flags.Uint64Var(&f.values.BlockIntervalMs, "block-interval-ms", scenario.DefaultBlockIntervalMs, "block interval in milliseconds")
	flags.StringSliceVar(&f.values.Regions, "regions", nil, "comma-separated regions, which the validators take in turn (default: those of --hosts)")
	flags.StringVar((*string)(&f.values.RegionPolicy), "region-policy", "", "what protocol version 6 does with the regions: preferred (default), recorded or ignored")
}

func (f *scenarioFlags) addEventFlags(flags *pflag.FlagSet) {
	f.addNetworkFlags(flags)
	flags.BoolVar(&f.isRollingUpgrade, "rolling-upgrade", false, "upgrade one operator at a time to each later release, so that all versions activate")
	flags.BoolVar(&f.isRestartOnly, "restart-only", false, "keep the restarts of --rolling-upgrade, but run the latest release and protocol version from genesis")
}

func (f *scenarioFlags) buildScenario(duration time.Duration, seed uint64) (*scenario.Scenario, error) {
	if f.path != "" {
		return f.loadScenario()
	}
	plan := f.values
	plan.Operators = cmp.Or(plan.Operators, plan.Validators)
	encodedPower := strconv.Quote(f.power)
	if strings.ContainsAny(f.power, "0123456789") {
		encodedPower = "[" + f.power + "]"
	}
	err := plan.Power.UnmarshalJSON([]byte(encodedPower))
	if f.isRollingUpgrade {
		plan.InitialRelease = cmp.Or(plan.InitialRelease, scenario.LatestRelease-2)
		err = cmp.Or(err, plan.AddRollingUpgrade(duration, seed))
		if f.isRestartOnly {
			plan.ConvertUpgradesToRestarts()
		}
	} else {
		err = cmp.Or(err, rejectFlags(f.flags, "without --rolling-upgrade", "restart-only"))
		plan.InitialRelease = cmp.Or(plan.InitialRelease, scenario.LatestRelease)
	}
	if err := cmp.Or(err, plan.Validate()); err != nil {
		return nil, newUsageError("%w", err)
	}
	return &plan, nil
}

func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	if err := rejectFlags(f.flags, "with --scenario", "validators", "operators", "power", "initial-release", "rolling-upgrade", "restart-only"); err != nil {
		return nil, err
	}
	plan, err := scenario.Load(f.path)
	if err != nil {
		return nil, err
	}
	if f.flags.Changed("activation-delay") {
		plan.ActivationDelay = f.values.ActivationDelay
	}
	if f.flags.Changed("block-interval-ms") {
		plan.BlockIntervalMs = f.values.BlockIntervalMs
	}
	if f.flags.Changed("regions") {
		plan.Regions = f.values.Regions
	}
	if f.flags.Changed("region-policy") {
		plan.RegionPolicy = f.values.RegionPolicy
	}
	return plan, nil
}
