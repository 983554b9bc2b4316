package main

import (
	"slices"
	"time"

	"nerova.example/ledger/experiments/lanes/lanes"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	kindBallot wire.Kind = 200
	// finishDelay stands for the execution that remains after the proposal, and for the fsync of a vote.
	finishDelay = 30 * time.Millisecond
	// roundTimeout runs from the cutoff, and grows by a third with each round.
	roundTimeout = 1500 * time.Millisecond
	// A validator that is maxLag heights behind a decision skips the payload, as if it had downloaded the block.
	maxLag = 2
)

type step uint8

const (
	stepProposal step = iota
	stepPrevote
	stepPrecommit
	stepComplaint
)

// block is the value that a height decides.
type block struct {
	time   time.Duration
	ranges lanes.Ranges
}

// ballot is every message of a Paxos with the steps and message sizes of the ledger's consensus. It tolerates only crashes.
type ballot struct {
	step          step
	height, round uint32
	// block is set in a proposal, and in the complaint of a validator that precommitted it in lockedRound.
	block       *block
	lockedRound uint32
	tips        lanes.Tips
}

func (ballot) Kind() wire.Kind { return kindBallot }

func (b ballot) EncodeTo(w *codec.Writer) {
	w.Fixed(make([]byte, protocol.HashSize+protocol.SignatureSize))
	w.Uint8(uint8(b.step))
	w.Uint32(b.height)
	w.Uint32(b.round)
	w.Uint32(b.lockedRound)
	b.tips.EncodeTo(w)
	if w.Bool(b.block != nil); b.block != nil {
		w.Uint64(uint64(b.block.time))
		b.block.ranges.EncodeTo(w)
	}
}

func readBallot(r *codec.Reader) wire.Message {
	r.Fixed(protocol.HashSize + protocol.SignatureSize)
	read := ballot{step: step(r.Uint8()), height: r.Uint32(), round: r.Uint32(), lockedRound: r.Uint32(), tips: lanes.ReadTips(r)}
	if r.Bool() {
		read.block = &block{time: time.Duration(r.Uint64()), ranges: lanes.ReadRanges(r)}
	}
	return read
}

type roundState struct {
	proposal           *block
	proposer           int
	isRequested        bool
	payload            *lanes.Collected
	readyAt            time.Duration
	counts             [stepComplaint + 1]int
	hasSent            [stepComplaint + 1]bool
	highestLock        *block
	highestLockedRound uint32
}

type heightState struct {
	rounds      []*roundState
	round       uint32
	enteredAt   time.Duration
	lock        *block
	lockedRound uint32
}

func (v *validator) getRound(height, round uint32) *roundState {
	if v.heights[height] == nil {
		v.heights[height] = new(heightState)
	}
	state := v.heights[height]
	for len(state.rounds) <= int(round) {
		state.rounds = append(state.rounds, new(roundState))
	}
	return state.rounds[round]
}

// chooseProposer draws a validator that was live at the parent's time.
func (v *validator) chooseProposer(height, round uint32) int {
	for random := newRandom(v.scenario.seed<<32|uint64(height), int(round)); ; {
		if index := random.IntN(v.scenario.validatorCount); !v.scenario.hasCrashed(index, v.parentTime-detectionDelay) {
			return index
		}
	}
}

func (v *validator) isQuorum(count int) bool { return v.scenario.validators.IsQuorum(uint64(count)) }

func (v *validator) handleBallot(sender int, message ballot) {
	if message.height < v.height {
		return
	}
	round := v.getRound(message.height, message.round)
	round.counts[message.step]++
	switch message.step {
	case stepProposal:
		round.proposal, round.proposer = message.block, sender
	case stepPrecommit:
		if v.isQuorum(round.counts[stepPrecommit]) {
			v.decidedHeight = max(v.decidedHeight, message.height)
		}
	case stepComplaint:
		if message.block != nil && (round.highestLock == nil || message.lockedRound > round.highestLockedRound) {
			round.highestLock, round.highestLockedRound = message.block, message.lockedRound
		}
		if message.height == v.height {
			v.plane.RecordTips(v.scenario.keys[sender].PublicKey(), message.tips)
		}
	}
	if message.step == stepProposal || v.isQuorum(round.counts[message.step]) != v.isQuorum(round.counts[message.step]-1) {
		v.wakeAt(v.now)
	}
}

func (v *validator) handleCollected(payload lanes.Collected) {
	for _, round := range v.heights[v.height].rounds {
		if round.proposal != nil && round.payload == nil && slices.Equal(round.proposal.ranges, payload.Ranges) {
			round.payload, round.readyAt = &payload, v.now+finishDelay
			v.wakeAt(v.now)
		}
	}
}

func (v *validator) sendBallot(round *roundState, message ballot) {
	round.hasSent[message.step] = true
	message.height, message.round = v.height, v.heights[v.height].round
	v.host.sendMessage(v.index, message, v.others)
	v.handleBallot(v.index, message)
}

func (v *validator) advanceConsensus() {
	v.getRound(v.height, 0)
	state := v.heights[v.height]
	for number, round := range state.rounds {
		if round.proposal != nil && !round.isRequested {
			round.isRequested = true
			v.perform(v.plane.CollectRanges(v.now, v.scenario.keys[round.proposer].PublicKey(), round.proposal.ranges))
		}
		if round.proposal != nil && v.isQuorum(round.counts[stepPrecommit]) && (round.payload != nil || v.decidedHeight >= v.height+maxLag) {
			v.commitBlock(round, number)
			return
		}
		if uint32(number) >= state.round && v.isQuorum(round.counts[stepComplaint]) {
			state.round, state.enteredAt = uint32(number)+1, v.now
			v.announceProposers()
		}
	}
	round := v.getRound(v.height, state.round)
	if round.hasSent[stepComplaint] {
		return
	}
	cutoffAt := max(state.enteredAt, v.parentTime+v.scenario.BlockInterval)
	if !round.hasSent[stepProposal] && v.chooseProposer(v.height, state.round) == v.index && v.hasPassed(cutoffAt) {
		v.sendBallot(round, ballot{step: stepProposal, block: v.chooseBlock(state)})
	}
	isRejected := v.scenario.fault == faultRounds && v.height%3 == 0 && state.round == 0
	if round.payload != nil && !round.hasSent[stepPrevote] && !isRejected && v.hasPassed(round.readyAt) {
		v.sendBallot(round, ballot{step: stepPrevote})
	}
	if round.payload != nil && !round.hasSent[stepPrecommit] && v.isQuorum(round.counts[stepPrevote]) {
		state.lock, state.lockedRound = round.proposal, state.round
		v.sendBallot(round, ballot{step: stepPrecommit})
	}
	if v.hasPassed(cutoffAt + roundTimeout + time.Duration(state.round)*roundTimeout/3) {
		v.sendBallot(round, ballot{step: stepComplaint, block: state.lock, lockedRound: state.lockedRound, tips: v.plane.ListTips()})
	}
}

func (v *validator) chooseBlock(state *heightState) *block {
	limits := lanes.SelectionLimits{MaxUnits: protocol.MaxBlockTransactions}
	if state.round > 0 {
		if lock := state.rounds[state.round-1].highestLock; lock != nil {
			return lock
		}
		limits.Reporters = v.scenario.validators
	}
	return &block{time: v.now, ranges: v.plane.SelectRanges(limits)}
}

func (v *validator) commitBlock(round *roundState, roundNumber int) {
	commit := lanes.Commit{TimeMs: startTimeMs + uint64(round.proposal.time.Milliseconds()), Ranges: round.proposal.ranges, HasRanges: true}
	if round.payload != nil {
		commit.Transactions = round.payload.Transactions
	} else {
		v.result.SkippedBlocks++
	}
	v.recordCommit(commit.Transactions, roundNumber)
	delete(v.heights, v.height)
	v.height, v.parentTime = v.height+1, round.proposal.time
	v.getRound(v.height, 0)
	v.heights[v.height].enteredAt = v.now
	v.perform(v.plane.FinishHeight(v.now, commit))
	v.enterTerm()
	v.announceProposers()
	v.wakeAt(v.now)
}

func (v *validator) announceProposers() {
	round := uint32(0)
	if state := v.heights[v.height]; state != nil {
		round = state.round
	}
	v.proposers = []int{v.chooseProposer(v.height+1, 0), v.chooseProposer(v.height, round)}
	v.plane.SetProposers(v.scenario.keys[v.proposers[0]].PublicKey(), v.scenario.keys[v.proposers[1]].PublicKey())
}

// enterTerm keeps the previous and the next term open.
func (v *validator) enterTerm() {
	term := uint64(v.parentTime / termDuration)
	adjacent := []*lanes.Layout{v.scenario.getLayout(term + 1)}
	if term > 0 {
		adjacent = append(adjacent, v.scenario.getLayout(term-1))
	}
	v.plane.SetTerms(v.scenario.getLayout(term), adjacent...)
}
