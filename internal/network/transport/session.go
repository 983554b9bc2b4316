package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// flushTimeout limits how long either side of a graceful shutdown waits for
// the remaining messages.
const flushTimeout = time.Second

var errClosedByPeer = errors.New("closed by peer")

// session is the connections to one remote process. Its connections are
// established together, and all close when ctx is canceled.
type session struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	peer        *peerState
	peerKey     protocol.PublicKey
	connections [LaneCount]*connection
	queues      [LaneCount]sendQueue
	// writers has one element for each of listConnections.
	writers  []*writer
	counters *[LaneCount]laneCounters
	path     pathEstimator
	// Only Transport.runSampler uses evidence.
	evidence sendqueue.Path
	liveness liveness
	parking
	// done is closed once the handler has been told of the session's end.
	done chan struct{}
}

func newSession(c *candidate, u *uplink, counters *[LaneCount]laneCounters, budget *queueBudget) *session {
	s := &session{ctx: c.ctx, cancel: c.cancel, peer: c.peer, peerKey: c.peer.key, connections: c.connections, counters: counters, done: make(chan struct{})}
	first := c.connections[LaneConsensus]
	s.parking = parking{
		isLocalStandby: first.isLocalStandby, isRemoteStandby: first.remotePreface.isStandby, activated: make(chan struct{}), ready: make(chan struct{}),
	}
	for lane := range Lane(len(s.listConnections())) {
		s.writers = append(s.writers, newWriter(u, &s.queues, func(chunks []frameChunk) error { return s.writeChunks(lane, chunks) }))
	}
	for lane := range Lane(LaneCount) {
		s.queues[lane] = sendQueue{
			lane: lane, budget: budget, counters: &counters[lane], writer: s.writers[int(lane)%len(s.writers)],
			getAcknowledgedBytes: func() uint64 { return s.connections[lane].socket.getAcknowledgedBytes() },
		}
	}
	return s
}

func (s *session) getRemoteProcessID() randomID {
	return s.connections[LaneConsensus].remotePreface.processID
}

// listConnections returns the distinct connections, indexed by their first lane.
func (s *session) listConnections() []*connection {
	if s.connections[LaneConsensus].isMultiplexed {
		return s.connections[:1]
	}
	return s.connections[:]
}

func (s *session) writeChunks(lane Lane, chunks []frameChunk) error {
	err := s.connections[lane].writeChunks(chunks)
	if err != nil {
		s.cancel(fmt.Errorf("%s lane: %w", lane, err))
	}
	return err
}

// deliverMessages reads every lane until the session ends.
func (s *session) deliverMessages(t *Transport) {
	var readers sync.WaitGroup
	for lane := range Lane(len(s.listConnections())) {
		readers.Go(func() {
			if err := s.readConnection(lane, t); errors.Is(err, io.EOF) {
				// The other lanes may still hold the peer's last messages.
				time.AfterFunc(t.flushTimeout, func() { s.cancel(errClosedByPeer) })
			} else {
				s.cancel(fmt.Errorf("%s lane: %w", lane, err))
			}
		})
	}
	readers.Wait()
	s.cancel(errClosedByPeer)
	for _, w := range s.writers {
		w.abort()
		w.close()
	}
}

func (s *session) readConnection(lane Lane, t *Transport) error {
	c := s.connections[lane]
	var reader io.Reader = c.tls
	if lane == LaneConsensus {
		reader = monitoredReader{reader: reader, liveness: &s.liveness}
	}
	for s.ctx.Err() == nil {
		f, err := readFrame(reader, lane.MaxPayloadBytes())
		if err != nil {
			return err
		}
		switch {
		case f.frameType == framePadding:
			s.counters[lane].received.addMessage(f.payload)
		case f.frameType == frameMessage:
			if !s.awaitHandler() {
				return s.ctx.Err()
			}
			s.counters[lane].received.addMessage(f.payload)
			t.handler.HandleMessage(s.peerKey, lane, f.kind, f.payload)
		case f.frameType == frameActivation || f.frameType == framePartner:
			err = t.handlePairFrame(s, f)
		case f.frameType == frameLane && c.isMultiplexed:
			lane, err = codec.Decode(f.payload, readLane)
		default:
			err = s.handleControlFrame(f)
		}
		if err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

// closeGracefully sends what is queued, half-closes each lane and waits for the
// peer to close, which shows that it has read everything.
func (s *session) closeGracefully(flushTimeout time.Duration) {
	timer := time.AfterFunc(flushTimeout, func() { s.cancel(errTransportClosed) })
	defer timer.Stop()
	var lanes sync.WaitGroup
	for lane, c := range s.listConnections() {
		lanes.Go(func() {
			s.writers[lane].close()
			if err := c.tls.CloseWrite(); err != nil {
				s.cancel(err)
			}
		})
	}
	lanes.Wait()
	<-s.ctx.Done()
}
