package api

import (
	"time"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
)

// Limits of one request or response.
const (
	maxHeaderSize        = 16 << 10
	maxRequestSize       = 4 << 20
	maxPublicRequestSize = 1 << 10
	maxBatchEntries      = 10_000
	// maxGRPCReplySize is the largest message that a gRPC client reads by default.
	maxGRPCReplySize = 4 << 20
	// maxBatchReplySize applies to the other protocols. It holds 10,000 receipts of 100 blocks.
	maxBatchReplySize = 8 << 20
	// maxPageBytes is the size after which a page takes no further element.
	maxPageBytes = 3 << 20
	// maxPageSize bounds the assets or transitions in a response.
	maxPageSize = 64
	// maxOutcomesPerResponse keeps a Settle response of one block under 400 KB.
	maxOutcomesPerResponse = 512
	// maxSettleResponseSize also bounds a response with the headers of many blocks.
	maxSettleResponseSize = 1 << 20
	// maxQueuedOutcomes is the number of unsent outcomes at which a Settle
	// stream stops reading requests.
	maxQueuedOutcomes = 1 << 16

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
	// maxFrameSize bounds the read buffer that each HTTP/2 connection keeps.
	maxFrameSize = 32 << 10
	// publicMemorySize is the budget of refusals and of requests that need no token.
	publicMemorySize      = 64 << 20
	idleConnectionTimeout = 2 * time.Minute
	// A frozen HTTP/2 client keeps its block streams for pingInterval + pingTimeout. The sum is
	// below the 30 s for which the SDKs retry, so its replacement gets those streams.
	pingInterval, pingTimeout = 10 * time.Second, 15 * time.Second
	// receiveWindowSize carries 50,000 transfers a second over a 250 ms round trip.
	receiveWindowSize = 3 << 20
)

// Limits bounds what one client can consume. A client is a name in the tokens
// file; without that file, all local callers are one client.
type Limits struct {
	// MaxMemorySize is the budget of all clients for calls, requests, pending entries and unread replies.
	MaxMemorySize int
	// FundedGrowth and UnfundedGrowth apply to the two counts of rules.Growth.
	FundedGrowth, UnfundedGrowth GrowthRate
	// FailureRate applies to a client whose credentials.ClientLimit has none. 0 is credentials.DefaultFailureRate.
	FailureRate uint32
	// MaxInFlight bounds the transactions whose final outcome has not been sent.
	MaxInFlight int
	// MaxBlockStreams is low because each stream reads the disk as fast as its client allows.
	MaxBlockStreams int
	// MaxParallelism bounds the batches of each admissionLane, the statement pages and the other
	// large replies of each readClass that the node works on at once, each separately. Further ones wait.
	MaxParallelism int
	// GetSpareCoreCount returns the CPU seconds per second, above 0, that the node can
	// afford now for the reads and unproductive entries of all clients.
	GetSpareCoreCount func() float64
	// ReservedCoreCount is the CPU seconds per second that paymentReads and liveReads each keep at a busy node.
	ReservedCoreCount float64
	// GetMaxConnections returns the number of connections of all callers together.
	GetMaxConnections func() int
	// MaxUnauthenticated bounds the connections that have not sent an authenticated
	// request. ReadTimeout bounds their lifetime.
	MaxUnauthenticated int
	// ReadTimeout bounds the time to receive a request other than Settle.
	ReadTimeout time.Duration
	// WriteTimeout ends a call whose client does not read a response.
	WriteTimeout time.Duration
	// HeartbeatInterval applies to a stream with pending entries, while there are few of those.
	HeartbeatInterval time.Duration
}

// NewDefaultLimits returns the limits of a node.
func NewDefaultLimits() Limits {
	meter := newHeadroomMeter()
	return Limits{
		MaxInFlight:   250_000, // 50,000 tx/s through a block gap of 5 s.
		MaxMemorySize: 512 << 20, MaxBlockStreams: 16,
		// Each of 10,000 payments a second can have its own key entry. The burst holds
		// five files of a million rows to new accounts.
		FundedGrowth:      GrowthRate{EntriesPerSecond: 10_000, BurstCount: 10_000_000},
		UnfundedGrowth:    GrowthRate{EntriesPerSecond: 100, BurstCount: 2_000},
		MaxParallelism:    max(1, parallel.WorkerCount()/2),
		GetSpareCoreCount: func() float64 { return meter.getHeadroom() * targetUtilization * float64(parallel.WorkerCount()) },
		ReservedCoreCount: float64(parallel.WorkerCount()) / 8,
		GetMaxConnections: computeMaxConnections, MaxUnauthenticated: maxConnections / 8,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second,
		HeartbeatInterval: 150 * time.Millisecond,
	}
}
