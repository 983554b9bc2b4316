package api

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"nerova.example/ledger/protocol"
)

// quota is what remains of one client's Limits.
type quota struct {
	memory                                    account
	connections                               connectionAccount
	inFlight, blockStreams                    allowance
	admissionSlots, statementSlots, pageSlots *semaphore.Weighted
	fundedGrowth, unfundedGrowth              *rate.Limiter
	cpu                                       *cpuAccount
	// reservedCount is the number of transactions that are in flight but not admitted yet.
	reservedCount atomic.Int64
}

func newQuota(limits Limits, memory, connections *budget, cpu *cpuLimiter) *quota {
	return &quota{
		memory: account{budget: memory}, connections: connectionAccount{account: account{budget: connections}},
		inFlight: allowance{limit: limits.MaxInFlight}, blockStreams: allowance{limit: limits.MaxBlockStreams},
		fundedGrowth: limits.FundedGrowth.newLimiter(), unfundedGrowth: limits.UnfundedGrowth.newLimiter(),
		pageSlots:      semaphore.NewWeighted(int64(limits.MaxParallelism)),
		admissionSlots: semaphore.NewWeighted(int64(limits.MaxParallelism)),
		statementSlots: semaphore.NewWeighted(int64(limits.MaxParallelism)),
		cpu:            cpu.newAccount(),
	}
}

// allowance is a semaphore that never blocks and may grant part of a request.
type allowance struct {
	mutex       sync.Mutex
	limit, used int
}

func (a *allowance) acquire(count int) (grantedCount int) {
	return a.acquireWithin(count, func(int) int { return a.limit })
}

// acquireWithin also applies the limit that computeLimit derives from the current use.
func (a *allowance) acquireWithin(count int, computeLimit func(used int) int) (grantedCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	grantedCount = max(0, min(count, min(a.limit, computeLimit(a.used))-a.used))
	a.used += grantedCount
	return grantedCount
}

func (a *allowance) getUsedCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.used
}

func (a *allowance) release(count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used -= count
}

func newOverloadRefusal(limit int, unit string) *protocol.Refusal {
	refusal := protocol.NewRefusal(protocol.RefusalOverloaded, "client has reached its limit of %d %s", limit, unit)
	refusal.RetryAfter = overloadRetryDelay
	return refusal
}
