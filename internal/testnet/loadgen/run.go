package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const defaultDrainTimeout = 30 * time.Second

// DefaultSignAheadCount is the default of Config.SignAheadCount.
const DefaultSignAheadCount = 1 << 17

// Client is the part of *client.Client that a run uses.
type Client interface {
	SubmitAsync(ctx context.Context, transaction *protocol.Transaction, done func(*protocol.Receipt, error), options ...client.Option)
	StreamBlocks(ctx context.Context, blocks client.BlockRange, options ...client.Option) iter.Seq2[*client.Block, error]
	GetBalance(ctx context.Context, address protocol.Address, asset protocol.AssetID, options ...client.Option) (*client.Balance, error)
}

// Config describes one client machine's part in a run.
type Config struct {
	Trace  *Trace
	Client Client
	// LightClient, if set, sends the lines of isLightLine, and
	// ResubmissionClient, if set, sends the resubmissions.
	LightClient, ResubmissionClient Client
	// OpenPayer returns the client for the payment IDs that try endpoint first. Only a trace with payment IDs needs it.
	OpenPayer func(endpoint int) (Payer, error)
	// NodeCount is the number of Client's endpoints. Node n of the trace is
	// endpoint n modulo NodeCount; lines without a node are spread evenly.
	NodeCount int
	Genesis   protocol.Hash
	// GenesisVersion selects the format of the keyed lines.
	GenesisVersion protocol.Version
	// StartTime is zero on the trace clock, the same on every machine.
	StartTime time.Time
	// IsSelected picks this machine's lines; nil picks all. Across machines it
	// must pick each line exactly once. The first line with a payment ID decides for all of them.
	IsSelected  func(line uint64, node int) bool
	HistoryPath string
	// ReadsBalances adds proven balance reads to the background readers.
	ReadsBalances bool
	// MinDuration keeps the readers going even if the trace ends earlier.
	MinDuration time.Duration
	// DrainTimeout is how long lines may stay unanswered after both the trace and
	// MinDuration have ended. Zero means 30 s.
	DrainTimeout time.Duration
	// SignAheadCount is the number of lines, of about 500 bytes each, that are signed
	// before they are due. A burst above the machine's signing rate must fit in it.
	SignAheadCount uint32
	// Stop, once closed, ends the trace early and starts DrainTimeout. The
	// history omits the lines that were not sent.
	Stop <-chan struct{}
	// Progress is optional.
	Progress *Progress
}

// Progress counts lines while a run is under way.
type Progress struct{ Sent, Succeeded, Failed, Refused, Unanswered atomic.Uint64 }

func (p *Progress) addOutcome(outcome Outcome) {
	switch outcome {
	case OutcomeSucceeded:
		p.Succeeded.Add(1)
	case OutcomeFailed:
		p.Failed.Add(1)
	case OutcomeRefused:
		p.Refused.Add(1)
	case OutcomeUnanswered:
		p.Unanswered.Add(1)
	}
}

// Result is what a run yields besides its history file.
type Result struct {
	Statistics *Statistics `json:"statistics"`
	Reads      Reads       `json:"reads"`
}

// Run sends each selected line at its scheduled time, whether or not earlier
// lines were answered, and writes the history. Call it about a second before
// StartTime, so that signing starts ahead of the schedule.
func Run(ctx context.Context, config Config) (*Result, error) {
	if config.NodeCount < 1 {
		return nil, fmt.Errorf("node count is %d, expected at least 1", config.NodeCount)
	}
	// A start time from another machine has no monotonic reading.
	now := time.Now()
	r := &runner{Config: config, origin: now.Add(config.StartTime.Sub(now)), payers: map[int]Payer{}}
	r.Progress = cmp.Or(r.Progress, &Progress{})
	r.DrainTimeout = cmp.Or(r.DrainTimeout, defaultDrainTimeout)

	stopReaders := r.startReaders(ctx)
	statistics, err := r.sendTrace(ctx)
	if err == nil {
		r.waitUntil(ctx, config.MinDuration.Milliseconds())
	}
	reads := stopReaders()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	return &Result{Statistics: statistics, Reads: reads}, nil
}

type runner struct {
	Config
	origin time.Time
	// returnedHeight is the highest height of a receipt, block or balance from Client.
	returnedHeight atomic.Uint64
	// payers is indexed by endpoint.
	payers map[int]Payer
	// paymentCount counts the calls of PayOnce in progress.
	paymentCount atomic.Int64
}

func (r *runner) raiseReturnedHeight(height uint64) {
	for current := r.returnedHeight.Load(); current < height; current = r.returnedHeight.Load() {
		r.returnedHeight.CompareAndSwap(current, height)
	}
}

func (r *runner) readClockMs() int64 { return time.Since(r.origin).Milliseconds() }

func (r *runner) convertTime(atMs int64) time.Time {
	return r.origin.Add(time.Duration(atMs) * time.Millisecond)
}

// waitUntil returns at atMs, or when ctx ends.
func (r *runner) waitUntil(ctx context.Context, atMs int64) {
	if delay := time.Until(r.convertTime(atMs)); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
