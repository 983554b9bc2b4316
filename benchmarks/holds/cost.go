package main

import (
	"context"
	"fmt"
	"time"

	"nerova.example/ledger/benchmarks/internal/nodemetrics"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

func (b *benchmark) readCPUSeconds(ctx context.Context) (total float64, _ error) {
	for index := range validatorCount {
		seconds, err := nodemetrics.ReadValue(ctx, devnet.GetHomeDirectory(b.network.Directory, index), "process_cpu_seconds_total")
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}

// measureCalls returns the CPU time of one validator for one call, in µs.
func (b *benchmark) measureCalls(ctx context.Context, call func(ctx context.Context, index int) error) (float64, error) {
	startSeconds, err := b.readCPUSeconds(ctx)
	if err == nil {
		err = runCalls(ctx, call)
	}
	if err != nil {
		return 0, err
	}
	time.Sleep(time.Second) // Receipts precede the commit.
	endSeconds, err := b.readCPUSeconds(ctx)
	return (endSeconds - startSeconds) * 1e6 / validatorCount / float64(*count), err
}

func (b *benchmark) measureCost(ctx context.Context) error {
	for run := range 3 {
		paymentCost, err := b.measureCalls(ctx, func(ctx context.Context, index int) error { return b.payOnce(ctx, fmt.Sprint("inv-", run, "-"), index) })
		if err != nil {
			return err
		}
		holdCost, err := b.measureCalls(ctx, func(ctx context.Context, index int) error {
			reserved, err := b.reserve(ctx, fmt.Sprint("hold-", run, "-"), index, time.Time{})
			if _, payee := b.selectParties(index); err == nil {
				_, err = b.ledger.SettleHold(ctx, protocol.Address{}, hold.Settle{Hold: reserved.Hold}, payee)
			}
			return err
		})
		if err != nil {
			return err
		}
		fmt.Printf("payment %.1f µs, reservation and settlement %.1f µs, ratio %.2f\n", paymentCost, holdCost, holdCost/paymentCost)
	}
	return nil
}
