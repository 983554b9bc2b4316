//go:build !release1 && !release2

package main

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"nerova.example/ledger/internal/devnet/scenario"
	"nerova.example/ledger/internal/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	defaultInitialBalance = 1_000_000_000
	defaultAccountCount   = 100_000
)

func addOpeningBalanceFlags(flags *pflag.FlagSet, header *loadgen.TraceHeader, accountCount uint64) {
	flags.Uint64Var(&header.Accounts, "accounts", accountCount, "number of funded accounts")
	flags.Uint32Var(&header.Assets, "assets", 1, "number of assets")
	flags.TextVar(&header.InitialBalance, "initial-balance", protocol.NewAmount(defaultInitialBalance), "opening `amount` of each account in each asset, in smallest units")
}

// workloadFlags selects a trace file or describes a generated trace.
type workloadFlags struct {
	generatorFlags          *pflag.FlagSet
	path                    string
	workload                loadgen.Workload
	duration, burstDuration time.Duration
	rate, burstRate         float64
	burstCount              uint16
}

func (f *workloadFlags) addFlags(commandFlags *pflag.FlagSet) {
	flags, workload := pflag.NewFlagSet("workload", pflag.ContinueOnError), &f.workload
	flags.SortFlags = false
	addOpeningBalanceFlags(flags, &workload.Header, defaultAccountCount)
	flags.DurationVar(&f.duration, "duration", 30*time.Second, "length of the trace, bursts included")
	flags.Float64Var(&f.rate, "rate", 1000, "transactions per second outside bursts")
	flags.Uint16Var(&f.burstCount, "bursts", 0, "number of bursts, each in the middle of an equal part of the trace")
	flags.Float64Var(&f.burstRate, "burst-rate", 10_000, "transactions per second in a burst")
	flags.DurationVar(&f.burstDuration, "burst-duration", 10*time.Second, "length of a burst")
	flags.Float64Var(&workload.AccountSkew, "account-skew", 1, "Zipf exponent over senders and receivers; 0 is uniform")
	flags.Float64Var(&workload.NodeSkew, "node-skew", 0.5, "Zipf exponent over the nodes that clients try first")
	flags.BoolVar(&workload.IsSingleNode, "single-node", false, "send everything to validator 0 first")
	flags.Float64Var(&workload.HotSenderShare, "hot-sender-share", 0, "share of transactions that account 0 sends")
	flags.Float64Var(&workload.NewAccountShare, "new-account-share", 0, "share of transfers that credit a new account")
	flags.Float64Var(&workload.ReferenceShare, "reference-share", 0, "share of transfers with a reference (protocol version 2)")
	flags.Float64Var(&workload.SettlementShare, "settlement-share", 0, "share of settlements (protocol version 3)")
	flags.Float64Var(&workload.OverdraftShare, "overdraft-share", 0, "share of transactions that lack funds")
	flags.Float64Var(&workload.ResubmitShare, "resubmit-share", 0, "share of lines that resubmit an earlier line")
	f.generatorFlags = flags
	commandFlags.AddFlagSet(flags)
}

func (f *workloadFlags) openTrace() (*loadgen.Trace, error) {
	var names []string
	f.generatorFlags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	if err := rejectFlags(f.generatorFlags, "with --trace", names...); err != nil {
		return nil, err
	}
	return loadgen.OpenTrace(f.path)
}

func (f *workloadFlags) generateTrace(nodeCount int, seed uint64) (*loadgen.Trace, error) {
	if f.duration <= 0 || f.burstDuration <= 0 || f.burstDuration*time.Duration(f.burstCount) > f.duration {
		return nil, newUsageError("--duration is %v, expected a positive value that covers %d bursts of %v", f.duration, f.burstCount, f.burstDuration)
	}
	f.workload.Seed, f.workload.NodeCount, f.workload.Phases = seed, nodeCount, f.buildPhases()
	trace, err := loadgen.GenerateTrace(f.workload)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return trace, nil
}

func (f *workloadFlags) buildPhases() (phases []loadgen.Phase) {
	durationMs, burstMs, burstCount := f.duration.Milliseconds(), f.burstDuration.Milliseconds(), int64(f.burstCount)
	var previousEndMs int64
	addPhase := func(name string, number, endMs int64, rate float64) {
		if endMs > previousEndMs {
			phases = append(phases, loadgen.Phase{Name: fmt.Sprintf("%s %d", name, number), DurationMs: endMs - previousEndMs, Rate: rate})
			previousEndMs = endMs
		}
	}
	for index := range burstCount {
		startMs := (2*index+1)*durationMs/(2*burstCount) - burstMs/2
		addPhase("steady", index+1, startMs, f.rate)
		addPhase("burst", index+1, startMs+burstMs, f.burstRate)
	}
	addPhase("steady", burstCount+1, durationMs, f.rate)
	return phases
}

// buildRunInputs resolves the two in the order of their dependence: a generated
// trace needs the number of validators, and a rolling upgrade needs the duration.
func buildRunInputs(workload *workloadFlags, events *scenarioFlags, seed uint64) (trace *loadgen.Trace, plan *scenario.Scenario, err error) {
	duration := workload.duration
	if workload.path != "" {
		if trace, err = workload.openTrace(); err != nil {
			return nil, nil, err
		}
		duration = time.Duration(trace.DurationMs) * time.Millisecond
	}
	if plan, err = events.buildScenario(duration, seed); err != nil {
		return nil, nil, err
	}
	if trace == nil {
		trace, err = workload.generateTrace(plan.Validators, seed)
	}
	return trace, plan, err
}
