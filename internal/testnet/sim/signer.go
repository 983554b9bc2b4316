package sim

import (
	"time"

	"nerova.example/ledger/internal/storage/signer"
)

const (
	// maxSignerLatency is the usual time for which a request, or its reply, waits for a goroutine.
	maxSignerLatency = 200 * time.Microsecond
	// firstAsynchronousRelease is the first release that does not sign on its event loop.
	firstAsynchronousRelease = 6
)

// signerFaults is the state of one host's faults of the signer.
type signerFaults struct {
	// Until signerSlowUntil, each request and each reply takes up to signerLatency.
	signerLatency, signerSlowUntil time.Duration
	signerUnavailableUntil         time.Duration
	// signerRequestLossPercent of the requests to an unavailable shared signer are lost, and the replies to all others.
	signerRequestLossPercent int
}

// signerStage is a point in the life of a request at which the power can fail.
type signerStage int

const (
	beforeSignerWrite signerStage = iota + 1
	// duringSignerWrite fails one of the first disk operations, which include the fsync of the record.
	duringSignerWrite
	beforeSignerReply
)

// CallSigner implements replica.Environment. Other events run before the signer executes the request, and until its reply.
func (p *process) CallSigner(request signer.Request, done func(signer.Reply, error)) {
	p.simulation.votes.recordEarlyBallots(p.host, request)
	if p.host.pair != nil {
		p.callSharedSigner(request, done)
		return
	}
	if p.signsOnEventLoop() {
		var reply signer.Reply
		var err error
		p.allowDiskAccess(func() { reply, err = p.signer.Execute(request) })
		p.backlog = append([]func(){func() { done(reply, err) }}, p.backlog...)
		p.simulation.scheduleAfter(0, p.runBacklog)
		return
	}
	p.scheduleEvent(p.drawSignerLatency(), func() { p.executeSignerRequest(request, done) })
}

// signsOnEventLoop lets half of the hosts that run an earlier release stall during each fsync of a vote, as those
// releases do. The others sign asynchronously, so that every schedule can test that.
func (p *process) signsOnEventLoop() bool {
	return p.build.release < firstAsynchronousRelease && hashValues(p.simulation.options.Seed, uint64(p.host.index))%2 == 0
}

func (p *process) executeSignerRequest(request signer.Request, done func(signer.Reply, error)) {
	s, r := p.simulation, p.getStream("signer")
	if p.crashesAtSignerStage(beforeSignerWrite) {
		return
	}
	if p.crash != nil && p.crash.signerStage == duringSignerWrite {
		p.crashAtDiskOperation(1+r.IntN(4), p.crash.downtime)
	}
	reply, err := signer.Reply{}, signer.ErrUnavailable
	isUnavailable := s.now < p.host.signerUnavailableUntil
	if !isUnavailable || r.drawBool(50) {
		p.allowDiskAccess(func() { reply, err = p.signer.Execute(request) })
	}
	if isUnavailable && err == nil {
		s.incrementCounter("branch/signer_reply_lost")
		reply, err = signer.Reply{}, signer.ErrUnavailable
	}
	p.scheduleEvent(p.takeSyncTime()+p.drawSignerLatency(), func() {
		if p.crashesAtSignerStage(beforeSignerReply) {
			return
		}
		if len(reply.Signatures) > 0 && request.ListBallots()[0].Height <= p.height {
			s.incrementCounter("branch/signer_reply_after_commit")
		}
		done(reply, err)
	})
}

func (p *process) drawSignerLatency() time.Duration {
	maxLatency := maxSignerLatency
	if remaining := p.host.signerSlowUntil - p.simulation.now; remaining > 0 {
		maxLatency = min(p.host.signerLatency, remaining)
	}
	return p.getStream("signer").drawDuration(0, maxLatency)
}

// crashesAtSignerStage reports whether the process ends with the current event, by a power loss or by SIGKILL.
func (p *process) crashesAtSignerStage(stage signerStage) bool {
	if p.crash == nil || p.crash.signerStage != stage {
		return false
	}
	s, stop := p.simulation, drawElement(p.getStream("signer"), p.simulation.cutPower, p.simulation.killHost)
	s.incrementCounter("branch/crash_with_signer_request")
	p.exit = func() { stop(p.host, min(p.crash.downtime, max(0, s.plan.faultsEndAt-s.now))) }
	return true
}

// slowSigner makes replies arrive after their round or height has ended.
func slowSigner(s *simulation, target *host, duration time.Duration) bool {
	target.signerLatency = drawElement(s.getStream("slow_signer", target.index), 100*time.Millisecond, time.Second, 5*time.Second)
	target.signerSlowUntil = s.now + duration
	target.markImpaired(target.signerSlowUntil)
	return true
}

// disconnectSigner loses each request or its reply, as the socket of a signer in another process can.
func disconnectSigner(s *simulation, target *host, duration time.Duration) bool {
	target.signerUnavailableUntil = max(target.signerUnavailableUntil, s.now+duration)
	target.markImpaired(target.signerUnavailableUntil)
	return true
}

func crashAtSignerRequest(s *simulation, target *host, duration time.Duration) bool {
	if target.process == nil || target.process.crash != nil {
		return false
	}
	stage := drawElement(s.getStream("crash_at_signer_request", target.index), beforeSignerWrite, duringSignerWrite, beforeSignerReply)
	target.process.crash = &pendingCrash{downtime: duration, signerStage: stage}
	return true
}
