package api

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// Reads and unproductive entries, which are those answered without entering the
// mempool, get only the CPU time that settlement leaves.
// journal/client-fairness.md has the measurements behind these values.
const (
	// maxRateDelay is below the SDK's timeout of a call.
	maxRateDelay = 2 * time.Second

	// These estimate the CPU time of one unproductive entry.
	excessEntryCost      = 250 * time.Nanosecond
	earlyRefusalCost     = time.Microsecond
	resubmissionCost     = 10 * time.Microsecond
	signatureRefusalCost = 60 * time.Microsecond
	// receivedByteCost applies to the bytes of a request beyond productiveEntrySize for each entry.
	receivedByteCost    = 10 * time.Nanosecond
	productiveEntrySize = 512
	// A page counts as one further read for each pageBytesPerRead, about one proof with its header.
	pageBytesPerRead = 16 << 10
)

func estimateAnswerCost(outcome nodeinfo.Outcome) time.Duration {
	if outcome.Refusal == nil {
		return resubmissionCost
	}
	switch outcome.Refusal.Code {
	case protocol.RefusalInvalidSignature, protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset:
		return signatureRefusalCost
	case protocol.RefusalExpired, protocol.RefusalUnknown:
		return resubmissionCost
	default:
		return earlyRefusalCost
	}
}

// countTokens returns what cost takes from limiter at the current headroom.
func (q *quota) countTokens(limiter *rate.Limiter, cost int64) int {
	return min(int(float64(cost)/q.getHeadroom()), limiter.Burst())
}

// chargeUnproductiveWork returns how long the client must wait after work of that cost.
func (q *quota) chargeUnproductiveWork(cost time.Duration) (delay time.Duration) {
	if cost < time.Microsecond {
		return 0
	}
	return q.unproductiveRate.ReserveN(time.Now(), q.countTokens(q.unproductiveRate, cost.Microseconds())).Delay()
}

// getUnproductiveDelay returns the rest of the delays, which a client can skip by ending its calls.
func (q *quota) getUnproductiveDelay() time.Duration {
	return time.Duration(-q.unproductiveRate.Tokens() / float64(q.unproductiveRate.Limit()) * float64(time.Second))
}

// checkUnproductiveWork refuses a call of a client that is far ahead of its rate.
func (q *quota) checkUnproductiveWork() error {
	if q.getUnproductiveDelay() <= maxRateDelay {
		return nil
	}
	milliseconds := float64(q.unproductiveRate.Limit()) * q.getHeadroom() / 1000
	return newRefusalError(newOverloadRefusal(int(milliseconds), "ms of CPU time per second for refused and repeated entries"))
}

// waitForDelay returns the error of ctx.
func waitForDelay(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// chargePage delays the client's later reads by a reply of size bytes.
func (q *quota) chargePage(size int) {
	q.readRate.ReserveN(time.Now(), q.countTokens(q.readRate, int64(size/pageBytesPerRead)))
}

// waitForRate returns nil once the client's rates admit a call.
func (q *quota) waitForRate(ctx context.Context, isRead bool) error {
	if (isRead && !waitForTokens(ctx, q.readRate, q.countTokens(q.readRate, 1))) || !waitForTokens(ctx, q.requestRate, 1) {
		return newRefusalError(newOverloadRefusal(q.requestRate.Burst(), "requests per second, or the lower one for reads at a busy node"))
	}
	return nil
}

// waitForTokens delays an excess request and also its refusal, which costs the
// node as much as an answer and would only be repeated at once.
func waitForTokens(ctx context.Context, limiter *rate.Limiter, count int) bool {
	if limiter.AllowN(time.Now(), count) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, maxRateDelay)
	defer cancel()
	if limiter.WaitN(ctx, count) == nil {
		return true
	}
	<-ctx.Done()
	return false
}
