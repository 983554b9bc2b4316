package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// FleetFault is what happens to a third of the validators, the next proposers among them.
type FleetFault string

// The faults of RunFleet.
const (
	FleetNoFault FleetFault = "none"
	FleetKill    FleetFault = "kill"
	FleetPause   FleetFault = "pause"
	FleetCut     FleetFault = "cut"
	// FleetLinks is FleetKill with a tenth of all links cut.
	FleetLinks FleetFault = "links"
	// FleetSlow is FleetKill while one other validator needs 300 ms per fsync and another has half a core.
	FleetSlow FleetFault = "slow"
	// FleetStraggler is FleetPause while one other validator needs 15 times as long for each transaction.
	FleetStraggler FleetFault = "straggler"
	// FleetRegions stops no validator, and cuts Asia from both European regions.
	FleetRegions FleetFault = "regions"
	// FleetSplit separates two halves. Only a quarter of the links between them return, so a quorum needs relays.
	FleetSplit FleetFault = "split"
	// FleetNarrow stops no validator, and limits every uplink and downlink to FleetOptions.BitRate.
	FleetNarrow FleetFault = "narrow"
	// FleetOverload stops no validator, and multiplies the CPU time of each transaction by FleetOptions.CostFactor.
	FleetOverload FleetFault = "overload"
	// FleetFailedRounds stops no validator, and loses the prevotes of round 0 at every other height.
	FleetFailedRounds FleetFault = "failed-rounds"
)

// FleetFaults lists every FleetFault.
var FleetFaults = []FleetFault{
	FleetNoFault, FleetKill, FleetPause, FleetCut, FleetLinks, FleetSlow, FleetStraggler, FleetRegions, FleetSplit,
	FleetNarrow, FleetOverload, FleetFailedRounds,
}

const (
	fleetLoadStartAt = 2 * time.Second
	fleetWarmUpEndAt = 6500 * time.Millisecond
	// fleetDrainDuration is how long after the load the last receipts are awaited.
	fleetDrainDuration = 12 * time.Second
	// redialPercent replaces connectPercent after the fault, because the dials have backed off.
	redialPercent = 10
)

// faultOffsets are the times from an outline to the fault. The seed selects one.
var faultOffsets = [...]time.Duration{30e6, 90e6, 400e6, 600e6, 800e6, 950e6}

// FleetOptions describes one run of RunFleet.
type FleetOptions struct {
	Options
	Fault FleetFault
	// Rate is in transactions per second.
	Rate int
	// OutageDuration and LoadDuration run from the fault.
	BlockInterval, OutageDuration, LoadDuration time.Duration
	// FailoverDelay is how long a client waits at a silent node.
	FailoverDelay time.Duration
	// Equal shares of the validators have the capabilities of each of Releases, or else all have the latest.
	Releases []int
	// TaskDiscountPercent lowers the CPU time per transaction.
	TaskDiscountPercent int
	// BitRate, in bits per second, belongs to FleetNarrow, and CostFactor to FleetOverload.
	BitRate    int64
	CostFactor int
	// NeedsHints gives every machine a processor for which transactions travel with signature hints.
	NeedsHints bool
	// RecordsRegions puts the regions into the ledger, and PrefersRegions also prefers the central ones. Both need protocol version 6.
	RecordsRegions, PrefersRegions bool
	// FailedCount, unless it is zero, replaces the third that holds the next proposers: so many validators fail, whole regions first.
	FailedCount int
	// MaxSlowdown, unless it is zero, models shared machines. Every tenth one takes from twice to that many times as long for each
	// transaction, early execution is charged, and the clients of the failed validators move to only herdNodeCount others.
	MaxSlowdown int
	// DownloadDelay is added to each downloaded block, for the slow start of an idle TCP connection.
	DownloadDelay time.Duration
}

// FleetResult holds the measurements of RunFleet. A missing receipt counts with the time until the end of the run.
type FleetResult struct {
	Violation *Violation
	// The latencies cover the payments before the fault, until its end, and after it.
	BeforeP99, FaultP99, FaultMax, ReturnP99, ReturnMax time.Duration
	// AcceptedP99 runs from the last admission of each payment.
	AcceptedP99 time.Duration
	MaxBlockGap time.Duration
	// RejoinMedian and RejoinMax run from the end of the fault to each failed validator's first prevote at an undecided height.
	RejoinMedian, RejoinMax time.Duration
	// MaxCopyCount is the most copies of one committed block that one validator sent.
	MaxCopyCount int
	// SlowDuration is the time in which the clients schedule as many payments as took more than 2 s.
	SlowDuration                                    time.Duration
	FaultRoundCount, ReturnRoundCount, RefusedCount int
	// Cores is the median CPU use, and MessageRate the mean of the messages sent per second, from the fault on.
	Cores, MessageRate float64
	// Goodput is the transactions per second that committed during the fault.
	Goodput float64
	// These are the mean validator's bytes sent and transfers executed during the fault, for each committed transfer.
	BytesPerTransfer, ExecutionsPerTransfer float64
	// Timeline has a line for each outline and commit, and for each second's messages.
	Timeline []string
}

// fleet is a simulation of the reference fleet under the cost model.
type fleet struct {
	*simulation
	FleetOptions
	// layout draws the machines and the cut links, which therefore depend on the seed alone.
	layout   random
	clients  fleetClients
	faultAt  time.Duration
	isFailed []bool
	measured FleetResult
	// rejoinedAt holds the time of each validator's first timely prevote after the fault, or zero.
	rejoinedAt []time.Duration
	copyCounts map[servedBlock]int
	// messageCounts covers the current second, and messageCount the time from faultAt.
	messageCounts map[string]int
	messageCount  int
	lastOutline   string
	lastCommitAt  time.Duration
}

// RunFleet measures the latency of an open loop of clients through one fault, on machines of two cores in five regions.
func RunFleet(options FleetOptions) FleetResult {
	powers := slices.Repeat([]uint64{10}, options.ValidatorCount)
	if len(options.Releases) == 0 {
		options.Releases = []int{release.Number}
	}
	f := &fleet{
		FleetOptions: options, layout: newRandom(^options.Seed), faultAt: never / 2,
		isFailed: make([]bool, len(powers)), rejoinedAt: make([]time.Duration, len(powers)), messageCounts: map[string]int{},
		simulation: newSimulation(options.Options, plan{
			validatorCount: len(powers), powers: powers, changedPowers: powers, blockInterval: options.BlockInterval, activationDelay: 5,
			genesisVersion: slices.Min(options.Releases), targetVersion: slices.Min(options.Releases), minRelease: release.Number,
			faultsEndAt: never, isScripted: true, taskDiscountPercent: options.TaskDiscountPercent, needsHints: options.NeedsHints,
			regions: newFleetRegionPlan(options.RecordsRegions, options.PrefersRegions),
		}),
	}
	for index, target := range f.hosts {
		target.hardware = hardware{coreCount: 2, speedPercent: 60 + f.layout.IntN(41)}
		if index%37 == 0 {
			target.speedPercent = 50
		}
		if options.MaxSlowdown > 1 && index%10 == 9 {
			target.taskPenalty = 1 + index/10%(options.MaxSlowdown-1)
		}
		target.build = newBuild(options.Releases[index*len(options.Releases)/len(f.hosts)])
	}
	f.observeSend, f.observeBlock = f.recordSend, f.recordBlock
	f.dropsMessage, f.copyCounts = f.interceptDownload, map[servedBlock]int{}
	f.executionCount, f.countingRegistries = new(atomic.Int64), map[build]*rules.Registry{}
	f.chargesEachExecution = options.MaxSlowdown > 0
	f.startClients()
	for f.result.Violation == nil && f.now < f.faultAt+f.LoadDuration+fleetDrainDuration && (f.now < f.faultAt+f.LoadDuration || f.clients.pendingCount > 0) {
		f.startStoppedHosts()
		f.maintainLinks()
		f.checkFreshness()
		if f.runUntil(f.now + tickInterval); f.now%time.Second == 0 {
			f.flushMessageCounts()
		}
	}
	return f.summarizeRun()
}

func (f *fleet) addTimelineEntry(format string, arguments ...any) {
	f.measured.Timeline = append(f.measured.Timeline, fmt.Sprintf("%7.3f ", f.now.Seconds())+fmt.Sprintf(format, arguments...))
}

// recordSend schedules the fault at the first outline after the warm-up.
func (f *fleet) recordSend(source *host, message wire.Message) {
	if bundle, isBundle := message.(wire.Bundle); isBundle {
		f.messageCounts[fmt.Sprint("Bundle", bundle.Stage)]++
	} else {
		f.messageCounts[getMessageName(message)]++
	}
	f.messageCount++
	f.recordRejoin(source, message)
	outline, isOutline := message.(wire.Outline)
	if !isOutline {
		return
	}
	if description := fmt.Sprintf("outline of height %d, round %d, by %s", outline.Height, outline.Round, source); description != f.lastOutline {
		f.lastOutline = description
		f.addTimelineEntry("%s: %d transactions", description, int(outline.TransactionCount)*TransactionWeight)
	}
	if f.now > fleetWarmUpEndAt && f.faultAt == never/2 {
		f.faultAt = f.now + faultOffsets[f.Seed%uint64(len(faultOffsets))]
		f.scheduleAt(f.faultAt, func() { f.injectFault(outline.Height, source) })
	}
}

func (f *fleet) recordBlock(round uint32) {
	f.addTimelineEntry(" commit of height %d, round %d", f.ledger.header.Height, round)
	if f.now > f.faultAt+f.OutageDuration {
		f.measured.ReturnRoundCount += int(round)
	} else {
		f.measured.FaultRoundCount += int(round)
	}
	if f.ledger.header.TransactionCount > 0 {
		if f.now > f.faultAt {
			f.measured.MaxBlockGap = max(f.measured.MaxBlockGap, f.now-f.lastCommitAt)
		}
		f.lastCommitAt = f.now
	}
}

func (f *fleet) flushMessageCounts() {
	means := map[string]int{}
	for name, count := range f.messageCounts {
		if count >= len(f.hosts) {
			means[name] = count / len(f.hosts)
		}
	}
	busiest := slices.MaxFunc(f.hosts, func(a, b *host) int { return cmp.Compare(a.uplink.getBacklog(), b.uplink.getBacklog()) })
	f.addTimelineEntry("   sent by the mean validator: %v; longest uplink backlog: %s%s", means, busiest.uplink.getBacklog().Round(time.Millisecond), f.describePacing())
	clear(f.messageCounts)
}

// injectFault hits proposer, whose turn is at height, and the first-ranked validators of the following heights.
func (f *fleet) injectFault(height uint64, proposer *host) {
	f.addTimelineEntry("fault: %s", f.Fault)
	f.messageCount, f.connectPercent = 0, redialPercent
	for _, target := range f.hosts {
		target.cpuTime = 0
	}
	f.measureEfficiency()
	switch f.Fault {
	case FleetNoFault:
		return
	case FleetNarrow:
		for _, target := range f.hosts {
			f.limitBitRates(target, f.BitRate, f.BitRate, f.OutageDuration)
		}
		return
	case FleetOverload:
		for _, target := range f.hosts {
			target.taskPenalty = f.CostFactor - 1
			f.scheduleAfter(f.OutageDuration, func() { target.taskPenalty = 0 })
		}
		return
	case FleetFailedRounds:
		f.dropsMessage = f.dropsFirstPrevotes
		return
	case FleetRegions:
		f.cutLinks(f.hosts, func(first, second, _ int) bool {
			return roundTripsMs[f.hosts[first].region][f.hosts[second].region] == 200
		}, false, f.OutageDuration)
		return
	case FleetSplit:
		isAcross := func(first, second, count int) bool { return first < count/2 && second >= count/2 }
		f.cutLinks(f.hosts, func(first, second, count int) bool { return isAcross(first, second, count) && f.layout.drawBool(75) }, false, time.Hour)
		f.cutLinks(f.hosts, isAcross, false, f.OutageDuration)
		return
	case FleetLinks:
		f.cutLinks(f.hosts, func(int, int, int) bool { return f.layout.drawBool(10) }, false, f.OutageDuration)
	default:
	}
	f.selectFailedRegions()
	for failedCount, validators := 0, f.ledger.system.Validators; f.FailedCount == 0 && failedCount < (len(f.hosts)-1)/3; height++ {
		if !f.isFailed[proposer.index] {
			f.isFailed[proposer.index], failedCount = true, failedCount+1
		}
		index, _ := f.getElection().NewRanking(validators, height, 0).FindFirst(func(int) bool { return true })
		proposer = f.hostsByKey[validators.At(index).PublicKey][0]
	}
	f.failHosts()
}

// dropsFirstPrevotes also drops the repaired copies of votes.
func (f *fleet) dropsFirstPrevotes(_, _ *host, message wire.Message) bool {
	message = unwrapPacket(message)
	vote, _ := extractVote(message)
	isSelected := message.Kind() == wire.KindVotes || vote.Type == protocol.VotePrevote && vote.Round == 0 && vote.Height%2 == 0
	return isSelected && f.now < f.faultAt+f.OutageDuration
}

// measureEfficiency covers the time from now until the end of the fault or of the load.
func (f *fleet) measureEfficiency() {
	startBytes, startExecutionCount, startCount := f.sentBytes, f.executionCount.Load(), len(f.ledger.isExecuted)
	duration := min(f.OutageDuration, f.LoadDuration)
	f.scheduleAfter(duration, func() {
		committedCount, hostCount := float64(len(f.ledger.isExecuted)-startCount), float64(len(f.hosts))
		f.measured.Goodput = committedCount * TransactionWeight / duration.Seconds()
		f.measured.BytesPerTransfer = float64(f.sentBytes-startBytes) / hostCount / committedCount / TransactionWeight
		f.measured.ExecutionsPerTransfer = float64(f.executionCount.Load()-startExecutionCount) / hostCount / committedCount
	})
}

func (f *fleet) failHosts() {
	var survivors []*host
	isSurvivor, failoverDelay := make([]bool, len(f.hosts)), f.FailoverDelay
	for index, target := range f.hosts {
		switch {
		case !f.isFailed[index]:
			survivors, isSurvivor[index] = append(survivors, target), true
		case f.Fault == FleetPause || f.Fault == FleetStraggler:
			pauseProcess(f.simulation, target, f.OutageDuration)
		case f.Fault != FleetCut:
			f.killHost(target, f.OutageDuration)
			failoverDelay = connectionResetDelay
		}
	}
	if endsAt := f.now + f.OutageDuration; f.Fault == FleetCut {
		f.partitions = append(f.partitions, &partition{f.isFailed, isSurvivor, endsAt, true}, &partition{isSurvivor, f.isFailed, endsAt, true})
	}
	if indexes := f.layout.Perm(len(survivors)); f.Fault == FleetSlow {
		survivors[indexes[0]].syncDelay = 300 * time.Millisecond
		survivors[indexes[1]].hardware = hardware{coreCount: 1, speedPercent: 50}
	} else if f.Fault == FleetStraggler {
		survivors[indexes[0]].taskPenalty = 14
	}
	f.scheduleAfter(failoverDelay, f.failOverClients)
}

func (f *fleet) summarizeRun() FleetResult {
	// A payment that is scheduled this long before an event may still wait at the event.
	const overlap = 2 * time.Second
	result, returnAt, elapsed := f.measured, f.faultAt+f.OutageDuration, (f.now - f.faultAt).Seconds()
	result.Violation, result.RefusedCount = f.result.Violation, f.clients.refusedCount*TransactionWeight
	result.BeforeP99, _ = f.measureLatency(fleetLoadStartAt+time.Second, f.faultAt-overlap)
	result.FaultP99, result.FaultMax = f.measureLatency(f.faultAt-overlap, returnAt-overlap)
	result.ReturnP99, result.ReturnMax = f.measureLatency(returnAt-overlap, never)
	result.RejoinMedian, result.RejoinMax = f.measureRejoin()
	result.AcceptedP99 = f.measureAcceptedLatency()
	slowest := slices.MaxFunc(f.clients.requests, func(a, b *request) int { return cmp.Compare(a.receiptAt-a.scheduledAt, b.receiptAt-b.scheduledAt) })
	result.Timeline = append(result.Timeline, fmt.Sprintf("slowest receipt: scheduled at %.3f, last admitted at %.3f, in height %d, received at %.3f",
		slowest.scheduledAt.Seconds(), slowest.admittedAt.Seconds(), slowest.height, slowest.receiptAt.Seconds()))
	for _, sent := range f.clients.requests {
		if sent.receiptAt == 0 || sent.receiptAt > sent.scheduledAt+2*time.Second {
			result.SlowDuration += f.getRequestInterval()
		}
	}
	var cpuTimes []time.Duration
	for _, target := range f.hosts {
		cpuTimes = append(cpuTimes, target.cpuTime)
	}
	slices.Sort(cpuTimes)
	result.Cores, result.MessageRate = cpuTimes[len(cpuTimes)/2].Seconds()/elapsed, float64(f.messageCount)/elapsed/float64(len(f.hosts))
	return result
}
