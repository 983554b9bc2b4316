// Command retention pays IDs at a constant rate on a local network with a short retention, and prints the
// size of the state, the latency and the longest block gap of each period. journal/payment-records.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/benchmarks/internal/nodemetrics"
	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const validatorCount, accountCount, seed = 4, 10_000, 1

var (
	directory        = flag.String("directory", "", "new directory of the network")
	releaseDirectory = flag.String("release-directory", "bin", "directory of the release binaries")
	fillerCount      = flag.Uint64("filler-balances", 1_000_000, "number of unused balances in the state")
	rate             = flag.Float64("rate", 3000, "payments per second")
	retention        = flag.Duration("retention", 30*time.Second, "payment_retention_ms")
	duration         = flag.Duration("duration", 3*time.Minute, "length of the load")
	period           = flag.Duration("period", 15*time.Second, "time between two lines of output")
	isPermanent      = flag.Bool("permanent", false, "omit the creation time, as a control")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	plan := scenario.New(validatorCount, scenario.LatestRelease)
	network, err := devnet.CreateNetwork(ctx, devnet.Specification{
		Scenario: plan, Seed: seed, FillerCount: *fillerCount,
		Accounts: loadgen.TraceHeader{Accounts: accountCount, Assets: 1, InitialBalance: protocol.NewAmount(1e9)},
	}, devnet.Options{Directory: *directory, ReleaseDirectory: *releaseDirectory})
	if err != nil {
		return err
	}
	defer network.Close()
	if err := network.Start(); err != nil {
		return err
	} else if err := network.WaitUntilVoting(ctx, time.Now().Add(time.Minute)); err != nil {
		return err
	}
	ledger, err := network.NewClient()
	if err != nil {
		return err
	} else if err := enactRetention(ctx, ledger); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var meter periodMeter
	go meter.followBlocks(ctx, ledger)
	go meter.sendPayments(ctx, ledger)
	fmt.Println("seconds  paid  failed  p99_ms  max_block_gap_ms  state_mb")
	for elapsed, ticks := *period, time.Tick(*period); elapsed <= *duration; elapsed += *period {
		<-ticks
		stateSize, err := nodemetrics.ReadValue(ctx, devnet.GetHomeDirectory(network.Directory, 0), "nerova_state_size_bytes")
		if err != nil {
			return err
		}
		meter.printPeriod(elapsed, stateSize)
	}
	return nil
}

func enactRetention(ctx context.Context, ledger *client.Client) error {
	var operation protocol.Operation = protocol.Propose{Actions: []protocol.Action{protocol.SetPaymentRetention{RetentionMs: uint64(retention.Milliseconds())}}}
	for index := range 2*validatorCount/3 + 1 {
		transaction, err := ledger.Sign(operation, devnet.DeriveValidatorKey(seed, index))
		if err != nil {
			return err
		}
		if receipt, err := ledger.Submit(ctx, transaction); err != nil {
			return err
		} else if receipt.Result.Code != protocol.ResultSucceeded {
			return fmt.Errorf("validator %d: the result of the proposal is %s", index, receipt.Result.Code)
		}
		if index == 0 {
			operation = protocol.Approve{ProposalID: protocol.ComputeProposalID(transaction.ID())}
		}
	}
	return nil
}

// periodMeter collects what happened since the last line of output.
type periodMeter struct {
	mutex         sync.Mutex
	latencies     []time.Duration
	failureCount  int
	maxBlockGapMs uint64
}

func (m *periodMeter) sendPayments(ctx context.Context, ledger *client.Client) {
	keys := make([]*protocol.PrivateKey, accountCount)
	for index := range keys {
		keys[index] = loadgen.DeriveKey(uint64(index))
	}
	for sequence, startTime := 0, time.Now(); ctx.Err() == nil; sequence++ {
		dueTime := startTime.Add(time.Duration(float64(sequence) / *rate * float64(time.Second)))
		time.Sleep(time.Until(dueTime))
		transfer := protocol.Transfer{To: keys[rand.IntN(accountCount)].PublicKey().Address(), Amount: protocol.NewAmount(1)}
		call := client.Payment{ID: fmt.Sprint("inv-", sequence), Operation: transfer}
		if !*isPermanent {
			call.CreatedAt = dueTime
		}
		go func() {
			result, _ := ledger.PayOnce(ctx, call, keys[rand.IntN(accountCount)]) // An error leaves IsPaid false.
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if result.IsPaid {
				m.latencies = append(m.latencies, time.Since(dueTime))
			} else {
				m.failureCount++
			}
		}()
	}
}

func (m *periodMeter) followBlocks(ctx context.Context, ledger *client.Client) {
	var previousMs uint64
	for block, err := range ledger.StreamBlocks(ctx, client.BlockRange{From: ledger.GetVerifiedHeight(), HeadersOnly: true}) {
		if err != nil {
			if ctx.Err() == nil {
				log.Print(err)
			}
			return
		}
		m.mutex.Lock()
		if previousMs != 0 {
			m.maxBlockGapMs = max(m.maxBlockGapMs, block.Header.TimeMs-previousMs)
		}
		m.mutex.Unlock()
		previousMs = block.Header.TimeMs
	}
}

func (m *periodMeter) printPeriod(elapsed time.Duration, stateSize float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var p99 time.Duration
	if slices.Sort(m.latencies); len(m.latencies) > 0 {
		p99 = m.latencies[len(m.latencies)*99/100]
	}
	fmt.Printf("%7.0f %6d %6d %7d %17d %9.1f\n", elapsed.Seconds(), len(m.latencies), m.failureCount, p99.Milliseconds(), m.maxBlockGapMs, stateSize/1e6)
	m.latencies, m.failureCount, m.maxBlockGapMs = nil, 0, 0
}
