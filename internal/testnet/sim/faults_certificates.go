package sim

import (
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// minHidingDuration lets the three rounds of a height pass.
	minHidingDuration = 6 * time.Second
	// witnessRestartPercent of the witnesses restart after a precommit.
	witnessRestartPercent = 25
)

var certificateHiding = fault{"hidden_certificate", hideCertificates}

// hideCertificates makes the network an adversary of the locking rules. In most rounds, only the witnesses,
// under a third of the hosts, get the prevotes in time. They lock, and whatever would reveal their certificate
// is delayed too. The others therefore begin the next round with another block, which a witness must not prevote.
func hideCertificates(s *simulation, _ []*host, duration time.Duration) {
	s.incrementCounter("fault/hidden_certificate")
	s.certificatesHiddenUntil = max(s.certificatesHiddenUntil, min(s.now+duration+minHidingDuration, s.plan.faultsEndAt))
	for _, target := range s.hosts {
		target.markImpaired(s.certificatesHiddenUntil + maxMessageDelay)
	}
}

// isWitness selects the same hosts for every message of a round, and all hosts in one round of four.
func (s *simulation) isWitness(target *host, ballot protocol.Ballot) bool {
	r := newStream(s.options.Seed, "witness", int(ballot.Height), int(ballot.Round))
	if r.drawBool(25) {
		return true
	}
	witnessCount := 1 + r.IntN((s.plan.validatorCount-1)/3)
	return r.Perm(s.plan.validatorCount + 1)[target.keyIndex] < witnessCount
}

// drawHidingDelay returns how long hideCertificates holds message. r is the stream of its link.
func (s *simulation) drawHidingDelay(r random, destination *host, message wire.Message) time.Duration {
	if s.now >= s.certificatesHiddenUntil {
		return 0
	}
	message = unwrapPacket(message)
	vote, _ := extractVote(message)
	isHeld := vote.Type == protocol.VotePrevote && !s.isWitness(destination, vote.Ballot)
	switch message := message.(type) {
	case wire.Vote:
		isHeld = isHeld || message.Certificate != nil
	case wire.Proposal:
		isHeld = message.Certificate != nil
	case wire.Votes:
		isHeld = true
	}
	if !isHeld {
		return 0
	}
	return min(r.drawDuration(time.Second, 2*minHidingDuration), s.certificatesHiddenUntil-s.now)
}

// restartWitness sometimes kills p after its precommit, so that it must recover its lock from the disk.
func (s *simulation) restartWitness(p *process) {
	if s.now < s.certificatesHiddenUntil && p.getStream("witness_restart").drawBool(witnessRestartPercent) {
		p.scheduleEvent(0, func() { p.exit = func() { s.killHost(p.host, 0) } })
	}
}
