package api

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

// Limits of one request or response.
const (
	maxHeaderSize   = 16 << 10
	maxRequestSize  = 4 << 20
	maxBatchEntries = 10_000
	// maxPageSize bounds the assets or transitions in a response.
	maxPageSize = 64
	// maxOutcomesPerResponse keeps a Settle response of one block under 400 KB.
	maxOutcomesPerResponse = 512
	// maxQueuedOutcomes is the number of unsent outcomes at which a Settle
	// stream stops reading requests.
	maxQueuedOutcomes = 1 << 16
	// It also stops while the client has maxQueuedSize bytes waiting for admission.
	maxQueuedSize = 64 << 20

	defaultWaitTimeout = 30 * time.Second
	maxWaitTimeout     = protocol.MaxValidityMs*time.Millisecond + time.Minute
	// minHeightTimeout bounds the wait for the min_height of a read.
	minHeightTimeout   = 3 * time.Second
	overloadRetryDelay = 250 * time.Millisecond
)

// Limits of the connections.
const (
	maxConnections          = 1 << 14
	maxStreamsPerConnection = 1024
	idleConnectionTimeout   = 2 * time.Minute
	// receiveWindowSize carries 50,000 transfers a second over a 250 ms round trip.
	receiveWindowSize = 3 << 20
)

// Limits bounds what one client can consume. A client is a name in the tokens
// file; without that file, all local callers are one client.
type Limits struct {
	// MaxInFlight bounds the entries whose final outcome has not been sent.
	MaxInFlight int
	// MaxRequests bounds the calls in progress, streams included.
	MaxRequests int
	// MaxBlockStreams is low because each stream holds a block in memory.
	MaxBlockStreams   int
	RequestsPerSecond int
	// MaxParallelism bounds the large batches, and separately the statement pages,
	// that the node works on at once. Further ones wait.
	MaxParallelism int
	// GetHeadroom returns the fraction, above 0 and up to 1, of the rates of reads and
	// of unproductive entries that the node can afford now.
	GetHeadroom func() float64
	// MaxConnections is below the node's limit, which one client thus cannot reach.
	MaxConnections int
	// MaxUnauthenticated and MaxUnauthenticatedPerAddress bound the connections
	// that have not presented a token. ReadTimeout bounds their lifetime.
	MaxUnauthenticated, MaxUnauthenticatedPerAddress int
	// ReadTimeout bounds the time to receive a request other than Settle.
	ReadTimeout time.Duration
	// WriteTimeout ends a call whose client does not read a response.
	WriteTimeout time.Duration
	// HeartbeatInterval is the longest silence of a stream with pending entries.
	HeartbeatInterval time.Duration
}

// NewDefaultLimits returns the limits of a node.
func NewDefaultLimits() Limits {
	return Limits{
		MaxInFlight: 250_000, // 50,000 tx/s through a block gap of 5 s.
		MaxRequests: 1 << 14, MaxBlockStreams: 16,
		// These two keep one client below about half of the node's CPU time.
		RequestsPerSecond: 1500 * parallel.WorkerCount(), MaxParallelism: max(1, parallel.WorkerCount()/2),
		GetHeadroom:    newHeadroomMeter().getHeadroom,
		MaxConnections: maxConnections * 3 / 4, MaxUnauthenticated: maxConnections / 8, MaxUnauthenticatedPerAddress: 512,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second,
		// Above the block interval, so that a busy stream needs no heartbeat.
		HeartbeatInterval: 1250 * time.Millisecond,
	}
}

// quota is what remains of one client's Limits.
type quota struct {
	inFlight, requests, blockStreams, connections allowance
	admissionSlots, statementSlots                *semaphore.Weighted
	// unproductiveRate counts microseconds of CPU time.
	requestRate, readRate, unproductiveRate *rate.Limiter
	getHeadroom                             func() float64
	// reservedCount is the number of transactions that are in flight but not admitted yet.
	reservedCount atomic.Int64
	// queuedSize bounds the bytes of those that Settle streams have queued.
	queuedSize *semaphore.Weighted
}

func newQuota(limits Limits) *quota {
	unproductiveMicroseconds := limits.MaxParallelism * int(time.Second/time.Microsecond)
	return &quota{
		inFlight: allowance{limit: limits.MaxInFlight}, requests: allowance{limit: limits.MaxRequests},
		blockStreams: allowance{limit: limits.MaxBlockStreams}, connections: allowance{limit: limits.MaxConnections},
		admissionSlots:   semaphore.NewWeighted(int64(limits.MaxParallelism)),
		statementSlots:   semaphore.NewWeighted(int64(limits.MaxParallelism)),
		requestRate:      rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), limits.RequestsPerSecond),
		readRate:         rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), limits.RequestsPerSecond),
		unproductiveRate: rate.NewLimiter(rate.Limit(unproductiveMicroseconds), unproductiveMicroseconds),
		getHeadroom:      limits.GetHeadroom, queuedSize: semaphore.NewWeighted(maxQueuedSize),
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
