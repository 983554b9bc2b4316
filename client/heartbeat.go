package client

import (
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// An available node's heartbeat may trail the client's latest verified block by either
// amount. They allow for the time in transit, which spans many short blocks.
const (
	maxHeartbeatLagHeights = 2
	maxHeartbeatLagMs      = 2000
)

func isBehind(heartbeat *nerovav1.Heartbeat, verified protocol.Header) bool {
	return verified.Height-min(verified.Height, heartbeat.GetHeight()) > maxHeartbeatLagHeights &&
		verified.TimeMs-min(verified.TimeMs, heartbeat.GetBlockTimeMs()) > maxHeartbeatLagMs
}

func (s *settleStream) applyHeartbeat(heartbeat *nerovav1.Heartbeat, now time.Time) error {
	d := s.dispatcher
	if err := d.verifier.checkGenesis(heartbeat.GetGenesisHash()); err != nil {
		return err
	}
	s.heartbeatAt, s.heartbeatTimeMs = now, heartbeat.GetTimeMs()
	s.heartbeatInterval = time.Duration(heartbeat.GetIntervalMs()) * time.Millisecond
	switch verified := d.verifier.history.getLatest(); {
	case heartbeat.GetUnavailableReason() != "":
		s.recordUnavailability(protocol.NewRefusal(protocol.RefusalUnavailable, "%s", heartbeat.GetUnavailableReason()), now)
	case isBehind(heartbeat, verified):
		s.recordUnavailability(newBehindRefusal(heartbeat.GetHeight(), verified.Height), now)
	default:
		s.recordDegradation(heartbeat, verified.Height, now)
		s.recordAvailability(now)
	}
	s.endpoint.isProbed = false
	return nil
}

func (s *settleStream) recordUnavailability(refusal *protocol.Refusal, now time.Time) {
	d := s.dispatcher
	if s.unavailability == nil {
		d.requestTick()
	}
	s.unavailability = refusal
	d.markUnhealthy(s.endpoint, s.endpoint.wrapError(refusal), now, 0)
	for _, submission := range s.removeQueuedAttempts() {
		d.advanceSubmission(submission, now)
	}
}

func (s *settleStream) recordAvailability(now time.Time) {
	d, e := s.dispatcher, s.endpoint
	hasRecovered := e.failure != nil && !now.Before(e.recoverAt)
	if s.unavailability = nil; hasRecovered {
		e.failure, e.warmAt = nil, now.Add(warmUpHedgeDelays*d.config.HedgeDelay)
	}
	if hasRecovered || (e.isProbed && e.failure == nil) {
		d.handleConfirmation(e, now)
	}
}

// recordDegradation also detects a node that lags without knowing it, because it has not seen the certificate.
func (s *settleStream) recordDegradation(heartbeat *nerovav1.Heartbeat, verifiedHeight uint64, now time.Time) {
	d := s.dispatcher
	if heartbeat.GetHeight() >= s.missingHeight {
		s.missingHeight, s.behindSince = verifiedHeight, now
	}
	if heartbeat.GetIsForwardingUncertain() && !s.isForwardingUncertain {
		d.suspectedAt = now
	}
	s.isForwardingUncertain = heartbeat.GetIsForwardingUncertain()
	if heartbeat.GetDegradedReason() != "" || now.Sub(s.behindSince) >= d.config.computeProbeLead() {
		d.markDegraded(s.endpoint, now)
	} else {
		s.endpoint.degradedUntil = now
	}
}
