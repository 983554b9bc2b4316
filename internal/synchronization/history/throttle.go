package history

import (
	"context"

	"golang.org/x/time/rate"
)

const (
	throttleBurstSize = 1 << 20
	// minThrottleCost is charged for a smaller operation, which also bounds their rate.
	minThrottleCost = 4 << 10
)

// newThrottle returns a function that waits until size more bytes fit the rate, or ctx ends.
func newThrottle(ctx context.Context, bytesPerSecond int64) func(size int64) error {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), throttleBurstSize)
	return func(size int64) (err error) {
		for cost := max(size, minThrottleCost); cost > 0 && err == nil; cost -= throttleBurstSize {
			err = limiter.WaitN(ctx, int(min(cost, throttleBurstSize)))
		}
		return err
	}
}
