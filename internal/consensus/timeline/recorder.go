// Package timeline records when each stage of each height ended at this node, and whose
// votes came late. Nothing in consensus reads it, and it is lost when the process ends.
//
// A height is open until shortly after its commit, and holds the arrival time of every vote.
// It is then sealed, which keeps only the late ones. The oldest sealed heights are
// evicted to stay within maxSealedSize, whatever the block rate and the number of validators.
package timeline

import (
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// maxSealedSize bounds the bytes of the sealed heights.
	maxSealedSize = 8 << 20
	// A committed height is sealed at the first commit after sealDelay, or once maxOpenCount later ones have committed.
	sealDelay    = 2 * time.Second
	maxOpenCount = 20
)

// Recorder holds the timelines of consecutive heights. Times are monotonic and
// positive. Its methods are safe for concurrent use, and none blocks for long.
type Recorder struct {
	selfKey protocol.PublicKey

	mutex sync.Mutex
	// heights ends with the current height and the next one, whose votes may arrive early.
	heights []*heightRecord
	// The first sealedCount heights are sealed, and take sealedSize bytes.
	sealedCount, sealedSize int
	attendance              attendance
}

// Head describes the parent of a height that begins.
type Head struct {
	Height uint64
	// Validators decide the child, and NextValidators the height after it.
	Validators, NextValidators *protocol.ValidatorSet
}

// NewRecorder returns a Recorder for the node with selfKey, which begins the child of head at now.
func NewRecorder(selfKey protocol.PublicKey, now time.Duration, wallTime time.Time, head Head) *Recorder {
	r := &Recorder{selfKey: selfKey, heights: []*heightRecord{{number: head.Height + 1, validators: head.Validators}}}
	r.beginHeight(now, wallTime, head)
	return r
}

func (r *Recorder) beginHeight(now time.Duration, wallTime time.Time, head Head) {
	current := r.heights[len(r.heights)-1]
	current.start(now, wallTime)
	// Equal sets must share their memory, which the size of a height does not include.
	next := &heightRecord{number: current.number + 1, validators: current.validators}
	if head.NextValidators.Hash() != current.validators.Hash() {
		next.validators, next.hasNewValidators = head.NextValidators, true
	}
	r.heights = append(r.heights, next)
}

// BeginNextHeight records that the node begins the next height before the current one commits.
func (r *Recorder) BeginNextHeight(now time.Duration, wallTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.heights[len(r.heights)-1].start(now, wallTime)
}

func (r *Recorder) getCurrent() *heightRecord { return r.heights[len(r.heights)-2] }

// findOpen returns nil unless the height is held and not sealed.
func (r *Recorder) findOpen(height uint64) *heightRecord {
	open := r.heights[r.sealedCount:]
	if index := height - open[0].number; index < uint64(len(open)) {
		return open[index]
	}
	return nil
}

// updateRound calls update if the height is open and its round is held.
func (r *Recorder) updateRound(height uint64, round uint32, update func(*roundRecord)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.findOpen(height); record != nil {
		if found := record.findRound(round); found != nil {
			update(found)
		}
	}
}

// EnterRound records that the node is in round. Like every event, only its first report counts.
func (r *Recorder) EnterRound(now time.Duration, height uint64, round uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.findOpen(height); record != nil {
		record.enterRound(now, round)
	}
}

// RecordSchedule records when the proposal of a round is due, and from whom. It has no effect once a proposal has arrived.
func (r *Recorder) RecordSchedule(now time.Duration, height uint64, round uint32, cutoffAt time.Duration, proposerIndex int) {
	r.updateRound(height, round, func(record *roundRecord) { record.recordSchedule(now, cutoffAt, proposerIndex) })
}

// Proposal is the progress of a proposal that the node accepts.
type Proposal struct {
	Vote       protocol.Vote
	ReceivedAt time.Duration
	// HasPayload means that the transactions are complete and their signatures are verified.
	HasPayload, IsExecuted bool
}

// RecordProposal follows the first proposal of each round.
func (r *Recorder) RecordProposal(now time.Duration, proposal Proposal) {
	r.updateRound(proposal.Vote.Height, proposal.Vote.Round, func(record *roundRecord) { record.recordProposal(now, proposal) })
}

// RecordCertificate records that a quorum is known to have voted for ballot.
func (r *Recorder) RecordCertificate(now time.Duration, ballot protocol.Ballot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.findOpen(ballot.Height); record != nil {
		record.recordCertificate(now, ballot)
	}
}

// RecordVote records that a vote arrived from signer, or that this node sent it. Its signature need not
// be verified: a vote counts only for the authenticated signer, which can thus misstate nothing but its own timing.
func (r *Recorder) RecordVote(now time.Duration, signer protocol.PublicKey, vote protocol.Vote) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.findOpen(vote.Height)
	if index := int(vote.ValidatorIndex); record != nil && index < record.validators.Len() && record.validators.At(index).PublicKey == signer {
		record.recordVote(now, vote, signer == r.selfKey)
	}
}

// RecordWork adds to the current height's total of stage, if workStages lists it.
func (r *Recorder) RecordWork(stage effect.Stage, duration time.Duration) {
	if index := slices.Index(workStages[:], stage); index >= 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.getCurrent().workUs[index] += uint32(duration.Microseconds())
	}
}

// RecordReceipts records that the node answers its clients with the results of the block that certificate decides.
func (r *Recorder) RecordReceipts(now time.Duration, decided protocol.Ballot) {
	r.RecordCertificate(now, decided)
	r.updateRound(decided.Height, decided.Round, func(record *roundRecord) { record.reachStage(stageReceipts, now) })
}

// RecordCommit ends the current height with block, and begins its child.
func (r *Recorder) RecordCommit(now time.Duration, wallTime time.Time, block *protocol.CertifiedHeader, head Head) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.getCurrent(); current.number == head.Height {
		current.recordCommit(now, block)
	} else { // A diagnostic must not stop the node, so a gap only discards the earlier heights.
		r.heights, r.sealedCount, r.sealedSize = []*heightRecord{{number: head.Height + 1, validators: head.Validators}}, 0, 0
	}
	r.beginHeight(now, wallTime, head)
	for committed := r.heights[r.sealedCount:max(len(r.heights)-2, r.sealedCount)]; len(committed) > 0; committed = committed[1:] {
		if len(committed) <= maxOpenCount && now < committed[0].committedAt+sealDelay {
			break
		}
		r.attendance.addHeight(now, committed[0])
		committed[0].seal(now)
		r.sealedCount, r.sealedSize = r.sealedCount+1, r.sealedSize+committed[0].computeSize()
	}
	for r.sealedSize > maxSealedSize {
		r.sealedCount, r.sealedSize = r.sealedCount-1, r.sealedSize-r.heights[0].computeSize()
		r.heights[0], r.heights = nil, r.heights[1:]
	}
}
