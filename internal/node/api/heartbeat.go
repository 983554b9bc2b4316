package api

import (
	"context"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

const (
	// maxHeartbeatsPerSecond lengthens the interval when many clients wait, up to maxHeartbeatInterval.
	maxHeartbeatsPerSecond = 4000
	maxHeartbeatInterval   = 1250 * time.Millisecond
	// minHeartbeatInterval bounds the rate of requested heartbeats on a stream.
	minHeartbeatInterval = 2 * time.Millisecond
	// minUnchargedDelay is the delay from which GetHeartbeat counts as part of a submission.
	minUnchargedDelay = 100 * time.Millisecond
)

// GetHeartbeat implements nerovav1connect.LedgerServiceHandler.
func (s *service) GetHeartbeat(ctx context.Context, request *nerovav1.GetHeartbeatRequest) (*nerovav1.GetHeartbeatResponse, error) {
	const callWeight = 4 // A call costs as much as several messages of a stream.
	s.heartbeatRecipientCount.Add(callWeight)
	defer s.heartbeatRecipientCount.Add(-callWeight)
	delay := min(time.Duration(request.GetDelayMs())*time.Millisecond, maxHeartbeatInterval)
	getCall(ctx).isProductive.Store(delay >= minUnchargedDelay)
	if err := waitForDelay(ctx, delay); err != nil {
		return nil, s.convertError(ctx, err)
	}
	return &nerovav1.GetHeartbeatResponse{Heartbeat: s.buildHeartbeat()}, nil
}

func (s *service) buildHeartbeat() *nerovav1.Heartbeat {
	health := s.backend.GetHealth()
	interval := time.Duration(s.heartbeatRecipientCount.Load()) * time.Second / maxHeartbeatsPerSecond
	blockTimeMs := s.backend.GetLastHeader().Header.TimeMs
	return &nerovav1.Heartbeat{
		GenesisHash: s.genesisHash, Height: health.Height, BlockTimeMs: blockTimeMs,
		TimeMs:            max(blockTimeMs, uint64(time.Now().UnixMilli())),
		IntervalMs:        uint32(max(s.limits.HeartbeatInterval, min(interval, maxHeartbeatInterval)).Milliseconds()),
		UnavailableReason: health.UnavailableReason, DegradedReason: health.DegradedReason, IsForwardingUncertain: health.IsForwardingUncertain,
	}
}
