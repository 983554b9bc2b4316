package api

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

// quota is what remains of one client's Limits.
type quota struct {
	memory                       account
	connections                  connectionAccount
	inFlight, blockStreams       nonblockingSemaphore
	blockLookups                 nonblockingSemaphore
	statementSlots               *semaphore.Weighted
	fundedGrowth, unfundedGrowth *rate.Limiter
	reads                        [readClassCount]readShare
	// submissions admit transactions, and lookups admit IDs.
	submissions, lookups admissionLanes
	heartbeatDebt        *cpuDebt
	signatures           signatureTrust
	usage                usageMeter
	// reservedCount is the number of transactions that are in flight but not admitted yet.
	reservedCount atomic.Int64
}

func newQuota(limits Limits, memory, connections *budget, cpu *cpuLimiters) *quota {
	reads := cpu.newReadShares(limits.MaxParallelism)
	cpuShare := reads[bulkReads].cpu
	return &quota{
		usage:  usageMeter{defaultFailureRate: limits.FailureRate, limit: credentials.ClientLimit{FailureRate: limits.FailureRate}.ApplyDefaults()},
		memory: account{budget: memory}, connections: connectionAccount{account: account{budget: connections}},
		inFlight: nonblockingSemaphore{limit: limits.MaxInFlight}, blockStreams: nonblockingSemaphore{limit: limits.MaxBlockStreams},
		blockLookups: nonblockingSemaphore{limit: limits.MaxBlockStreams},
		fundedGrowth: limits.FundedGrowth.newLimiter(), unfundedGrowth: limits.UnfundedGrowth.newLimiter(),
		statementSlots: semaphore.NewWeighted(int64(limits.MaxParallelism)),
		reads:          reads, heartbeatDebt: &cpuDebt{account: cpuShare},
		submissions: newAdmissionLanes(limits.MaxParallelism, cpuShare), lookups: newAdmissionLanes(limits.MaxParallelism, cpuShare),
	}
}

// nonblockingSemaphore may grant a part of a request.
type nonblockingSemaphore struct {
	mutex       sync.Mutex
	limit, used int
}

func (s *nonblockingSemaphore) acquire(count int) (grantedCount int) {
	return s.acquireWithin(count, func(int) int { return s.limit })
}

// acquireWithin also applies the limit that computeLimit derives from the current use.
func (s *nonblockingSemaphore) acquireWithin(count int, computeLimit func(used int) int) (grantedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	grantedCount = max(0, min(count, min(s.limit, computeLimit(s.used))-s.used))
	s.used += grantedCount
	return grantedCount
}

func (s *nonblockingSemaphore) getUsedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used
}

func (s *nonblockingSemaphore) release(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used -= count
}

func newOverloadRefusal(limit int, unit string) *protocol.Refusal {
	refusal := protocol.NewRefusal(protocol.RefusalOverloaded, "client has reached its limit of %d %s", limit, unit)
	refusal.RetryAfter = overloadRetryDelay
	return refusal
}
