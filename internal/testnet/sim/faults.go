package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

// fault is one kind of failure. inject applies it to targets for duration.
type fault struct {
	name   string
	inject func(s *simulation, targets []*host, duration time.Duration)
}

var linkCuts = fault{"cut_links", cutRandomLinks}

var faults = []fault{
	newHostFault("message_loss", dropMessages),
	newHostFault("message_reordering", reorderMessages),
	newHostFault("message_duplication", duplicateMessages),
	newHostFault("growing_inbound_delay", growInboundDelay),
	newHostFault("connection_reset", resetConnections),
	newHostFault("pause", pauseProcess),
	newHostFault("slow_workers", slowWorkers),
	newHostFault("slow_disk", slowDisk),
	newHostFault("slow_cpu", slowCPU),
	newHostFault("narrow_link", narrowLink),
	newHostFault("clock_step", stepClock),
	newHostFault("kill", killProcess),
	newHostFault("power_loss", losePower),
	newHostFault("power_loss_at_write", losePowerAtWrite),
	newHostFault("power_loss_at_send", losePowerAtSend),
	newHostFault("power_loss_in_recovery", losePowerInRecovery),
	newHostFault("full_disk", fillDisk),
	newHostFault("wiped_disk", wipeDisk),
	newHostFault("downgrade", downgradeRelease),
	newHostFault("slow_signer", slowSigner),
	newHostFault("unavailable_signer", disconnectSigner),
	newHostFault("crash_at_signer_request", crashAtSignerRequest),
	{"restored_disk", restoreDisks},
	{"high_latency", delayMessages},
	{"vote_loss", dropVotes},
	{"quorum_exchange", exchangeQuorum},
	{"partition", partitionBothWays},
	{"one_way_partition", partitionOneWay},
	linkCuts,
	certificateHiding,
}

// newHostFault applies inject, which reports whether the fault was possible, to each target.
func newHostFault(name string, inject func(s *simulation, target *host, duration time.Duration) bool) fault {
	return fault{name, func(s *simulation, targets []*host, duration time.Duration) {
		injectedCount := 0
		for _, target := range targets {
			if inject(s, target, duration) {
				s.incrementCounter("fault/" + name)
				injectedCount++
			}
		}
		if injectedCount == len(s.hosts) {
			s.incrementCounter("fault/" + name + "_on_all_hosts")
		}
	}}
}

func (s *simulation) scheduleFaults() {
	if len(s.plan.faults) == 0 {
		return
	}
	s.scheduleAt(0, s.assignSlowHardware)
	drawGap := func() time.Duration { return s.getStream("fault_time").drawDuration(0, 2*s.plan.meanFaultGap) }
	for startAt := drawGap(); startAt < s.plan.faultsEndAt; startAt += drawGap() {
		r := newRandom(s.getStream("fault_choice").Uint64())
		s.scheduleAt(startAt, func() { s.injectRandomFault(r) })
	}
}

func (s *simulation) injectRandomFault(r random) {
	selected, hostCount := drawElement(r, s.plan.faults...), len(s.hosts)
	targetCount := drawElement(r, 1, 1, 1, (hostCount-1)/3, (hostCount-1)/3, 1+r.IntN(hostCount), hostCount)
	maxDuration := drawElement(r, 300*time.Millisecond, 2*time.Second, 5*time.Second, 15*time.Second)
	if r.drawBool(3) {
		maxDuration = s.plan.faultsEndAt
	}
	targets := drawElement(r, s.shuffleHosts(r), s.shuffleHosts(r), s.listNextProposers())[:targetCount]
	duration := min(r.drawDuration(0, maxDuration), s.plan.faultsEndAt-s.now)
	s.writeTrace("FAULT %s on %v for %s", selected.name, targets, duration)
	selected.inject(s, targets, duration)
}

// listNextProposers returns all hosts, beginning with the best-ranked proposers of the next height.
func (s *simulation) listNextProposers() (ranked []*host) {
	validators := s.ledger.system.Validators
	for index := range s.getElection().RankProposers(s.ledger.system.GetMembership(), s.ledger.system.Proposers, s.ledger.header.Height+1, 0).All {
		ranked = append(ranked, s.hostsByKey[validators.At(index).PublicKey]...)
	}
	return append(ranked, slices.DeleteFunc(slices.Clone(s.hosts), func(other *host) bool { return getPower(validators, other) > 0 })...)
}

// exchangeQuorum lets rounds fail while some validators are down. As they return,
// as many others stop, so the new quorum begins in different rounds.
func exchangeQuorum(s *simulation, _ []*host, duration time.Duration) {
	s.incrementCounter("fault/quorum_exchange")
	dropVotes(s, nil, duration)
	s.voteLossPercents[protocol.VotePrevote], s.voteLossPercents[protocol.VoteTimeout] = 100, 0
	shuffled, groupSize := s.shuffleHosts(s.getStream("quorum_exchange")), (s.plan.validatorCount-1)/3
	for index, first := range shuffled[:groupSize] {
		s.cutPower(first, duration)
		s.scheduleAfter(duration, func() { s.cutPower(shuffled[groupSize+index], 2*maxBlockGap) })
	}
}

func pauseProcess(s *simulation, target *host, duration time.Duration) bool {
	if target.process == nil {
		return false
	}
	target.pausedUntil = s.now + duration
	target.markImpaired(target.pausedUntil)
	s.scheduleAt(target.pausedUntil, target.process.runBacklog)
	return true
}

func slowWorkers(s *simulation, target *host, duration time.Duration) bool {
	target.slowUntil = s.now + duration
	target.markImpaired(target.slowUntil)
	return true
}

func stepClock(s *simulation, target *host, duration time.Duration) bool {
	r := s.getStream("clock_step", target.index)
	if !s.canBecomeFaulty(target) {
		return false
	}
	maxStep := drawElement(r, 3*time.Second, 15*time.Second, 4*time.Hour)
	target.clockStep = r.drawDuration(-maxStep, maxStep)
	s.writeTrace("%s has a clock step of %s", target, target.clockStep)
	s.scheduleAfter(duration, func() { target.clockStep = 0 })
	return true
}

func killProcess(s *simulation, target *host, duration time.Duration) bool {
	s.killHost(target, s.getStream("kill", target.index).drawDuration(duration/2, duration))
	return true
}

func losePower(s *simulation, target *host, duration time.Duration) bool {
	s.cutPower(target, s.getStream("power_loss", target.index).drawDuration(duration/2, duration))
	return true
}

func losePowerAtWrite(s *simulation, target *host, duration time.Duration) bool {
	if target.process == nil || target.process.crash != nil {
		return false
	}
	target.process.crashAtDiskOperation(1+s.getStream("power_loss_at_write", target.index).IntN(20), duration)
	return true
}

// losePowerAtSend interrupts a broadcast, so that only some peers receive it.
func losePowerAtSend(s *simulation, target *host, duration time.Duration) bool {
	r := s.getStream("power_loss_at_send", target.index)
	if target.process == nil || target.process.crash != nil {
		return false
	}
	target.process.crash = &pendingCrash{
		downtime: duration, sendCount: 1 + r.IntN(2*len(s.hosts)),
		kind: drawElement(r, wire.KindVote, wire.KindVote, wire.KindProposal, wire.KindShard),
	}
	return true
}

func losePowerInRecovery(s *simulation, target *host, duration time.Duration) bool {
	target.crashesInRecovery = true
	return drawElement(s.getStream("power_loss_in_recovery", target.index), killProcess, losePowerAtWrite)(s, target, duration)
}

func fillDisk(s *simulation, target *host, duration time.Duration) bool {
	target.diskFullUntil = s.now + duration
	target.disk.SetCapacity(target.disk.UsedSize() + s.getStream("full_disk", target.index).Int64N(2000))
	return true
}

func wipeDisk(s *simulation, target *host, duration time.Duration) bool {
	if !s.canBecomeFaulty(target) {
		return false
	}
	s.killHost(target, duration/4)
	s.replaceDisk(target, memfs.New())
	return true
}

// downgradeRelease may come before or after the activation of the dropped version.
func downgradeRelease(s *simulation, target *host, duration time.Duration) bool {
	upgraded := target.build
	if upgraded.newestVersion != s.plan.targetVersion {
		return false
	}
	downgraded := newBuild(upgraded.newestVersion - 1)
	downgraded.isDefective = upgraded.isDefective
	s.installBuild(target, downgraded)
	s.scheduleAfter(duration, func() {
		if s.isFaultPhase() {
			s.installBuild(target, upgraded)
		}
	})
	return true
}
