package transport

import "nerova.example/ledger/internal/network/sendqueue"

// A parked session carries only pings, so its TCP windows would still have their initial size at the activation. The successor
// would then receive its first blocks in slow start, and miss their votes. So both ends send padding once, and BBR keeps the
// windows that it opens. journal/standby.md has the measurements.

const (
	// totalPaddingBytes is divided among the validators, as the traffic of an active node is.
	totalPaddingBytes = 4 << 20
	maxPaddingBytes   = 512 << 10
	// paddingMessageBytes is about twice the initial window, so a smaller share is not worth sending.
	paddingMessageBytes = 32 << 10
)

var padding = make([]byte, paddingMessageBytes)

// sendPadding opens the windows of the connections that carry batches and blocks. It requires t.mutex.
func (t *Transport) sendPadding(s *session) {
	validatorCount := 0
	for _, p := range t.peers {
		if p.isValidator {
			validatorCount++
		}
	}
	for range min(totalPaddingBytes/max(validatorCount, 1), maxPaddingBytes) / paddingMessageBytes {
		for lane := range Lane(len(s.listConnections())) {
			if lane != LaneConsensus {
				s.queues[lane].pushMessage(Message{Lane: lane, Payload: padding, Priority: sendqueue.PriorityBackground, isPadding: true})
			}
		}
	}
}
