// Package periodic runs background work at intervals.
package periodic

import (
	"context"
	"time"
)

// RunTask calls task until ctx ends, and waits for interval before each call.
func RunTask(ctx context.Context, interval time.Duration, task func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			task()
		}
	}
}

// Sleep returns early, with the cause, if ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
