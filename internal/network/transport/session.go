package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"nerova.example/ledger/protocol"
)

// flushTimeout limits how long either side of a graceful shutdown waits for
// the remaining messages.
const flushTimeout = time.Second

var errClosedByPeer = errors.New("closed by peer")

// session is one connection per lane to one remote process. Its connections are
// established together, and all close when ctx is canceled.
type session struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	peerKey     protocol.PublicKey
	connections [LaneCount]*connection
	queues      [LaneCount]sendQueue
	counters    *[LaneCount]laneCounters
	path        pathEstimator
	liveness    liveness
	// done is closed once the handler has been told of the session's end.
	done chan struct{}
}

func newSession(c *candidate, counters *[LaneCount]laneCounters) *session {
	s := &session{
		ctx: c.ctx, cancel: c.cancel, peerKey: c.peer.key,
		connections: c.connections, counters: counters, done: make(chan struct{}),
	}
	for lane := range Lane(LaneCount) {
		s.queues[lane] = sendQueue{
			maxBytes:   laneProperties[lane].maxQueueBytes,
			counters:   &counters[lane],
			writeBatch: func(batch []frame) error { return s.writeBatch(lane, batch) },
		}
	}
	return s
}

func (s *session) getRemoteProcessID() randomID {
	return s.connections[LaneConsensus].remotePreface.processID
}

func (s *session) writeBatch(lane Lane, batch []frame) error {
	err := s.connections[lane].writeFrames(batch...)
	if err != nil {
		s.cancel(fmt.Errorf("%s lane: %w", lane, err))
	}
	return err
}

// deliverMessages reads every lane until the session ends.
func (s *session) deliverMessages(handler Handler) {
	var readers sync.WaitGroup
	for lane := range Lane(LaneCount) {
		readers.Go(func() {
			if err := s.readLane(lane, handler); errors.Is(err, io.EOF) {
				// The other lanes may still hold the peer's last messages.
				time.AfterFunc(flushTimeout, func() { s.cancel(errClosedByPeer) })
			} else {
				s.cancel(fmt.Errorf("%s lane: %w", lane, err))
			}
		})
	}
	readers.Wait()
	s.cancel(errClosedByPeer)
	for lane := range s.queues {
		s.queues[lane].close()
	}
}

func (s *session) readLane(lane Lane, handler Handler) error {
	var reader io.Reader = s.connections[lane].tls
	if lane == LaneConsensus {
		reader = monitoredReader{reader: reader, liveness: &s.liveness}
	}
	for s.ctx.Err() == nil {
		f, err := readFrame(reader, lane.MaxPayloadBytes())
		if err != nil {
			return err
		}
		if f.frameType == frameMessage {
			s.counters[lane].received.addMessage(f.payload)
			handler.HandleMessage(s.peerKey, lane, f.kind, f.payload)
		} else if err := s.handleControlFrame(f); err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

// closeGracefully sends what is queued, half-closes each lane and waits for the
// peer to close, which shows that it has read everything.
func (s *session) closeGracefully() {
	timer := time.AfterFunc(flushTimeout, func() { s.cancel(errTransportClosed) })
	defer timer.Stop()
	var lanes sync.WaitGroup
	for lane, c := range s.connections {
		lanes.Go(func() {
			s.queues[lane].close()
			if err := c.tls.CloseWrite(); err != nil {
				s.cancel(err)
			}
		})
	}
	lanes.Wait()
	<-s.ctx.Done()
}
