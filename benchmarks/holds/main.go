// Command holds measures holds on a local network of four validators. docs/holds.md has the results.
//
//	cost     the validators' CPU time for a payment with an ID, and for a reservation with its settlement
//	delay    how many blocks after their deadlines holds are released, with all validators and with one down
//	backlog  the pace of blocks, and the latency of payments, after a halt in which -count holds expired
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const validatorCount, accountCount, maxPendingCount = 4, 10_000, 20_000

var (
	directory        = flag.String("directory", "", "new directory of the network")
	releaseDirectory = flag.String("release-directory", "bin", "directory of the release binaries")
	count            = flag.Int("count", 100_000, "number of holds")
	blockIntervalMs  = flag.Uint64("block-interval-ms", 1000, "block_interval_ms")
	lifetime         = flag.Duration("lifetime", 2*time.Minute, "time from the first reservation of a backlog to its deadline")
)

type benchmark struct {
	network *devnet.Network
	ledger  *client.Client
	keys    []*protocol.PrivateKey
}

func main() {
	flag.Parse()
	measure := map[string]func(*benchmark, context.Context) error{
		"cost": (*benchmark).measureCost, "delay": (*benchmark).measureDelay, "backlog": (*benchmark).measureBacklog,
	}[flag.Arg(0)]
	if measure == nil {
		log.Fatalf("the argument is %q, expected cost, delay or backlog", flag.Arg(0))
	} else if err := runBenchmark(context.Background(), measure); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, measure func(*benchmark, context.Context) error) (err error) {
	var b benchmark
	plan := scenario.New(validatorCount, scenario.LatestRelease)
	plan.BlockIntervalMs = *blockIntervalMs
	accounts := loadgen.TraceHeader{Accounts: accountCount, Assets: 1, InitialBalance: protocol.NewAmount(1e9)}
	b.network, err = devnet.CreateNetwork(ctx, devnet.Specification{Scenario: plan, FillerCount: 1_000_000, Accounts: accounts},
		devnet.Options{Directory: *directory, ReleaseDirectory: *releaseDirectory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.network.Close()) }()
	if err := b.network.Start(); err != nil {
		return err
	} else if err := b.network.WaitUntilVoting(ctx, time.Now().Add(time.Minute)); err != nil {
		return err
	} else if b.ledger, err = b.network.NewClient(); err != nil {
		return err
	}
	for index := range uint64(accountCount) {
		b.keys = append(b.keys, loadgen.DeriveKey(index))
	}
	return measure(&b, ctx)
}

// selectParties returns two distinct accounts for the operation with index.
func (b *benchmark) selectParties(index int) (payer, payee *protocol.PrivateKey) {
	payerIndex := index * 7919 % accountCount
	return b.keys[payerIndex], b.keys[(payerIndex+1+index%(accountCount-1))%accountCount]
}

func (b *benchmark) payOnce(ctx context.Context, prefix string, index int) error {
	payer, payee := b.selectParties(index)
	transfer := protocol.Transfer{To: payee.PublicKey().Address(), Amount: protocol.NewAmount(1)}
	result, err := b.ledger.PayOnce(ctx, client.Payment{ID: fmt.Sprint(prefix, index), Operation: transfer, Reference: "Invoice of January 2027"}, payer)
	if err == nil && !result.IsPaid {
		err = fmt.Errorf("payment %d has the result %s", index, result.Receipt.Result.Code)
	}
	return err
}

func (b *benchmark) reserve(ctx context.Context, prefix string, index int, deadline time.Time) (client.HoldResult, error) {
	payer, payee := b.selectParties(index)
	return b.ledger.Reserve(ctx, client.Reservation{
		ID: fmt.Sprint(prefix, index), Transfer: protocol.Transfer{To: payee.PublicKey().Address(), Amount: protocol.NewAmount(1)},
		Reference: "Invoice of January 2027", Duration: time.Hour, Deadline: deadline,
	}, payer)
}

// runCalls makes -count calls, of which maxPendingCount are concurrent. It repeats those that a node sheds.
func runCalls(ctx context.Context, call func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(*count, maxPendingCount) {
		group.Go(func() (err error) {
			for index := int(startedCount.Add(1)); index <= *count && err == nil; index = int(startedCount.Add(1)) {
				for err = call(ctx, index); client.GetRefusalCode(err) == protocol.RefusalOverloaded; err = call(ctx, index) {
					time.Sleep(time.Second)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (b *benchmark) applyAction(action scenario.Action, indexes ...int) error {
	return b.network.ApplyEvent(scenario.Event{Action: action, Target: scenario.Target{Validators: indexes}})
}
