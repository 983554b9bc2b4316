package main

import (
	"context"
	"time"
)

const pollInterval = 200 * time.Millisecond

// pollUntil calls isDone until it returns true or ctx ends.
func pollUntil(ctx context.Context, isDone func() bool) {
	for !isDone() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
	}
}
