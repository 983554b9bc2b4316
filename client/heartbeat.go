package client

import (
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// maxHeartbeatLag is the number of heights by which an available node's heartbeat
// may trail the client's verified height. It allows for the time in transit.
const maxHeartbeatLag = 2

func (s *settleStream) applyHeartbeat(heartbeat *nerovav1.Heartbeat, now time.Time) error {
	d := s.dispatcher
	if err := d.verifier.checkGenesis(heartbeat.GetGenesisHash()); err != nil {
		return err
	}
	s.heartbeatAt, s.heartbeatTimeMs = now, heartbeat.GetTimeMs()
	s.heartbeatInterval = time.Duration(heartbeat.GetIntervalMs()) * time.Millisecond
	switch verifiedHeight, _ := d.verifier.history.getProgress(); {
	case heartbeat.GetUnavailableReason() != "":
		s.recordUnavailability(protocol.NewRefusal(protocol.RefusalUnavailable, "%s", heartbeat.GetUnavailableReason()), now)
	case verifiedHeight > maxHeartbeatLag && heartbeat.GetHeight() < verifiedHeight-maxHeartbeatLag:
		s.recordUnavailability(newBehindRefusal(heartbeat.GetHeight(), verifiedHeight), now)
	default:
		s.recordDegradation(heartbeat, verifiedHeight, now)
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
