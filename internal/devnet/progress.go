package devnet

import (
	"context"
	"fmt"
	"time"

	"nerova.example/ledger/internal/devnet/scenario"
)

const progressInterval = 3 * time.Second

func (r *runner) reportProgress(ctx context.Context) {
	if sleepUntil(ctx, r.startTime) != nil {
		return
	}
	lastCount, lastTime := uint64(0), time.Now()
	repeatUntilDone(ctx, progressInterval, func() {
		line := formatElapsed(r.startTime)
		if len(r.network.validators) > 0 {
			line += "  " + r.network.describeValidators()
		}
		if r.loadClient != nil {
			receiptCount := r.progress.Succeeded.Load() + r.progress.Failed.Load()
			line += fmt.Sprintf("  %5.0f tx/s  %d receipts  %d refused",
				float64(receiptCount-lastCount)/time.Since(lastTime).Seconds(), receiptCount, r.progress.Refused.Load())
			lastCount, lastTime = receiptCount, time.Now()
		}
		r.network.logf("%s", line)
	})
}

func (n *Network) describeValidators() string {
	var highest ValidatorStatus
	var releaseCounts [scenario.LatestRelease]int
	votingCount := 0
	for _, validator := range n.validators {
		status := validator.getStatus()
		releaseCounts[status.Release-1]++
		if status.Height >= highest.Height {
			highest = status
		}
		if status.isVoting() {
			votingCount++
		}
	}
	return fmt.Sprintf("height %-3d  protocol %d  on each release %v  voting %d/%d",
		highest.Height, highest.ProtocolVersion, releaseCounts, votingCount, len(n.validators))
}
