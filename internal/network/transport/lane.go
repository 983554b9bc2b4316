package transport

import (
	"fmt"
	"sync/atomic"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol/codec"
)

// Lane selects one of a session's TCP connections. Messages of one priority are ordered within
// a lane, and a congested lane does not block the others. In a large network,
// all lanes of a session share one connection.
type Lane uint8

// The lanes. Values are part of the wire format.
const (
	LaneConsensus Lane = 0 // votes, timeouts, proposals and certificates
	LaneBulk      Lane = 1 // shards and forwarded transactions
	LaneSync      Lane = 2 // blocks and snapshots
)

// LaneCount is the number of lanes.
const LaneCount = 3

var laneProperties = [LaneCount]struct {
	name            string
	maxPayloadBytes int
	maxQueueBytes   int
	priority        sendqueue.Priority
}{
	LaneConsensus: {"consensus", 1 << 20, 4 << 20, sendqueue.PriorityUrgent},
	LaneBulk:      {"bulk", 8 << 20, 32 << 20, sendqueue.PriorityOrigin},
	LaneSync:      {"sync", 40 << 20, 64 << 20, sendqueue.PriorityBackground},
}

// MaxPayloadBytes returns the size limit of one message on the lane.
func (l Lane) MaxPayloadBytes() int { return laneProperties[l].maxPayloadBytes }

// DefaultPriority returns the priority of a message on the lane, unless its sender chooses another.
func (l Lane) DefaultPriority() sendqueue.Priority { return laneProperties[l].priority }

// EncodeTo implements codec.Encoder.
func (l Lane) EncodeTo(w *codec.Writer) { w.Uint8(uint8(l)) }

func readLane(r *codec.Reader) Lane {
	lane := Lane(r.Uint8())
	if lane >= LaneCount {
		r.Failf("lane is %d, maximum is %d", lane, LaneCount-1)
	}
	return lane
}

func (l Lane) String() string {
	if l >= LaneCount {
		return fmt.Sprintf("Lane(%d)", uint8(l))
	}
	return laneProperties[l].name
}

// LaneStatistics counts one lane's messages and payload bytes over all peers.
// A message is sent once the kernel has accepted it. It is dropped if Send
// refused it, or if its session ended before it was sent, and canceled if CancelMessages removed it.
type LaneStatistics struct {
	SentMessages, SentBytes         uint64
	ReceivedMessages, ReceivedBytes uint64
	DroppedMessages, DroppedBytes   uint64
	CanceledMessages, CanceledBytes uint64
}

type trafficCounter struct{ messages, bytes atomic.Uint64 }

func (c *trafficCounter) addMessage(payload []byte) {
	c.messages.Add(1)
	c.bytes.Add(uint64(len(payload)))
}

type laneCounters struct{ sent, received, dropped, canceled trafficCounter }

// GetStatistics returns the totals since New, indexed by Lane.
func (t *Transport) GetStatistics() (statistics [LaneCount]LaneStatistics) {
	for lane := range statistics {
		c := &t.counters[lane]
		statistics[lane] = LaneStatistics{
			SentMessages: c.sent.messages.Load(), SentBytes: c.sent.bytes.Load(),
			ReceivedMessages: c.received.messages.Load(), ReceivedBytes: c.received.bytes.Load(),
			DroppedMessages: c.dropped.messages.Load(), DroppedBytes: c.dropped.bytes.Load(),
			CanceledMessages: c.canceled.messages.Load(), CanceledBytes: c.canceled.bytes.Load(),
		}
	}
	return statistics
}
