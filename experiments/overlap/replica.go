package main

import (
	"slices"
	"time"
)

// These equal the ledger's, except executionTime, which stands for its execution and fsync after the cutoff.
const (
	forwardMargin  = 5 * time.Millisecond
	resendInterval = 90 * time.Millisecond
	silenceTimeout = 350 * time.Millisecond
	roundTimeout   = 1300 * time.Millisecond
	executionTime  = 10 * time.Millisecond
	// windowSize is the number of slots from the first open one in which a validator acts.
	windowSize = 6
)

// slot is one proposer's turn. The rules are those of Simplex: a validator either precommits a
// locked block or times out, and a block may omit only slots that have a quorum of timeouts.
type slot struct {
	block                            *message
	cutoffAt, executedAt, nextSendAt time.Duration
	voteCounts                       [typeTimeout + 1]int
	hasSent                          [typeBlock + 1]bool
	// forwardedCounts is what this node has received as the proposer, by origin.
	forwardedCounts map[int]uint32
}

// peerLinks is what a replica needs of the network.
type peerLinks interface {
	sendMessage(m *message, recipientIndexes ...int)
	getLink(peerIndex int) (roundTrip, clockOffset time.Duration)
}

// replica runs one variant at one validator. Its times are measured from startTime.
type replica struct {
	variant
	workload
	links     peerLinks
	index     int
	startTime time.Time

	slots map[int]*slot
	// openNumber is the first slot that is neither locked nor timed out. It has been since openedAt.
	openNumber, committedNumber, latestNumber int
	openedAt, now, wakeAt                     time.Duration
	result                                    result
}

func newReplica(selected variant, load workload, links peerLinks, index int, startTime time.Time) *replica {
	quorum := computeQuorum(load.validatorCount)
	genesis := &slot{block: &message{transferCounts: make([]uint32, load.validatorCount)}, voteCounts: [...]int{quorum, quorum, 0}}
	return &replica{
		variant: selected, workload: load, links: links, index: index, startTime: startTime,
		slots: map[int]*slot{0: genesis}, openNumber: 1, result: newResult(selected.name, load.countArrivals(load.duration)),
	}
}

func (r *replica) getSlot(number int) *slot {
	if r.slots[number] == nil {
		r.slots[number] = &slot{forwardedCounts: map[int]uint32{}}
	}
	return r.slots[number]
}

func (r *replica) hasQuorum(number int, vote messageType) bool {
	return r.getSlot(number).voteCounts[vote] >= computeQuorum(r.validatorCount)
}

func (r *replica) getStage(number int) stage {
	isLocked, hasTimedOut := r.hasQuorum(number, typePrevote), r.hasQuorum(number, typeTimeout)
	switch {
	case r.getSlot(number).block == nil:
	case isLocked && (hasTimedOut || r.hasQuorum(number, typePrecommit)):
		return stageClosed
	case isLocked:
		return stageLocked
	case r.getSlot(number).hasSent[typePrevote] && !hasTimedOut:
		return stagePrevoted
	}
	return stageNone
}

func (r *replica) handleMessage(now time.Duration, m *message) {
	switch current := r.getSlot(m.slotNumber); m.messageType {
	case typeForward:
		current.forwardedCounts[m.senderIndex] = m.transferCounts[0]
	case typeBlock:
		_, clockOffset := r.links.getLink(m.senderIndex)
		current.block, current.executedAt = m, now+executionTime
		current.cutoffAt = time.UnixMicro(m.cutoffMicroseconds).Sub(r.startTime) - clockOffset
		r.latestNumber = max(r.latestNumber, m.slotNumber)
	default:
		current.voteCounts[m.messageType]++
	}
}

// advance takes every action that is due, and returns the time of the next one.
func (r *replica) advance(now time.Duration) (wakeAt time.Duration) {
	r.now, r.wakeAt = now, now+resendInterval
	for r.hasQuorum(r.openNumber, typePrevote) || r.hasQuorum(r.openNumber, typeTimeout) {
		r.openNumber, r.openedAt = r.openNumber+1, now
	}
	for number := r.committedNumber + 1; number < r.openNumber+windowSize; number++ {
		r.forwardTransfers(number)
		r.proposeBlock(number)
		r.castVotes(number)
		if r.hasQuorum(number, typePrecommit) {
			r.commitBlock(number)
		}
	}
	return r.wakeAt
}

func (r *replica) isDue(deadline time.Duration) bool {
	if deadline > r.now {
		r.wakeAt = min(r.wakeAt, deadline)
	}
	return deadline <= r.now
}

func (r *replica) estimateCutoff(number int) time.Duration {
	return r.getSlot(r.latestNumber).cutoffAt + time.Duration(number-r.latestNumber)*r.interval
}

// forwardTransfers sends every uncommitted transfer, so that a failed slot delays none beyond the next block.
func (r *replica) forwardTransfers(number int) {
	current, proposerIndex := r.getSlot(number), r.selectProposer(number, r.validatorCount)
	roundTrip, _ := r.links.getLink(proposerIndex)
	if number <= r.latestNumber || number < r.openNumber || !r.isDue(max(current.nextSendAt, r.estimateCutoff(number)-roundTrip/2-forwardMargin)) {
		return
	}
	current.nextSendAt = r.now + resendInterval
	count := r.countArrivals(r.now)
	pendingCount := count - r.getSlot(r.committedNumber).block.transferCounts[r.index]
	r.links.sendMessage(&message{messageType: typeForward, slotNumber: number, transferCounts: []uint32{count}, payloadSize: int(pendingCount) * transferSize}, proposerIndex)
}

// listParents returns, latest first, the blocks at minStage that the block of number may extend.
func (r *replica) listParents(number int, minStage stage) (parentNumbers []int) {
	for candidate := number - 1; ; candidate-- {
		// A block that is only prevoted is safe as a parent only in the directly preceding slot.
		if reached := r.getStage(candidate); reached >= minStage && (reached >= stageLocked || candidate == number-1) {
			parentNumbers = append(parentNumbers, candidate)
		}
		if !r.hasQuorum(candidate, typeTimeout) {
			return parentNumbers
		}
	}
}

func (r *replica) proposeBlock(number int) {
	current := r.getSlot(number)
	if current.hasSent[typeBlock] || r.selectProposer(number, r.validatorCount) != r.index {
		return
	}
	parentNumbers := r.listParents(number, r.proposeAfter)
	if len(parentNumbers) == 0 || !r.isDue(r.estimateCutoff(number)) {
		return
	}
	block := &message{
		messageType: typeBlock, slotNumber: number, parentNumber: parentNumbers[0], cutoffMicroseconds: r.startTime.Add(r.now).UnixMicro(),
		transferCounts: slices.Clone(r.getSlot(parentNumbers[0]).block.transferCounts),
	}
	for origin, count := range current.forwardedCounts {
		if included := block.transferCounts[origin]; count > included {
			block.transferCounts[origin] = count
			block.payloadSize += int(count-included) * transferSize
		}
	}
	r.broadcastOnce(block, r.countRecipients(number, r.validatorCount))
}

func (r *replica) castVotes(number int) {
	current := r.getSlot(number)
	castVote := func(vote messageType) {
		r.broadcastOnce(&message{messageType: vote, slotNumber: number}, r.countLive(r.validatorCount))
	}
	if current.block != nil && r.isDue(current.executedAt) && slices.Contains(r.listParents(number, r.prevoteAfter), current.block.parentNumber) {
		castVote(typePrevote)
	}
	switch {
	case current.hasSent[typePrecommit] || current.hasSent[typeTimeout]:
	case r.getStage(number) >= stageLocked:
		castVote(typePrecommit)
	case r.shouldTimeOut(number):
		castVote(typeTimeout)
	}
}

// shouldTimeOut also ends, without a timer, a slot that can no longer get a quorum or whose parent this node has left.
func (r *replica) shouldTimeOut(number int) bool {
	current, timeout := r.getSlot(number), silenceTimeout
	if current.voteCounts[typeTimeout] > r.validatorCount-computeQuorum(r.validatorCount) {
		return true
	}
	if block := current.block; block != nil {
		if timeout = roundTimeout; r.getSlot(block.parentNumber).hasSent[typeTimeout] && !r.hasQuorum(block.parentNumber, typePrevote) {
			return true
		}
	}
	return number == r.openNumber && r.isDue(max(r.openedAt, r.estimateCutoff(number))+timeout)
}

// commitBlock commits the block of number after its ancestors, once all of them have arrived.
func (r *replica) commitBlock(number int) (isCommitted bool) {
	if number < r.committedNumber {
		panic("a decided block does not extend the last committed one")
	}
	block := r.getSlot(number).block
	if number == r.committedNumber || block == nil || !r.commitBlock(block.parentNumber) {
		return number == r.committedNumber
	}
	for sequence := r.getSlot(block.parentNumber).block.transferCounts[r.index]; sequence < block.transferCounts[r.index]; sequence++ {
		r.result.Latency.Buckets[(r.now-r.computeArrival(sequence)).Milliseconds()]++
	}
	r.committedNumber, r.result.SlotNumbers = number, append(r.result.SlotNumbers, number)
	return true
}

func (r *replica) broadcastOnce(m *message, recipientCount int) {
	if hasSent := &r.getSlot(m.slotNumber).hasSent[m.messageType]; !*hasSent {
		*hasSent = true
		recipientIndexes := make([]int, recipientCount)
		for offset := range recipientIndexes {
			recipientIndexes[offset] = (r.index + offset) % recipientCount
		}
		r.links.sendMessage(m, recipientIndexes...)
	}
}
