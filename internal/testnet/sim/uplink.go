package sim

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// minWindowBytes is what a socket accepts beyond two round trips of its path's rate.
const minWindowBytes = 16 << 10

// sendQueue runs the transport's scheduler and rate controller for the bulk and sync lanes of one
// process. Messages bypass it while neither end of their path is limited, where it would release them at once.
type sendQueue struct {
	scheduler  sendqueue.Scheduler[*connection, queuedMessage]
	controller sendqueue.RateController
	wakeAt     time.Duration
	isSampling bool
}

// queuedMessage is a decoded message, with the subject of its original.
type queuedMessage struct {
	wire.Message
	subject    wire.Subject
	hasSubject bool
}

// connection is the sending side of one lane of a link.
type connection struct {
	link *link
	flow sendqueue.Flow[*connection, queuedMessage]
	// inFlightBytes are written but not acknowledged. isBlocked means that they fill the window.
	inFlightBytes int
	isBlocked     bool
}

// queueMessage sends decoded, the result of passing original through the wire format.
func (p *process) queueMessage(established *link, original, decoded wire.Message, size int) {
	lane := decoded.Kind().Lane()
	c := &established.connections[lane]
	isLimited := p.host.uplink.bitRate != 0 || established.remote.host.downlink.bitRate != 0
	if lane == transport.LaneConsensus || !isLimited && c.flow.IsIdle() {
		p.passUplink(established, lane, size, func() { p.simulation.transmitMessage(p, established, decoded, size) })
		return
	}
	queued := queuedMessage{Message: decoded}
	queued.subject, queued.hasSubject = wire.FindSubject(original)
	c.link, c.flow.Connection = established, c
	p.sendQueue.scheduler.Push(&c.flow, sendqueue.Message[queuedMessage]{Value: queued, Size: max(size, 1), Priority: wire.GetPriority(original)})
	p.grantWrites()
}

func (p *process) isLinkOpen(established *link) bool {
	return p.isRunning() && p.links[established.remote.host.index] == established
}

// passUplink drops bytes that are still queued when their sender or their session ends.
func (p *process) passUplink(established *link, lane transport.Lane, size int, done func()) {
	p.simulation.passAccessLink(&p.host.uplink, transmission{
		lane: lane, size: size, isCanceled: func() bool { return !p.isLinkOpen(established) },
		done: func() {
			p.simulation.sentBytes += size + frameOverheadBytes
			done()
		},
	})
}

func (p *process) grantWrites() {
	s, q := p.simulation, &p.sendQueue
	for flow := q.scheduler.Grant(s.now); flow != nil; flow = q.scheduler.Grant(s.now) {
		c := flow.Connection
		if !p.isLinkOpen(c.link) {
			q.scheduler.Clear(flow)
		}
		for _, chunk := range q.scheduler.Take(flow) {
			p.writeChunk(c, chunk)
		}
		if c.isBlocked = p.isWindowFull(c); !c.isBlocked {
			q.scheduler.Release(flow)
		}
	}
	if wakeAt, isWaiting := q.scheduler.GetWakeTime(); isWaiting && wakeAt != q.wakeAt {
		q.wakeAt = wakeAt
		s.scheduleAt(wakeAt, p.grantWrites)
	}
}

func (p *process) isWindowFull(c *connection) bool {
	remote, excessBytes := c.link.remote.host, max(0, c.inFlightBytes-minWindowBytes)
	return max(p.host.uplink.computeDuration(excessBytes), remote.downlink.computeDuration(excessBytes)) > 2*p.simulation.getRoundTrip(p.host, remote)
}

// writeChunk reports what TCP would measure on links whose buffers hold maxBufferDelay:
// bytes that wait longer count as lost once, although an accessLink delivers them.
func (p *process) writeChunk(c *connection, chunk sendqueue.Chunk[queuedMessage]) {
	s, q, remote := p.simulation, &p.sendQueue, c.link.remote.host
	size, uplinkDelay := chunk.End-chunk.Start, p.host.uplink.getBacklog()
	c.inFlightBytes += size
	p.startSampling()
	p.passUplink(c.link, chunk.Value.Kind().Lane(), size, func() {
		if chunk.IsLast() {
			s.transmitMessage(p, c.link, chunk.Value.Message, chunk.Size)
		}
		roundTrip, downlinkDelay := s.getRoundTrip(p.host, remote), remote.downlink.getBacklog()
		sample := sendqueue.Sample{
			DeliveredBytes: size, MinRoundTrip: roundTrip, RoundTrip: roundTrip + min(uplinkDelay, maxBufferDelay) + min(downlinkDelay, maxBufferDelay),
		}
		if max(uplinkDelay, downlinkDelay) > maxBufferDelay {
			sample.LostBytes = size
		}
		s.scheduleAfter(roundTrip+downlinkDelay, func() {
			q.controller.AddSample(s.now, &c.link.path, sample)
			p.startSampling()
			if c.inFlightBytes -= size; c.isBlocked && !p.isWindowFull(c) {
				c.isBlocked = false
				q.scheduler.Release(&c.flow)
				p.grantWrites()
			}
		})
	})
}

func (p *process) startSampling() {
	s, q := p.simulation, &p.sendQueue
	if q.isSampling {
		return
	}
	q.isSampling = true
	s.scheduleAfter(sendqueue.SampleInterval, func() {
		var paths []*sendqueue.Path
		for _, established := range p.links {
			if established != nil {
				paths = append(paths, &established.path)
			}
		}
		q.isSampling = false
		q.controller.Update(s.now, paths, q.scheduler.TakeLimited())
		q.scheduler.SetRate(q.controller.GetRate())
		p.grantWrites()
	})
}

// CancelSends implements replica.Environment.
func (p *process) CancelSends(isObsolete func(protocol.PublicKey, wire.Subject) bool) {
	for _, established := range p.links {
		for lane := 0; established != nil && lane < transport.LaneCount; lane++ {
			p.sendQueue.scheduler.Cancel(&established.connections[lane].flow, func(message sendqueue.Message[queuedMessage]) bool {
				return message.Value.hasSubject && isObsolete(established.remote.host.key.PublicKey(), message.Value.subject)
			})
		}
	}
}

// GetUplinkRate implements replica.Environment. Messages bypass the controller of an unlimited uplink, so its last rate is stale.
func (p *process) GetUplinkRate() int {
	if p.host.uplink.bitRate == 0 {
		return sendqueue.Unlimited
	}
	// The replica divides this by the sizes of simulated transactions.
	return p.sendQueue.controller.GetRate() / TransactionWeight
}

// describePacing returns nothing unless a process paces its uplink.
func (s *simulation) describePacing() string {
	var mbits []int
	for _, target := range s.hosts {
		if target.process != nil && target.process.GetUplinkRate() != sendqueue.Unlimited {
			mbits = append(mbits, target.process.sendQueue.controller.GetRate()*8/1e6)
		}
	}
	if len(mbits) == 0 {
		return ""
	}
	slices.Sort(mbits)
	return fmt.Sprintf("; %d paced at %d to %d Mbit/s, median %d", len(mbits), mbits[0], mbits[len(mbits)-1], mbits[len(mbits)/2])
}
