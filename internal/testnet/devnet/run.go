package devnet

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Default limits of the waits at the end of a run.
const (
	DefaultDrainTimeout       = 30 * time.Second
	DefaultConvergenceTimeout = 30 * time.Second
)

const (
	// StartupTimeout bounds the wait for a new network's first block.
	StartupTimeout = 3 * time.Minute
	// signingLeadTime lets the load generator sign ahead of the first line.
	signingLeadTime = time.Second
)

// RunOptions describes a run.
type RunOptions struct {
	Options
	Scenario *scenario.Scenario
	Trace    *loadgen.Trace
	Seed     uint64
	// FillerCount is described at Specification.
	FillerCount uint64
	// AgesState passes the state of each validator to state.Age before the start. It is off because that rewrites
	// every branch. Set it to measure the steady-state I/O of a large state in a short run; see journal/offline-aging.md.
	AgesState bool
	// ContinuesNetwork runs on the network in Directory instead of a new one.
	ContinuesNetwork bool
	// SkipsStateScan omits the comparison of whole states with the ledger model.
	SkipsStateScan bool
	// ExternalIDPrefix is described at checker.Config.
	ExternalIDPrefix string
	// DrainTimeout bounds the wait for answers after the last line of the trace.
	DrainTimeout time.Duration
	// ConvergenceTimeout bounds the following wait for validators to catch up.
	ConvergenceTimeout time.Duration
	// SignAheadCount is described at loadgen.Config.
	SignAheadCount uint32
	// HasLightClient sends a few lines as another client, to show whether the others starve it.
	HasLightClient bool
	// StormPollerCount, unless 0, adds a client that sends the resubmissions and
	// keeps this many status calls open.
	StormPollerCount uint16
	// Control, if set, is called at the start time, and its return ends the trace.
	// It serves tests whose faults depend on the state of the network.
	Control func(*Network)
}

func (o RunOptions) buildSpecification() Specification {
	return Specification{Scenario: o.Scenario, Accounts: o.Trace.Header, Seed: o.Seed, FillerCount: o.FillerCount}
}

// runner holds the steps of a run that one machine and a fleet have in common.
// A step that fails adds to summary.Failures, and the later steps still run.
type runner struct {
	RunOptions
	network    *Network
	loadClient *client.Client
	startTime  time.Time
	progress   loadgen.Progress
	reads      loadgen.Reads
	summary    Summary
	// scrapers has an element for each of network.validators, once the workload has begun.
	scrapers     []*scraper
	stopScrapers func()
	// firstSummarizedHeight keeps the summaries of a fleet small.
	firstSummarizedHeight uint64
	// initialHeight is the highest height on any disk before the start.
	initialHeight uint64
}

func newRunner(options RunOptions) *runner {
	return &runner{RunOptions: options, summary: Summary{MachineCount: 1, Seed: options.Seed, DurationMs: options.Trace.DurationMs}}
}

// Run runs the trace and the scenario on this machine, and
// writes history.jsonl and report.json. Violations are not an error.
func Run(ctx context.Context, options RunOptions) (*Report, error) {
	openNetwork := CreateNetwork
	if options.ContinuesNetwork {
		openNetwork = continueNetwork
	}
	network, err := openNetwork(ctx, options.buildSpecification(), options.Options)
	if err != nil {
		return nil, err
	}
	defer network.Close() // A completed run has already stopped the validators.
	if options.AgesState {
		if err := network.ageStates(); err != nil {
			return nil, err
		}
	}
	return network.RunTrace(ctx, options)
}

// RunTrace is Run on an existing network, which must not be started. Of
// options it uses the trace, the timeouts and Control.
func (n *Network) RunTrace(ctx context.Context, options RunOptions) (report *Report, err error) {
	options.Scenario, options.Seed = n.manifest.Scenario, n.manifest.Seed
	r := newRunner(options)
	r.network = n
	if err := r.startLocalNetwork(ctx); err != nil {
		return nil, err
	}
	r.startTime = time.Now().Add(signingLeadTime)
	r.runWorkload(ctx, loadgen.Config{ReadsBalances: true})
	r.recordStatuses(ctx)
	r.stopValidators()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.network.logf("checking the history and every validator's chain")
	r.summary.addFailure(r.checkStoppedNetwork(ctx))
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.summary.Genesis = r.network.Genesis
	if report, err = MergeSummaries([]*Summary{&r.summary}, MergeOptions{}); err != nil {
		return nil, err
	}
	return report, report.Save(filepath.Join(r.network.Directory, ReportFileName))
}

func (r *runner) startLocalNetwork(ctx context.Context) (err error) {
	if r.initialHeight, err = checker.ReadMaxHeight(r.network.listHomes()); err != nil {
		return err
	}
	if err := r.startNodes(); err != nil {
		return err
	}
	if err := r.network.WaitUntilVoting(ctx, time.Now().Add(StartupTimeout)); err != nil {
		return fmt.Errorf("start the network: %w", err)
	}
	r.network.logf("dashboard: %s", r.network.ListEndpoints()[0])
	if r.loadClient, err = r.network.NewClient(); err != nil {
		return err
	}
	return r.loadClient.Connect(ctx)
}

// startNodes lifts the limit on failing transactions unless NodeEnvironment sets it, because one client sends the lines of all accounts.
func (r *runner) startNodes() error {
	noLimit := fmt.Sprintf("%s=%d", credentials.FailureRateVariable, uint32(math.MaxUint32))
	r.network.options.NodeEnvironment = append([]string{noLimit}, r.network.options.NodeEnvironment...)
	return r.network.Start()
}

func (r *runner) getHistoryPath() string { return filepath.Join(r.network.Directory, HistoryFileName) }

// runWorkload returns when the scenario and, on a client machine, the trace have
// ended. share holds the fields of loadgen.Config that differ between machines.
func (r *runner) runWorkload(ctx context.Context, share loadgen.Config) {
	r.summary.StartTime, r.summary.GenesisHash = r.startTime, r.network.Genesis.Hash()
	var machineUsage machineMeter
	stopSampling := startBackgroundTask(ctx, func(ctx context.Context) { periodic.RunTask(ctx, monitorInterval, machineUsage.addSample) })
	defer startBackgroundTask(ctx, r.reportProgress)()
	r.stopScrapers = r.startScrapers(ctx)
	eventsErr := make(chan error)
	go func() { eventsErr <- r.network.runEvents(ctx, r.startTime) }()

	endTime := addMilliseconds(r.startTime, max(r.Trace.DurationMs, r.Scenario.GetEndMs()))
	finishGovernance := r.startGovernance(ctx, endTime)
	if r.Control != nil {
		endTime, share.Stop = r.startTime, r.startControl()
		defer func() { <-share.Stop }()
	}
	if r.loadClient != nil {
		share.MinDuration = endTime.Sub(r.startTime)
		r.summary.addFailure(r.sendLoad(ctx, share))
	}
	r.summary.addFailure(<-eventsErr)
	finishGovernance()
	r.summary.addFailure(sleepUntil(ctx, endTime))
	stopSampling()
	r.summary.Usage = machineUsage.computeUsage(r.startTime, r.Trace)
}

// startControl returns a channel that is closed when Control has returned.
func (r *runner) startControl() <-chan struct{} {
	done := make(chan struct{})
	time.AfterFunc(time.Until(r.startTime), func() {
		defer close(done)
		r.Control(r.network)
	})
	return done
}

func (r *runner) sendLoad(ctx context.Context, config loadgen.Config) error {
	config.Trace, config.StartTime, config.DrainTimeout = r.Trace, r.startTime, r.DrainTimeout
	config.Client, config.NodeCount, config.Genesis = r.loadClient, r.Scenario.Validators, r.summary.GenesisHash
	config.HistoryPath, config.Progress, config.SignAheadCount = r.getHistoryPath(), &r.progress, r.SignAheadCount
	config.GenesisVersion = r.network.Genesis.Version
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.OpenPayer = func(endpoint int) (loadgen.Payer, error) { return r.network.openPayer(ctx, endpoint) }
	if err := r.addCompetingClients(ctx, &config); err != nil {
		return err
	}
	result, err := loadgen.Run(ctx, config)
	if err != nil {
		return fmt.Errorf("send the trace: %w", err)
	}
	r.summary.Statistics, r.reads = result.Statistics, result.Reads
	return nil
}

// recordStatuses leaves it to the checker whether a validator that has not
// converged violates a promise.
func (r *runner) recordStatuses(ctx context.Context) {
	statuses, err := r.network.WaitForConvergence(ctx, time.Now().Add(r.ConvergenceTimeout))
	if err != nil && ctx.Err() == nil {
		r.network.logf("no convergence within %v: %v", r.ConvergenceTimeout, err)
	}
	for _, status := range statuses {
		r.summary.Validators = append(r.summary.Validators, ValidatorReport{ValidatorStatus: status})
	}
}

func (r *runner) stopValidators() {
	r.summary.EndMs = time.Since(r.startTime).Milliseconds()
	r.stopScrapers() // The last heights of the trace commit after its end.
	r.summary.addFailure(r.network.stopValidators())
}

// summarizeValidators reads the disks of the stopped validators.
func (r *runner) summarizeValidators() {
	reports := r.summary.Validators
	r.summary.Timings = r.summarizeTimings()
	r.summary.Nodes = make([]*checker.NodeSummary, len(reports))
	_ = parallel.ForEachRange(len(reports), 1, func(start, end int) error {
		for position := start; position < end; position++ {
			v := r.network.validators[position]
			r.summary.Nodes[position] = checker.SummarizeNode(r.buildNodeInput(v))
			if v.pair != nil {
				r.summary.Nodes[position] = checker.MergePartners(r.summary.Nodes[position], checker.SummarizeNode(r.buildNodeInput(v.getPartner())))
			}
		}
		return nil
	})
	for position, v := range r.network.validators {
		for _, s := range r.scrapers {
			for _, height := range s.precommitHeights {
				if s.index == v.index {
					r.summary.Nodes[position].RecordPrecommit(height)
				}
			}
		}
		reports[position].Region = r.summary.Region
		reports[position].Height = r.summary.Nodes[position].Height
		v.mutex.Lock()
		reports[position].Usage = v.usage.computeUsage(r.startTime, r.Trace)
		reports[position].Restarts = v.restarts.listRestarts(r.startTime)
		r.summary.Failures = append(r.summary.Failures, v.record.Failures...)
		v.mutex.Unlock()
		for _, observation := range v.listObservations() {
			observation.AtMs -= r.startTime.UnixMilli()
			r.summary.Observations = append(r.summary.Observations, observation)
		}
	}
}

func (r *runner) summarizeTimings() (timings []*breakdown.Validator) {
	for _, s := range r.scrapers {
		syncMs, _ := measureSyncMs(s.home) // On a full disk the limit omits the syncs, and is still a lower bound.
		s.mutex.Lock()
		if position := slices.IndexFunc(timings, func(first *breakdown.Validator) bool { return first.Index == s.index }); position >= 0 {
			timings[position].Samples = append(timings[position].Samples, s.samples...)
			s.mutex.Unlock()
			continue
		}
		timings = append(timings, &breakdown.Validator{Index: s.index, Samples: s.samples, RoundTripsMs: s.listRoundTrips(), SyncMs: syncMs})
		s.mutex.Unlock()
	}
	return timings
}

// buildNodeInput has two validators report their whole chain and state. For the
// others, the hashes of the last headers cover both.
func (r *runner) buildNodeInput(v *validator) checker.NodeInput {
	input := checker.NodeInput{Index: v.index, Home: v.home, Genesis: r.network.Genesis, FromHeight: r.firstSummarizedHeight}
	if v.index == 0 || v.index == r.Scenario.Validators-1 {
		input.ScanState, input.FromHeight = !r.SkipsStateScan, 0
	}
	return input
}

// enableModel gives the checker the opening balances.
func (r *runner) enableModel(config *checker.Config) {
	config.BalancesPath = r.network.manifest.BalancesPath
	config.FillerBalances = mergeFiller(r.network.manifest.FillerCount, entryfile.IterateSlice(nil))
	if r.SkipsStateScan { // Only their sum matters then, and billions of them take minutes to generate.
		config.FillerBalances = entryfile.IterateSlice([]trie.Entry{{Value: codec.Encode(protocol.NewAmount(r.network.manifest.FillerCount))}})
	}
}

func (r *runner) checkStoppedNetwork(ctx context.Context) error {
	var summarizer sync.WaitGroup
	summarizer.Go(r.summarizeValidators) // It and NewChecker each read every balance.
	config := checker.Config{Genesis: r.network.Genesis, StartTime: r.startTime, InitialHeight: r.initialHeight, LastLine: r.Trace.OperationCount + 1}
	config.ExternalIDPrefix = r.ExternalIDPrefix
	r.enableModel(&config)
	history, err := checker.NewChecker(config)
	summarizer.Wait()
	if err != nil {
		return fmt.Errorf("start the checker: %w", err)
	}
	r.summary.addFailure(history.AddBlocksFromHomes(ctx, r.network.listHomes()))
	return r.checkHistory(history)
}

func (n *Network) listHomes() (homes []string) {
	for _, validator := range n.listNodes() {
		homes = append(homes, validator.home)
	}
	return homes
}

func (r *runner) checkHistory(history *checker.Checker) (err error) {
	if r.summary.History, err = history.CheckHistory(r.getHistoryPath(), r.reads); err != nil {
		return fmt.Errorf("check the history: %w", err)
	}
	return nil
}
