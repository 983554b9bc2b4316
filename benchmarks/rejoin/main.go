// Command rejoin measures how fast a validator returns to a network under load,
// by replaying blocks or by loading a snapshot, and passes the run through the
// history checker. The defaults need about 35 GB of disk space.
// journal/catch-up-speed.md has the results.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// loneServerPower is a quorum beside the returning validator's power of 1.
const loneServerPower = 3

type settings struct {
	devnet.Options
	fixture.History
	accountCount, fillerCount    uint64
	serverCount, initialVersion  int
	rate                         float64
	usesSnapshot, onlyGenerates  bool
	retainedBlockCount           uint64
	baselineDuration, timeout    time.Duration
	cpus, dataDirectory, binary  string
	listenAddress, serverAddress string
}

func main() {
	var s settings
	flag.StringVar(&s.Directory, "directory", ".devnet/rejoin", "directory of the network; an existing one is reused")
	flag.StringVar(&s.ReleaseDirectory, "release-directory", "bin", "directory of nerova-1 to nerova-6")
	flag.IntVar(&s.BlockCount, "blocks", 20_000, "number of generated blocks")
	flag.IntVar(&s.TransactionsPerBlock, "transactions", 3000, "payments per generated block")
	flag.Uint64Var(&s.IntervalMs, "block-interval-ms", scenario.DefaultBlockIntervalMs, "block interval of the network and of the generated blocks")
	flag.Uint64Var(&s.accountCount, "accounts", 10_000_000, "number of accounts")
	flag.Uint64Var(&s.fillerCount, "filler-balances", 0, "further balances, which only enlarge the state")
	flag.IntVar(&s.initialVersion, "initial-version", 3, "protocol version of genesis; the generated blocks activate the next two")
	flag.IntVar(&s.serverCount, "servers", 3, "validators that hold the history, each with a copy of the state: 1 or 3")
	flag.StringVar(&s.StateDirectory, "state-directory", "", "directory of each validator's initial state, with {index} replaced")
	flag.StringVar(&s.binary, "binary", "nerova-6", "the returning validator's binary in -release-directory, such as cold-6")
	flag.Float64Var(&s.AccountSkew, "account-skew", 1, "Zipf exponent of the payments; 0 is uniform")
	flag.BoolVar(&s.HasPaymentIDs, "payment-ids", false, "generate payments with IDs, and holds; needs -initial-version 6")
	flag.IntVar(&s.TemporaryValidatorCount, "temporary-validators", 146, "validators that exist only in the generated blocks")
	flag.Float64Var(&s.rate, "rate", 3000, "transactions per second while the validator returns")
	flag.BoolVar(&s.usesSnapshot, "snapshot", false, "load a snapshot instead of replaying")
	flag.StringVar(&s.cpus, "cpus", "0,1", "CPUs of the returning validator, as for taskset")
	flag.StringVar(&s.dataDirectory, "data-directory", "", "parent of the returning validator's temporary data directory (default: -directory)")
	flag.Uint64Var(&s.retainedBlockCount, "retained-blocks", 0, "blocks that the returning validator retains; 0 retains all")
	flag.DurationVar(&s.baselineDuration, "baseline", 15*time.Second, "duration of the load before the validator returns")
	flag.DurationVar(&s.timeout, "timeout", time.Hour, "longest wait for the returning validator's vote")
	flag.BoolVar(&s.onlyGenerates, "generate-only", false, "create -directory for later runs, and exit")
	flag.StringVar(&s.listenAddress, "listen", "", "run only the server of a network with -servers 1, on this peer address")
	flag.StringVar(&s.serverAddress, "server", "", "run only the returning validator, from a copy of -directory without data, against this -listen address")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, s)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, s settings) (err error) {
	network, err := openNetwork(ctx, s)
	if err != nil {
		return err
	}
	if s.onlyGenerates {
		return network.Close()
	} else if s.listenAddress != "" {
		return errors.Join(serveHistory(ctx, network, s), network.Close())
	}
	dataDirectory, err := prepareReturningHome(network, s)
	defer func() { err = errors.Join(err, network.Close(), os.RemoveAll(dataDirectory)) }()
	if err != nil {
		return err
	} else if s.serverAddress != "" {
		return returnToServer(ctx, network, s)
	}
	return runUnderLoad(ctx, network, s, func(ctx context.Context) error {
		if err := measureReturn(ctx, network, s); err != nil {
			return err
		}
		return confirmVote(ctx, network)
	})
}

// runUnderLoad calls measure after the baseline, ends the load when it returns, and checks the history.
func runUnderLoad(ctx context.Context, network *devnet.Network, s settings, measure func(context.Context) error) error {
	trace, err := loadgen.GenerateTrace(loadgen.Workload{
		Seed: rand.Uint64(), Header: network.GetSpecification().Accounts, NodeCount: network.GetSpecification().Scenario.Validators, AccountSkew: s.AccountSkew,
		Phases: []loadgen.Phase{
			{Name: "before the return", DurationMs: s.baselineDuration.Milliseconds(), Rate: s.rate},
			{Name: "during the return", DurationMs: s.timeout.Milliseconds(), Rate: s.rate},
		},
	})
	if err != nil {
		return err
	}
	var measurementErr error
	report, err := network.RunTrace(ctx, devnet.RunOptions{
		Trace: trace, DrainTimeout: devnet.DefaultDrainTimeout, ConvergenceTimeout: devnet.DefaultConvergenceTimeout,
		Control: func(*devnet.Network) {
			time.Sleep(s.baselineDuration)
			ctx, cancel := context.WithTimeout(ctx, s.timeout)
			defer cancel()
			measurementErr = measure(ctx)
		},
	})
	if err := errors.Join(measurementErr, err); err != nil {
		return err
	}
	return reportVerdict(report)
}

// reportVerdict returns an error unless the run passed the history checker.
func reportVerdict(report *devnet.Report) error {
	for _, phase := range report.Phases {
		log.Printf("result: client latency %s: %+v ms", phase.Name, phase.Latency)
	}
	log.Printf("result: outcomes %v %v", report.Outcomes, report.Codes)
	if len(report.Violations) > 0 {
		return fmt.Errorf("the history checker found violations: %+v", report.Violations)
	}
	log.Printf("result: the history checker passed: %+v", report.Checked)
	return nil
}

func openNetwork(ctx context.Context, s settings) (*devnet.Network, error) {
	if devnet.HasNetwork(s.Directory) {
		return devnet.OpenNetwork(s.Options)
	}
	log.Printf("generating %d accounts and %d blocks of %d payments", s.accountCount, s.BlockCount, s.TransactionsPerBlock)
	plan := scenario.New(s.serverCount+1, s.initialVersion)
	plan.BlockIntervalMs = s.IntervalMs
	plan.Binaries = map[int]string{s.initialVersion: "nerova-6"}
	if s.serverCount == 1 {
		plan.Power.List = []uint64{1, loneServerPower}
	}
	return fixture.CreateNetwork(ctx, devnet.Specification{
		Scenario: plan, Seed: rand.Uint64(), FillerCount: s.fillerCount,
		Accounts: loadgen.TraceHeader{Accounts: s.accountCount, Assets: 1, InitialBalance: protocol.NewAmount(1e12)},
	}, s.Options, s.History, 0)
}

// prepareReturningHome gives the returning validator a new data directory, and returns it. For a replay, it holds the genesis state.
func prepareReturningHome(network *devnet.Network, s settings) (string, error) {
	home := devnet.GetHomeDirectory(network.Directory, fixture.ReturningIndex)
	nodeSettings, homeErr := config.Load(home)
	parent, pathErr := filepath.Abs(cmp.Or(s.dataDirectory, network.Directory))
	if err := errors.Join(homeErr, pathErr, network.ApplyEvent(newEvent(scenario.Kill, fixture.ReturningIndex))); err != nil {
		return "", err
	}
	nodeSettings.Sync.AllowSnapshots, nodeSettings.Sync.MinSnapshotGap = s.usesSnapshot, protocol.MaxValidityMs/s.GetIntervalMs()
	nodeSettings.History.RetainedBlocks = s.retainedBlockCount
	nodeSettings.GenesisBalances = ""
	dataDirectory, err := os.MkdirTemp(parent, "returning-")
	if err != nil {
		return "", err
	}
	link := config.DataDirectory(home)
	_ = vfs.RemoveContents(vfs.OS, config.StateDirectory(home)) // Only a new network has this directory, which may be a link.
	if err = errors.Join(nodeSettings.Save(home), os.RemoveAll(link), os.Symlink(dataDirectory, link)); err == nil && !s.usesSnapshot {
		err = network.ImportGenesisState()
	}
	return dataDirectory, err
}

func newEvent(action scenario.Action, validatorIndex int) scenario.Event {
	return scenario.Event{Action: action, Target: scenario.Target{Validators: []int{validatorIndex}}}
}

// startPinned starts the returning validator on s.cpus, which it must see from its first instruction.
func startPinned(network *devnet.Network, s settings) error {
	binary, err := filepath.Abs(filepath.Join(s.ReleaseDirectory, s.binary))
	if err != nil {
		return err
	}
	event := newEvent(scenario.Upgrade, fixture.ReturningIndex)
	event.Release, event.Binary = scenario.LatestRelease, filepath.Join(network.Directory, "nerova-pinned")
	if err := os.WriteFile(event.Binary, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %q %q \"$@\"\n", s.cpus, binary), 0o700); err != nil {
		return err
	}
	return network.ApplyEvent(event)
}
