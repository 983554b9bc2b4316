package main

import (
	"context"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
)

const pollInterval = 200 * time.Millisecond

// pollUntil calls isDone until it returns true or ctx ends.
func pollUntil(ctx context.Context, isDone func() bool) {
	for !isDone() {
		if periodic.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}
