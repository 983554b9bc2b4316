package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const (
	// clockSampleLifetime bounds the effect of the local clock's drift.
	clockSampleLifetime = 10 * time.Minute
	// maxClockStep is the difference between wall and monotonic time that invalidates
	// a sample. Monotonic time omits the periods in which the machine was suspended.
	maxClockStep = 5 * time.Second
	// maxSampleLag is how far a header may be behind the estimate before the next one is awaited.
	maxSampleLag = 30 * time.Second
)

// blockClock estimates block time as that of a verified header plus the monotonic
// time since its arrival. A node can make the estimate too early, but not too late.
type blockClock struct {
	mutex     sync.Mutex
	blockTime time.Time
	sampledAt time.Time
	// synchronizedAt is when the last synchronization began. Its end closes synchronized.
	synchronizedAt time.Time
	synchronized   chan struct{}
	// isOffline means that no node answered the last synchronization.
	isOffline atomic.Bool
	// confirmedAt is when most endpoints last contributed to the estimate, which then overrules the local clock.
	confirmedAt  atomic.Pointer[time.Time]
	confirmation singleflight.Group
}

// estimateTime returns the block time at the local time now, or now itself without a valid sample.
func (b *blockClock) estimateTime(now time.Time) (estimate time.Time, hasSample bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.extrapolateSample(now)
}

func (b *blockClock) extrapolateSample(now time.Time) (estimate time.Time, hasSample bool) {
	age := now.Sub(b.sampledAt)
	if b.sampledAt.IsZero() || (now.Round(0).Sub(b.sampledAt)-age).Abs() > maxClockStep {
		return now, false
	}
	return b.blockTime.Add(age), true
}

func (b *blockClock) addSample(blockTime, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A slightly earlier sample corrects drift. A much earlier one is an old header.
	if estimate, hasSample := b.extrapolateSample(now); !hasSample || blockTime.After(estimate.Add(-now.Sub(b.sampledAt)/100)) {
		b.blockTime, b.sampledAt = blockTime, now
	}
}

// raiseEstimate follows a jump of block time, as after a halt. Unlike a sample,
// blockTime may be that of any verified header.
func (b *blockClock) raiseEstimate(blockTime, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if estimate, hasSample := b.extrapolateSample(now); hasSample && blockTime.After(estimate) {
		b.blockTime, b.sampledAt = blockTime, now
	}
}

// startSynchronization runs synchronize unless one began within minInterval.
// It returns a channel that closes when the latest one ends.
func (b *blockClock) startSynchronization(minInterval time.Duration, synchronize func() (hasSample bool)) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.synchronizedAt) >= minInterval || time.Since(b.synchronizedAt.Round(0)).Abs() >= minInterval {
		synchronized := make(chan struct{})
		b.synchronizedAt, b.synchronized = time.Now(), synchronized
		go func() {
			defer close(synchronized)
			b.isOffline.Store(!synchronize())
		}()
	}
	return b.synchronized
}

// EstimateBlockTime returns the network's current time, against which expiries are
// checked. The first call reads a header, unless Connect has. While no node supplies
// one, it returns the local time, and later calls do not wait for the next attempt.
func (c *Client) EstimateBlockTime(ctx context.Context) time.Time {
	clock := &c.verifier.clock
	switch _, hasSample := clock.estimateTime(time.Now()); {
	case hasSample:
		clock.startSynchronization(clockSampleLifetime, c.sampleBlockTime)
	case clock.isOffline.Load():
		clock.startSynchronization(c.config.computeCallTimeout(), c.sampleBlockTime)
	default:
		c.waitForClockSample(ctx)
	}
	estimate, _ := clock.estimateTime(time.Now())
	return estimate
}

func (c *Client) waitForClockSample(ctx context.Context) {
	select {
	case <-c.verifier.clock.startSynchronization(c.config.computeCallTimeout(), c.sampleBlockTime):
	case <-time.After(2 * c.config.computeCallTimeout()):
		c.verifier.clock.isOffline.Store(true)
	case <-ctx.Done():
	}
}

// sampleBlockTime returns after the first sample if the clock agrees with it. Slower nodes still add theirs.
func (c *Client) sampleBlockTime() (hasSample bool) {
	clock, minHeight := &c.verifier.clock, c.GetVerifiedHeight()
	expected, _ := clock.estimateTime(time.Now())
	samples := runSurvey(c.ctx, c.config.newSurvey(c.dispatcher.orderCandidates(requestOptions{})), func(e *endpoint) (clockSample, error) {
		sample, err := c.fetchClockSample(e, minHeight)
		if err == nil && expected.Sub(sample.blockTime) <= maxSampleLag {
			clock.addSample(sample.blockTime, sample.receivedAt)
		}
		return sample, err
	})
	if len(samples) > 0 && expected.Sub(samples[0].blockTime) > maxSampleLag {
		c.confirmBlockTime(c.ctx, samples[0].height)
		clock.addSample(samples[0].blockTime, samples[0].receivedAt)
	}
	return len(samples) > 0
}

// confirmBlockTime follows an old header at height. Its node is faulty, the local clock is ahead or a
// halt has just ended. In each case the latest successor that any endpoint supplies is right.
func (c *Client) confirmBlockTime(ctx context.Context, height uint64) {
	clock := &c.verifier.clock
	done := clock.confirmation.DoChan("", func() (any, error) {
		all := c.config.newSurvey(c.endpoints)
		all.groupSize, all.requiredCount, all.awaitsOthers = len(c.endpoints), len(c.endpoints)/2+1, true
		samples := runSurvey(c.ctx, all, func(e *endpoint) (clockSample, error) { return c.fetchClockSample(e, height+1) })
		for _, sample := range samples {
			clock.addSample(sample.blockTime, sample.receivedAt)
		}
		if len(samples) >= max(all.requiredCount, 2) {
			clock.confirmedAt.Store(new(time.Now()))
		}
		return struct{}{}, nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// measureAge returns the age of a block by the estimate or, unless that is confirmed, by the local clock if it is later.
func (b *blockClock) measureAge(header protocol.Header) (age time.Duration, isConfirmed bool) {
	now, confirmedAt, blockTime := time.Now(), b.confirmedAt.Load(), time.UnixMilli(int64(header.TimeMs))
	estimate, hasSample := b.estimateTime(now)
	if hasSample && confirmedAt != nil && now.Sub(*confirmedAt) < clockSampleLifetime {
		return estimate.Sub(blockTime), true
	}
	return max(estimate.Sub(blockTime), now.Sub(blockTime)), false
}

// checkAge requires that header, which a node presents as its latest, is within Config.MaxStateAge.
func (c *Client) checkAge(ctx context.Context, header protocol.Header) error {
	age, isConfirmed := c.verifier.clock.measureAge(header)
	if age > c.config.MaxStateAge && !isConfirmed && len(c.endpoints) > 1 {
		c.confirmBlockTime(ctx, header.Height)
		age, _ = c.verifier.clock.measureAge(header)
	}
	if age > c.config.MaxStateAge {
		return fmt.Errorf("state at height %d is %s old, expected at most %s; if the local clock is wrong, correct it or list more nodes",
			header.Height, age.Round(time.Second), c.config.MaxStateAge)
	}
	return nil
}

type clockSample struct {
	height                uint64
	blockTime, receivedAt time.Time
}

func (c *Client) fetchLatestHeader(ctx context.Context, e *endpoint, minHeight uint64) (block *protocol.CertifiedHeader, receivedAt time.Time, err error) {
	// Any state proof has the latest header, and only a current node returns one.
	response, err := callWithTimeout(ctx, &c.config, e.service.GetState, &nerovav1.GetStateRequest{Key: protocol.Hash{}.String(), MinHeight: minHeight})
	if err != nil {
		return nil, receivedAt, err
	}
	receivedAt = time.Now()
	// The time of genesis is arbitrary.
	block, err = c.verifier.verifyStateHeader(ctx, e, response.GetProof().GetCertifiedHeader(), max(1, minHeight))
	return block, receivedAt, err
}

func (c *Client) fetchClockSample(e *endpoint, minHeight uint64) (clockSample, error) {
	block, receivedAt, err := c.fetchLatestHeader(c.ctx, e, minHeight)
	if err != nil {
		return clockSample{}, err
	}
	return clockSample{block.Header.Height, time.UnixMilli(int64(block.Header.TimeMs)), receivedAt}, nil
}
