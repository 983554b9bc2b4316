package devnet

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
)

const progressInterval = 3 * time.Second

func (r *runner) reportProgress(ctx context.Context) {
	if sleepUntil(ctx, r.startTime) != nil {
		return
	}
	lastCount, lastTime := uint64(0), time.Now()
	periodic.RunTask(ctx, progressInterval, func() {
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
	var releases []byte // One digit for each validator.
	votingCount := 0
	for _, validator := range n.validators {
		status := validator.getStatus()
		releases = strconv.AppendInt(releases, int64(status.Release), 10)
		if status.Height >= highest.Height {
			highest = status
		}
		if status.isVoting() {
			votingCount++
		}
	}
	return fmt.Sprintf("height %-3d  protocol %d  releases %s  voting %d/%d",
		highest.Height, highest.ProtocolVersion, releases, votingCount, len(n.validators))
}
