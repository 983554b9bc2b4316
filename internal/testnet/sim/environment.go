package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Now implements replica.Environment. As in the node, each process has its own origin.
func (p *process) Now() time.Duration { return p.simulation.now - p.startedAt + p.getSyncTime() }

// IsBusy implements replica.Environment. The simulator reads and decodes messages in no time.
func (p *process) IsBusy() bool { return false }

// WallTimeMs implements replica.Environment.
func (p *process) WallTimeMs() uint64 {
	return uint64(int64(p.simulation.getTrueTimeMs()) + p.host.getClockOffset().Milliseconds())
}

func (h *host) getClockOffset() time.Duration { return h.clockError + h.clockStep }

// SetTimer implements replica.Environment.
func (p *process) SetTimer(deadline time.Duration) { p.requestedDeadline = deadline }

// RequestAdvance implements replica.Environment.
func (p *process) RequestAdvance() { p.scheduleEvent(0, func() { p.core.Advance() }) }

// updateTimer schedules only the last deadline that an event requested.
func (p *process) updateTimer() {
	deadline := p.requestedDeadline
	if deadline == p.timerDeadline {
		return
	}
	p.timerDeadline = deadline
	lateness := p.getStream("timer").drawDuration(10*time.Microsecond, time.Millisecond)
	p.scheduleEvent(max(0, deadline-p.Now())+lateness, func() {
		if p.timerDeadline == deadline {
			p.timerDeadline = never
			p.core.Advance()
		}
	})
}

// RunAsync implements replica.Environment. Other events run both before work and
// between work and done, as they do around a goroutine.
func (p *process) RunAsync(task effect.Run, done func(error)) {
	if p.simulation.chargesEachExecution && slices.Contains(executionTaskNames, task.Name) {
		p.runExecution(task, done)
		return
	}
	p.chargeTask(task, func() {
		p.scheduleEvent(p.drawWorkDelay(), func() {
			var err error
			p.allowDiskAccess(func() { err = task.Work() })
			duration := p.drawWorkDelay() + p.takeSyncTime() + time.Duration(p.blockSize)*p.simulation.plan.workTimePerTransaction
			p.scheduleEvent(duration, func() { done(err) })
		})
	})
}

func (p *process) drawWorkDelay() time.Duration {
	r := p.getStream("worker")
	switch s := p.simulation; {
	case s.now < p.host.workStalledUntil:
		return p.host.workStalledUntil - s.now
	case s.now < p.host.slowUntil:
		return r.drawDuration(0, min(400*time.Millisecond, p.host.slowUntil-s.now))
	case r.drawBool(3):
		return r.drawDuration(0, 30*time.Millisecond)
	default:
		return r.drawDuration(0, 2*time.Millisecond)
	}
}

// updateBlockSize infers from the messages which block the workers process, because their tasks are opaque.
func (p *process) updateBlockSize(message wire.Message) {
	if outline, isOutline := message.(wire.Outline); isOutline {
		// A Byzantine outline may claim more transactions than exist, which costs a real node nothing.
		p.blockSize, p.outlineCounts[outline.Height] = outline.TransactionCount, min(int(outline.TransactionCount), int(p.simulation.workload.nonce))
	} else if vote, _ := extractVote(message); vote.Type >= protocol.VotePrecommit {
		p.blockSize = 0
	}
}

// Send implements replica.Environment.
func (p *process) Send(message wire.Message, recipients ...protocol.PublicKey) {
	s := p.simulation
	if p.hasLostPower() {
		return
	}
	p.checkPairHandshake(message, false)
	s.checkCertifiedPrevote(p, message)
	for _, vote := range listOwnVotes(message) {
		if vote.Type == protocol.VotePrecommit && !s.votes.hasSent(p.host, vote.Ballot) {
			s.restartWitness(p)
		}
		s.checkVote(p, vote)
	}
	s.checkEarlyVotes(p, message)
	if outline, isOutline := message.(wire.Outline); isOutline {
		p.ownOutlineCount = int(outline.TransactionCount)
	}
	p.updateBlockSize(message)
	switch syncTime := p.getSyncTime(); {
	case p.isMisbehaving():
		s.sendAsByzantine(p, message, recipients)
	case syncTime > 0:
		s.scheduleAfter(syncTime, func() { s.sendMessage(p, message, recipients) })
	default:
		s.sendMessage(p, message, recipients)
	}
}

// needsHints gives one host an older processor in every other random schedule.
func (p *process) needsHints() bool {
	s := p.simulation
	return s.plan.needsHints || p.host.index == 0 && s.options.Seed%2 == 1 && !s.plan.isScripted
}

func (p *process) getCapabilities() transport.Capabilities {
	return wire.GetOfferedCapabilities(p.build.release, p.needsHints())
}

// GetPeerInfo implements replica.Environment.
func (p *process) GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool) {
	for _, remote := range p.simulation.hostsByKey[peer] {
		if established := p.links[remote.index]; established != nil {
			return transport.PeerInfo{
				RoundTrip: p.simulation.getRoundTrip(p.host, remote), ClockOffset: remote.getClockOffset() - p.host.getClockOffset(),
				Capabilities: p.getCapabilities() & established.remote.getCapabilities(),
			}, true
		}
	}
	return transport.PeerInfo{}, false
}
