package api

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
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

// waitAfterUnproductiveWork delays the client's next batch if it has exceeded its rate.
func (q *quota) waitAfterUnproductiveWork(ctx context.Context, cost time.Duration) {
	if count := q.countTokens(q.unproductiveRate, cost.Microseconds()); count > 0 {
		// WaitN would not wait at all for a client that sets a short deadline.
		select {
		case <-time.After(q.unproductiveRate.ReserveN(time.Now(), count).Delay()):
		case <-ctx.Done():
		}
	}
}

// waitForRate reports whether the client's rates admit the request.
func (q *quota) waitForRate(request *http.Request) bool {
	switch request.URL.Path {
	case nerovav1connect.LedgerServiceGetStatusProcedure, nerovav1connect.LedgerServiceGetUpgradeStatusProcedure,
		nerovav1connect.LedgerServiceGetBalanceProcedure, nerovav1connect.LedgerServiceGetStateProcedure,
		nerovav1connect.LedgerServiceGetAssetsProcedure, nerovav1connect.LedgerServiceGetStatementProcedure,
		nerovav1connect.LedgerServiceGetKeyStatusesProcedure:
		if !waitForTokens(request.Context(), q.readRate, q.countTokens(q.readRate, 1)) {
			return false
		}
	}
	return waitForTokens(request.Context(), q.requestRate, 1)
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
