package main

import (
	"time"

	"github.com/spf13/pflag"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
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
	generatorFlags *pflag.FlagSet
	path           string
	steps          string
	workload       loadgen.Workload
	schedule       loadgen.BurstSchedule
}

func (f *workloadFlags) addFlags(commandFlags *pflag.FlagSet) {
	flags, workload := pflag.NewFlagSet("workload", pflag.ContinueOnError), &f.workload
	flags.SortFlags = false
	addOpeningBalanceFlags(flags, &workload.Header, defaultAccountCount)
	flags.DurationVar(&f.schedule.Duration, "duration", 30*time.Second, "length of the trace, bursts included")
	flags.Float64Var(&f.schedule.Rate, "rate", 1000, "transactions per second outside bursts")
	flags.Uint16Var(&f.schedule.BurstCount, "bursts", 0, "number of bursts, each in the middle of an equal part of the trace")
	flags.Float64Var(&f.schedule.BurstRate, "burst-rate", 10_000, "transactions per second in a burst")
	flags.DurationVar(&f.schedule.BurstDuration, "burst-duration", 10*time.Second, "length of a burst")
	flags.StringVar(&f.steps, "steps", "", "phases of constant rate, such as 10000:30s,45000:1m, in place of the five flags above")
	flags.Float64Var(&workload.AccountSkew, "account-skew", 1, "Zipf exponent over senders and receivers; 0 is uniform")
	flags.Float64Var(&workload.NodeSkew, "node-skew", 0.5, "Zipf exponent over the nodes that clients try first")
	flags.BoolVar(&workload.IsSingleNode, "single-node", false, "send everything to validator 0 first")
	flags.Float64Var(&workload.HotSenderShare, "hot-sender-share", 0, "share of transactions that account 0 sends")
	flags.Float64Var(&workload.NewAccountShare, "new-account-share", 0, "share of transfers that credit a new account")
	flags.Float64Var(&workload.ReferenceShare, "reference-share", 0, "share of transfers with a reference (protocol version 2)")
	flags.Float64Var(&workload.SettlementShare, "settlement-share", 0, "share of settlements (protocol version 3)")
	flags.Float64Var(&workload.OverdraftShare, "overdraft-share", 0, "share of transactions that lack funds")
	flags.Float64Var(&workload.ResubmitShare, "resubmit-share", 0, "share of lines that resubmit an earlier line")
	flags.Float64Var(&workload.KeyedShare, "keyed-share", 0, "share of payments with an idempotency key (protocol version 4)")
	flags.Float64Var(&workload.PaymentIDShare, "payment-id-share", 0, "share of payments that the SDK's PayOnce pays, with a payment ID and a reference")
	flags.Float64Var(&workload.DatedShare, "dated-share", 0, "share of the payments with an ID that have a creation time")
	flags.DurationVar(&workload.CreationAge, "creation-age", 0, "age of such a payment at its first line")
	flags.Float64Var(&workload.ConflictShare, "conflict-share", 0, "share of lines that use an earlier payment ID with another amount or letter case")
	flags.Float64Var(&workload.ResignShare, "resign-share", 0, "share of lines that sign an earlier keyed payment again, or repeat one with a payment ID")
	flags.Float64Var(&workload.CancelShare, "cancel-share", 0, "share of lines that cancel the key or the ID of an earlier payment")
	flags.Float64Var(&workload.HoldShare, "hold-share", 0, "share of new payments that are holds, which later lines settle, reject or let expire (protocol version 6)")
	flags.Float64Var(&workload.ReturnShare, "return-share", 0, "share of settled holds and transfers with an ID that later lines return")
	flags.Float64Var(&workload.FreezeShare, "freeze-share", 0, "share of lines that freeze a sender's balance for up to 3 s (protocol version 4)")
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

func (f *workloadFlags) listPhases() ([]loadgen.Phase, error) {
	if f.generatorFlags.Changed("steps") {
		phases, err := loadgen.ParseSteps(f.steps)
		if err != nil {
			return nil, newUsageError("--steps: %w", err)
		}
		return phases, rejectFlags(f.generatorFlags, "with --steps", "duration", "rate", "bursts", "burst-rate", "burst-duration")
	}
	if f.schedule.Duration <= 0 || f.schedule.BurstDuration <= 0 || f.schedule.BurstDuration*time.Duration(f.schedule.BurstCount) > f.schedule.Duration {
		return nil, newUsageError("--duration is %v, expected a positive value that covers %d bursts of %v", f.schedule.Duration, f.schedule.BurstCount, f.schedule.BurstDuration)
	}
	return f.schedule.ListPhases(), nil
}

func (f *workloadFlags) generateTrace(nodeCount int, seed uint64) (*loadgen.Trace, error) {
	f.workload.Seed, f.workload.NodeCount = seed, nodeCount
	trace, err := loadgen.GenerateTrace(f.workload)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return trace, nil
}

// buildRunInputs resolves the two in the order of their dependence: a generated
// trace needs the number of validators, and a rolling upgrade needs the duration.
func buildRunInputs(workload *workloadFlags, events *scenarioFlags, seed uint64) (trace *loadgen.Trace, plan *scenario.Scenario, err error) {
	var duration time.Duration
	if workload.path != "" {
		if trace, err = workload.openTrace(); err != nil {
			return nil, nil, err
		}
		duration = time.Duration(trace.DurationMs) * time.Millisecond
	} else if workload.workload.Phases, err = workload.listPhases(); err != nil {
		return nil, nil, err
	}
	for _, phase := range workload.workload.Phases {
		duration += time.Duration(phase.DurationMs) * time.Millisecond
	}
	if plan, err = events.buildScenario(duration, seed); err != nil {
		return nil, nil, err
	}
	if trace == nil {
		trace, err = workload.generateTrace(plan.Validators, seed)
	}
	return trace, plan, err
}
