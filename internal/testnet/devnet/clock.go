package devnet

import (
	"context"
	"fmt"
	"time"
)

// readClockMs returns Unix time, but ignores steps of the wall clock during the
// run, which a test of clock skew causes.
func (n *Network) readClockMs() int64 { return n.openTime.Add(time.Since(n.openTime)).UnixMilli() }

func addMilliseconds(base time.Time, milliseconds int64) time.Time {
	return base.Add(time.Duration(milliseconds) * time.Millisecond)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err()
}

// startBackgroundTask runs task until the returned function is called, which waits for it.
func startBackgroundTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

func formatElapsed(startTime time.Time) string {
	return fmt.Sprintf("%6.1f s", time.Since(startTime).Seconds())
}
