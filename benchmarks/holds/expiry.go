package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// releases describes the blocks until -count holds were released.
type releases struct {
	timesMs []uint64
	// countsByDelay counts the holds by the number of their block among those after their deadline.
	countsByDelay                           map[int]int
	maxPerBlock, failureCount, failedRounds int
}

func (b *benchmark) followReleases(ctx context.Context, fromHeight uint64) (releases, error) {
	r, releasedCount := releases{countsByDelay: map[int]int{}}, 0
	for block, err := range b.ledger.StreamBlocks(ctx, client.BlockRange{From: fromHeight}) {
		if err != nil {
			return r, err
		}
		r.timesMs, r.failedRounds = append(r.timesMs, block.Header.TimeMs), r.failedRounds+int(block.Certificate.Round)
		previousCount := releasedCount
		for index, transaction := range block.Transactions {
			if transaction.Format() != (hold.Expire{}).Format() {
				continue
			} else if block.Results[index].Code != protocol.ResultSucceeded {
				r.failureCount++
				continue
			}
			decoded, _ := payment.Decode(transaction.Body()) // It has executed.
			r.countsByDelay[len(r.timesMs)-sort.Search(len(r.timesMs), func(index int) bool { return r.timesMs[index] > decoded.Hold.DeadlineMs })]++
			releasedCount++
		}
		if r.maxPerBlock = max(r.maxPerBlock, releasedCount-previousCount); releasedCount == *count {
			break
		}
	}
	return r, nil
}

func (b *benchmark) measureDelay(ctx context.Context) error {
	for downCount := range 2 {
		fromHeight, startTime := max(1, b.ledger.GetVerifiedHeight()), time.Now()
		err := runCalls(ctx, func(ctx context.Context, index int) error {
			_, err := b.reserve(ctx, fmt.Sprint("delay-", downCount, "-"), index, startTime.Add(8*time.Second+rand.N(15*time.Second)))
			return err
		})
		if err == nil && downCount > 0 {
			err = b.applyAction(scenario.Kill, validatorCount-1)
		}
		if err != nil {
			return err
		}
		r, err := b.followReleases(ctx, fromHeight+1)
		if err != nil {
			return err
		}
		fmt.Printf("%d validators down: holds by block after the deadline %v, %d failed expiries\n", downCount, r.countsByDelay, r.failureCount)
	}
	return nil
}

func (b *benchmark) measureBacklog(ctx context.Context) error {
	deadline := time.Now().Add(*lifetime)
	err := runCalls(ctx, func(ctx context.Context, index int) error {
		_, err := b.reserve(ctx, "backlog-", index, deadline.Add(-rand.N(2*time.Second)))
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("the halt begins %s before the deadline\n", time.Until(deadline).Round(time.Second))
	if err := b.applyAction(scenario.Pause, 0, 1, 2, 3); err != nil {
		return err
	}
	time.Sleep(time.Until(deadline) + time.Second)
	if err := b.applyAction(scenario.Resume, 0, 1, 2, 3); err != nil {
		return err
	}
	paymentContext, stopPayments := context.WithCancel(ctx)
	defer stopPayments()
	startTime, latenciesChannel := time.Now(), make(chan []uint64)
	go func() { latenciesChannel <- b.payInSequence(paymentContext) }()
	r, err := b.followReleases(ctx, b.ledger.GetVerifiedHeight()+1)
	if stopPayments(); err != nil {
		return err
	}
	var gapsMs []uint64
	for index := 1; index < len(r.timesMs); index++ {
		if r.timesMs[index-1] > uint64(deadline.UnixMilli()) {
			gapsMs = append(gapsMs, r.timesMs[index]-r.timesMs[index-1])
		}
	}
	fmt.Printf("released in %s, at most %d in a block, with %d failed expiries and %d failed rounds\nblock gaps: %s\npayments: %s\n",
		time.Since(startTime).Round(time.Second), r.maxPerBlock, r.failureCount, r.failedRounds, describeDurations(gapsMs), describeDurations(<-latenciesChannel))
	return nil
}

// payInSequence returns the latencies of one payment after another, until ctx ends.
func (b *benchmark) payInSequence(ctx context.Context) (latenciesMs []uint64) {
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(rand.N(time.Duration(*blockIntervalMs) * time.Millisecond))
		startTime := time.Now()
		if err := b.payOnce(ctx, "probe-", index); err == nil {
			latenciesMs = append(latenciesMs, uint64(time.Since(startTime).Milliseconds()))
		} else if ctx.Err() == nil {
			fmt.Println(err)
		}
	}
	return latenciesMs
}

func describeDurations(durationsMs []uint64) string {
	if slices.Sort(durationsMs); len(durationsMs) == 0 {
		return "none"
	}
	getPercentile := func(percent int) uint64 { return durationsMs[(len(durationsMs)-1)*percent/100] }
	return fmt.Sprintf("%d, median %d ms, p99 %d ms, maximum %d ms", len(durationsMs), getPercentile(50), getPercentile(99), getPercentile(100))
}
