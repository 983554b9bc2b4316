package sim

import (
	"time"

	"nerova.example/ledger/protocol"
)

func dropMessages(s *simulation, target *host, duration time.Duration) bool {
	target.lossyUntil = s.now + duration
	target.markImpaired(target.lossyUntil)
	return true
}

func reorderMessages(s *simulation, target *host, duration time.Duration) bool {
	target.reorderingUntil = s.now + duration
	target.markImpaired(target.reorderingUntil + maxMessageDelay)
	return true
}

func duplicateMessages(s *simulation, target *host, duration time.Duration) bool {
	target.duplicatingUntil = s.now + duration
	return true
}

// growInboundDelay delivers the messages to target at half the rate at which they were sent,
// so it keeps committing blocks that are ever older.
func growInboundDelay(s *simulation, target *host, duration time.Duration) bool {
	target.delayedSince, target.delayedUntil = s.now, s.now+duration
	target.markImpaired(target.delayedUntil)
	return true
}

// delayMessages slows the whole network, which raises the timeouts that later faults meet.
func delayMessages(s *simulation, _ []*host, duration time.Duration) {
	s.incrementCounter("fault/high_latency")
	s.addLatency(s.getStream("high_latency").drawDuration(0, maxMessageDelay), duration)
}

func (s *simulation) addLatency(latency, duration time.Duration) {
	s.addedLatency = latency
	s.scheduleAfter(duration, func() { s.addedLatency = 0 })
	for _, target := range s.hosts {
		target.markImpaired(s.now + duration + latency*11/10)
	}
}

func dropVotes(s *simulation, _ []*host, duration time.Duration) {
	r := s.getStream("vote_loss")
	s.incrementCounter("fault/vote_loss")
	s.voteLossUntil = s.now + duration
	s.voteLossPercents = [...]uint64{
		protocol.VoteProposal:  drawElement[uint64](r, 0, 20),
		protocol.VotePrevote:   drawElement[uint64](r, 25, 50, 75),
		protocol.VotePrecommit: drawElement[uint64](r, 75, 90),
		protocol.VoteTimeout:   drawElement[uint64](r, 0, 0, 20),
	}
	for _, target := range s.hosts {
		target.markImpaired(s.voteLossUntil)
	}
}

func partitionBothWays(s *simulation, targets []*host, duration time.Duration) {
	s.incrementCounter("fault/partition")
	isInside, isOutside := s.splitHosts(targets, duration)
	s.blockTraffic(isInside, isOutside, duration)
	s.blockTraffic(isOutside, isInside, duration)
}

func partitionOneWay(s *simulation, targets []*host, duration time.Duration) {
	s.incrementCounter("fault/one_way_partition")
	isSource, isDestination := s.splitHosts(targets, duration)
	if s.getStream("partition").drawBool(50) {
		isSource, isDestination = isDestination, isSource
	}
	s.blockTraffic(isSource, isDestination, duration)
}

// splitHosts puts targets, up to half of the hosts, inside. In some partitions a
// part of the other hosts is on neither side, and so reaches both.
func (s *simulation) splitHosts(targets []*host, duration time.Duration) (isInside, isOutside []bool) {
	r := s.getStream("partition")
	isInside, isOutside = make([]bool, len(s.hosts)), make([]bool, len(s.hosts))
	for _, target := range targets[:min(len(targets), len(s.hosts)/2)] {
		isInside[target.index] = true
		target.markImpaired(s.now + duration)
	}
	outsidePercent := drawElement(r, 100, 100, 50)
	for index := range isOutside {
		isOutside[index] = !isInside[index] && r.drawBool(outsidePercent)
	}
	return isInside, isOutside
}

func (s *simulation) blockTraffic(isSource, isDestination []bool, duration time.Duration) {
	s.partitions = append(s.partitions, &partition{
		isSource: isSource, isDestination: isDestination, endsAt: s.now + duration, retransmits: s.getStream("retransmission").drawBool(50),
	})
}

func resetConnections(s *simulation, target *host, _ time.Duration) bool {
	running := target.process
	if running == nil {
		return false
	}
	target.markImpaired(s.now)
	s.closeLinks(running)
	for _, closed := range running.links {
		if closed != nil {
			running.removeLink(closed.remote.host)
		}
	}
	return true
}
