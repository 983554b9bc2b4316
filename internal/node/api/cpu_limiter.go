package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/protocol"
)

const (
	// cpuBurst is the CPU time that an idle client may use at once, also at a busy node.
	cpuBurst = 250 * time.Millisecond
	// maxCPUDelay bounds a client's debt and each wait. It is below the SDK's timeout of a call.
	maxCPUDelay = 2 * time.Second
)

// cpuLimiter shares the CPU time that settlement leaves equally among the clients that use it.
// Each call adds its estimated cost to its client's backlog, and all backlogs drain at the same
// rate. journal/client-fairness.md has the alternatives and the measurements.
type cpuLimiter struct {
	// getCoreCount returns the CPU seconds per second of all clients together.
	getCoreCount func() float64

	// mutex also guards the accounts.
	mutex     sync.Mutex
	drainedAt time.Time
	// active lists the accounts that have a backlog.
	active []*cpuAccount
}

// cpuAccount is one client's use of a cpuLimiter. Its backlog above cpuBurst is its debt.
type cpuAccount struct {
	limiter *cpuLimiter
	// queue orders the calls that wait for the debt to drain.
	queue *semaphore.Weighted

	backlog time.Duration
}

// cpuDebt is the part of an account's debt that one kind of work has added. Work of that kind waits only for this part.
type cpuDebt struct {
	account *cpuAccount
	// drainedAt is guarded by the limiter's mutex.
	drainedAt time.Time
}

func (l *cpuLimiter) newAccount() *cpuAccount {
	return &cpuAccount{limiter: l, queue: semaphore.NewWeighted(1)}
}

// drainBacklogs requires the mutex. What a small backlog does not need goes to the larger ones.
func (l *cpuLimiter) drainBacklogs(now time.Time, coreCount float64) {
	available := time.Duration(float64(min(now.Sub(l.drainedAt), time.Hour)) * coreCount)
	l.drainedAt = now
	slices.SortFunc(l.active, func(a, b *cpuAccount) int { return cmp.Compare(a.backlog, b.backlog) })
	for index, a := range l.active {
		drained := min(a.backlog, available/time.Duration(len(l.active)-index))
		a.backlog, available = a.backlog-drained, available-drained
	}
	l.active = slices.DeleteFunc(l.active, func(a *cpuAccount) bool { return a.backlog == 0 })
}

// addCost requires the mutex. It returns the time until the debt has drained, and the part of it that cost added.
func (a *cpuAccount) addCost(now time.Time, cost time.Duration) (delay, addedDelay time.Duration) {
	l, coreCount := a.limiter, a.limiter.getCoreCount()
	if l.drainBacklogs(now, coreCount); a.backlog == 0 {
		l.active = append(l.active, a)
	}
	drainRate := coreCount / float64(len(l.active))
	a.backlog = min(a.backlog+cost, cpuBurst+time.Duration(float64(maxCPUDelay)*drainRate))
	debt := max(0, a.backlog-cpuBurst)
	return time.Duration(float64(debt) / drainRate), time.Duration(float64(min(debt, cost)) / drainRate)
}

// chargeRead returns how long the client's next read must wait.
func (a *cpuAccount) chargeRead(cost time.Duration) (delay time.Duration) {
	a.limiter.mutex.Lock()
	defer a.limiter.mutex.Unlock()
	delay, _ = a.addCost(time.Now(), cost)
	return delay
}

// chargeUnproductiveWork charges work that settles nothing, and returns how long the next work of its kind must wait.
func (d *cpuDebt) chargeUnproductiveWork(cost time.Duration) (delay time.Duration) {
	d.account.limiter.mutex.Lock()
	defer d.account.limiter.mutex.Unlock()
	now := time.Now()
	delay = max(0, d.drainedAt.Sub(now))
	if cost > 0 {
		totalDelay, addedDelay := d.account.addCost(now, cost)
		delay = min(totalDelay, delay+addedDelay)
		d.drainedAt = now.Add(delay)
	}
	return delay
}

func (d *cpuDebt) getDelay() time.Duration { return d.chargeUnproductiveWork(0) }

// allowBlockLoad is a nodeinfo.BlockLoadLimit. A load cannot wait, so it is refused before the debt reaches its bound.
func (d *cpuDebt) allowBlockLoad(resultCount int) bool {
	if d.getDelay() > maxCPUDelay/2 {
		return false
	}
	d.chargeUnproductiveWork(time.Duration(resultCount) * loadedResultCost)
	return true
}

// waitAndCharge charges cost once the client's earlier calls have passed and its debt has drained.
func (a *cpuAccount) waitAndCharge(ctx context.Context, cost time.Duration) error {
	if err := a.queue.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer a.queue.Release(1)
	if err := waitForDelay(ctx, a.chargeRead(0)); err != nil {
		return context.Cause(ctx)
	}
	a.chargeRead(cost)
	return nil
}

var errCPUShareExhausted = &protocol.Refusal{
	Code: protocol.RefusalOverloaded, Message: "client has used its share of the node's CPU time", RetryAfter: overloadRetryDelay,
}

// limitCPUWait ends a wait with a refusal. An earlier refusal would cost the node as
// much as an answer, and would only be repeated at once.
func limitCPUWait(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, maxCPUDelay, errCPUShareExhausted)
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
