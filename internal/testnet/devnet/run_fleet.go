package devnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/barrier"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// finalStepTimeout bounds the time for a client machine's checker to reach the end of
// the chain. It exceeds the validity of the trace's last transaction.
const finalStepTimeout = 10 * time.Minute

// A client machine has connectDuration for each endpoint, and at least minConnectDuration.
const (
	connectDuration    = 10 * time.Millisecond
	minConnectDuration = 2 * time.Second
)

// RunFleetMachine runs this machine's part of options.Fleet. Every failure is
// recorded in the summary, so that it shows in the merged report. If the
// directory holds an unfinished run with the same start time, it resumes it.
func RunFleetMachine(ctx context.Context, options RunOptions) *Summary {
	r, fleet := newRunner(options), options.Fleet
	// The monotonic reading keeps the schedule when a test steps the wall clock.
	now := time.Now()
	r.startTime = now.Add(fleet.StartTime.Sub(now))
	r.summary.Index, r.summary.MachineCount, r.summary.StartTime = fleet.MachineIndex, len(fleet.Machines), fleet.StartTime
	r.summary.addFailure(r.runFleetPart(ctx))
	return &r.summary
}

func (r *runner) runFleetPart(ctx context.Context) (err error) {
	if HasNetwork(r.Directory) {
		r.network, err = OpenNetwork(r.Options)
	} else {
		if r.network, err = CreateNetwork(ctx, r.buildSpecification(), r.Options); err == nil && r.AgesState {
			r.summary.addFailure(r.network.ageStates())
		}
		if lateness := time.Since(r.startTime); err == nil && lateness > 0 {
			r.summary.addFailure(fmt.Errorf("set-up ended %v after the start time: run `devnet prepare` first, or start later", lateness))
		}
	}
	if err != nil {
		return err
	}
	defer r.network.Close() // A completed run has already stopped the validators.
	r.summary.Machine = r.Fleet.Machines[r.Fleet.MachineIndex]
	phases, err := r.listenForBarrier(ctx)
	if err != nil {
		return err
	}
	defer phases.Close()
	// A few copies of genesis are enough, and 1,000 would fill the summaries.
	if r.summary.Role == RoleClient || r.network.validators[0].index == 0 {
		r.summary.Genesis = r.network.Genesis
	}
	r.network.logf("%s  set-up complete", formatElapsed(r.startTime))
	if r.summary.Role == RoleClient {
		return r.runClientMachine(ctx, phases)
	}
	return r.runValidatorMachine(ctx, phases)
}

func (r *runner) listenForBarrier(ctx context.Context) (*barrier.Barrier, error) {
	_, locations := r.Fleet.assignLocations(r.Scenario.Validators)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", locations[r.Fleet.MachineIndex].formatListenAddress(0))
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	var addresses []string
	for _, location := range slices.Delete(locations, r.Fleet.MachineIndex, r.Fleet.MachineIndex+1) {
		addresses = append(addresses, location.formatAddress(0))
	}
	return barrier.New(listener, addresses), nil
}

// runFinalStep runs step once the workload has ended on all machines, and then
// waits for their steps, during which the validators must keep running.
func (r *runner) runFinalStep(ctx context.Context, phases *barrier.Barrier, step func(context.Context)) {
	workloadContext, cancel := context.WithTimeout(ctx, r.DrainTimeout+stopTimeout)
	defer cancel()
	phases.CompletePhase(workloadContext)

	stepContext, cancel := context.WithTimeout(ctx, max(r.ConvergenceTimeout+statusTimeout, finalStepTimeout))
	defer cancel()
	step(stepContext)
	phases.CompletePhase(stepContext)
	r.network.logf("%s  all machines have finished", formatElapsed(r.startTime))
}

func (r *runner) runValidatorMachine(ctx context.Context, phases *barrier.Barrier) error {
	if err := r.startNodes(); err != nil {
		return err
	}
	if time.Now().Before(r.startTime) {
		if err := r.network.WaitUntilVoting(ctx, r.startTime); err != nil {
			r.summary.addFailure(fmt.Errorf("not ready at the start time: %w", err))
		}
	}
	r.runWorkload(ctx, loadgen.Config{})
	for _, validator := range r.network.validators {
		// The client machines choose their last height later, so they cover this one.
		r.firstSummarizedHeight = max(r.firstSummarizedHeight, validator.getStatus().Height)
	}
	r.runFinalStep(ctx, phases, r.recordStatuses)
	r.stopValidators()
	if ctx.Err() == nil {
		r.summarizeValidators()
	}
	return ctx.Err()
}

// runClientMachine checks blocks as they commit, so that little is left to do
// when the trace ends. The first client machine also runs the ledger model.
func (r *runner) runClientMachine(ctx context.Context, phases *barrier.Barrier) (err error) {
	if fileExists(r.getHistoryPath()) {
		return errors.New("a client machine cannot resume: its unanswered transactions are unknown")
	}
	// The checker and the signers each occupy every core at times. With spare threads the
	// kernel runs a due line or a receipt at once; Go's scheduler would take 10 ms or more.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * parallel.WorkerCount()))
	clients := r.Fleet.listMachines(RoleClient)
	config := checker.Config{
		Genesis: r.network.Genesis, StartTime: r.startTime, LastLine: r.Trace.OperationCount + 1,
		ShardIndex: slices.Index(clients, r.Fleet.MachineIndex), ShardCount: len(clients), ExternalIDPrefix: r.ExternalIDPrefix,
	}
	hasModel := config.ShardIndex == 0
	if hasModel {
		r.enableModel(&config)
	}
	history, err := checker.NewChecker(config)
	if err != nil {
		return fmt.Errorf("start the checker: %w", err)
	}
	if r.loadClient, err = r.network.NewClient(); err != nil {
		return err
	}
	r.connectBeforeStart(ctx)
	download := chainDownload{
		chain: history, findHighestHeight: r.findHighestHeight,
		addBlocks: func(ctx context.Context, lastHeight uint64, failureCount int) error {
			sourceIndex := (r.Fleet.selectBlockSource(r.network.locations[:r.Scenario.Validators]) + failureCount) % r.Scenario.Validators
			return history.AddBlocksFromAPI(ctx, r.loadClient, lastHeight, client.WithEndpoint(sourceIndex))
		},
	}
	stopStream := startBackgroundTask(ctx, func(ctx context.Context) {
		// An error that persists is reported by readToEnd.
		periodic.RunTask(ctx, monitorInterval, func() { _ = download.addBlocks(ctx, math.MaxUint64, 0) })
	})
	r.runWorkload(ctx, loadgen.Config{IsSelected: r.Fleet.newLineSelector(r.network.locations[:r.Scenario.Validators]), ReadsBalances: hasModel})
	r.runFinalStep(ctx, phases, func(ctx context.Context) {
		stopStream()
		r.summary.addFailure(download.readToEnd(ctx))
	})
	return r.checkHistory(history)
}

// connectBeforeStart opens the connections as late as possible, when most
// validators are up. Their machines report those that fail to start.
func (r *runner) connectBeforeStart(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, r.startTime.Add(-signingLeadTime))
	defer cancel()
	if sleepUntil(ctx, r.startTime.Add(-signingLeadTime-max(minConnectDuration, connectDuration*time.Duration(r.Scenario.Validators)))) == nil {
		_ = r.loadClient.Connect(ctx)
	}
}

func (r *runner) findHighestHeight(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	heights := make([]uint64, r.Scenario.Validators)
	var group sync.WaitGroup
	for index := range heights {
		group.Go(func() {
			if status, err := r.loadClient.GetStatus(ctx, index); err == nil {
				heights[index] = status.GetHeight()
			}
		})
	}
	group.Wait()
	return max(slices.Max(heights), r.loadClient.GetVerifiedHeight())
}
