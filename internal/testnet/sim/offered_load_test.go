package sim

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

const (
	// loadStartAt follows the handshakes at genesis.
	loadStartAt = 4 * time.Second
	// drainDuration separates the last submission from the end of the fault phase.
	drainDuration = 10 * time.Second
	// loadStep separates two groups of submissions.
	loadStep = 20 * time.Millisecond
	// clientRetryDelay follows a node's answer that it is unavailable.
	clientRetryDelay = 500 * time.Millisecond
)

// newLoadedScenario returns a network on one protocol version. Its costs resemble
// those of the reference fleet, which decides about 40,000 transactions within 900 ms.
func newLoadedScenario(t *seededTest, validatorCount, version int, duration time.Duration, faulty ...behavior) *simulation {
	t.Helper()
	return newScenario(t, validatorCount, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.faultsEndAt, p.behaviors = version, version, loadStartAt+duration+drainDuration, faulty
		p.ingressTimePerByte, p.workTimePerTransaction = 30*time.Nanosecond, 6*time.Microsecond
	})
}

// offeredLoad is an open loop of clients. Latency runs from the scheduled submission to the first commit.
type offeredLoad struct {
	simulation *simulation
	// entryHosts holds each correct host about as often as its rank in a Zipf distribution requires.
	entryHosts       []*host
	pending, settled []loadSample
	refusedCount     int
}

type loadSample struct {
	id                   protocol.TransactionID
	scheduledAt, latency time.Duration
}

// offerLoad submits ratePerSecond payments for the duration of the scenario.
func offerLoad(s *simulation, ratePerSecond int) *offeredLoad {
	load, rank := &offeredLoad{simulation: s}, 0
	for _, candidate := range s.hosts {
		if !candidate.isByzantine {
			rank++
			load.entryHosts = append(load.entryHosts, slices.Repeat([]*host{candidate}, len(s.hosts)/rank)...)
		}
	}
	for submitAt := loadStartAt; submitAt < s.plan.faultsEndAt-drainDuration; submitAt += loadStep {
		s.scheduleAt(submitAt, func() {
			for range time.Duration(ratePerSecond) * loadStep / time.Second {
				load.submitPayment(s.newClient(), s.createPayment(1, longValidity), submitAt)
			}
		})
	}
	load.collectSettled()
	return load
}

func (l *offeredLoad) submitPayment(client random, payment *protocol.Transaction, scheduledAt time.Duration) {
	switch p := drawElement(client, l.entryHosts...).process; {
	case p == nil || p.isPaused() || !p.isCurrent():
		l.simulation.scheduleAfter(clientRetryDelay, func() { l.submitPayment(client, payment, scheduledAt) })
	case p.pool.Add(payment, nil) != nil:
		l.refusedCount++
	default:
		l.pending = append(l.pending, loadSample{id: payment.ID(), scheduledAt: scheduledAt})
	}
}

func (l *offeredLoad) collectSettled() {
	s := l.simulation
	if s.ledger.committedAt >= s.now-loadStep {
		l.pending = slices.DeleteFunc(l.pending, func(sample loadSample) bool {
			if s.ledger.isExecuted[sample.id] {
				sample.latency = s.ledger.committedAt - sample.scheduledAt
				l.settled = append(l.settled, sample)
			}
			return s.ledger.isExecuted[sample.id]
		})
	}
	s.scheduleAfter(loadStep, l.collectSettled)
}

// runUntilSettled runs the schedule, and requires that every admitted payment commits.
func (l *offeredLoad) runUntilSettled(t *seededTest) {
	t.Helper()
	result, err := l.simulation.run(t.Context())
	require.NoError(t, err)
	t.requireNoViolation(result)
	require.Zero(t, len(l.pending), "payments are unsettled; those that settled have a p99 of %s", l.computeP99(loadStartAt))
}

// computeP99 covers the payments that were scheduled at startAt or later.
func (l *offeredLoad) computeP99(startAt time.Duration) time.Duration {
	var latencies []time.Duration
	for _, sample := range l.settled {
		if sample.scheduledAt >= startAt {
			latencies = append(latencies, sample.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Round(time.Millisecond)
}

// findLastExcess returns when the last payment with a latency above limit was scheduled.
func (l *offeredLoad) findLastExcess(limit time.Duration) (scheduledAt time.Duration) {
	for _, sample := range l.settled {
		if sample.latency > limit {
			scheduledAt = max(scheduledAt, sample.scheduledAt)
		}
	}
	return scheduledAt
}
