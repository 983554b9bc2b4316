package timeline

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// A height keeps its first firstRoundCount rounds, and its latest ones up to maxRoundCount in all.
	firstRoundCount = 6
	maxRoundCount   = 12
	// validatorSize is an upper estimate of the bytes that one member adds to a protocol.ValidatorSet.
	validatorSize = 512
)

// workStages are the observed stages that occupy a core or the disk.
var workStages = [...]effect.Stage{
	effect.StageSignatures, effect.StagePrefetch, effect.StageEarlyExecution, effect.StageExecution, effect.StageHashing,
	effect.StageVoteSync, effect.StageBlockSync, effect.StageBatchCutting,
}

type heightRecord struct {
	number     uint64
	validators *protocol.ValidatorSet
	// hasNewValidators means that validators is not shared with the parent's record.
	hasNewValidators bool
	// round is the highest that the node has entered, and decidedRound that of the commit certificate.
	round, decidedRound    uint32
	startedAt, committedAt time.Duration
	startedAtMs            float64
	// rounds is in increasing order.
	rounds []*roundRecord
	workUs [len(workStages)]uint32
}

// start has no effect on a height that has begun early.
func (h *heightRecord) start(now time.Duration, wallTime time.Time) {
	if h.startedAt == 0 {
		h.startedAt, h.startedAtMs = now, float64(wallTime.UnixMicro())/1000
		h.enterRound(now, 0)
	}
}

func (h *heightRecord) searchRound(number uint32) (index int, found bool) {
	return slices.BinarySearchFunc(h.rounds, number, func(r *roundRecord, number uint32) int { return cmp.Compare(r.number, number) })
}

func (h *heightRecord) findRound(number uint32) *roundRecord {
	if index, found := h.searchRound(number); found {
		return h.rounds[index]
	}
	return nil
}

// addRound returns the record of a round, which it creates if necessary.
func (h *heightRecord) addRound(number uint32) *roundRecord {
	if existing := h.findRound(number); existing != nil {
		return existing
	}
	if len(h.rounds) == maxRoundCount {
		h.rounds = slices.Delete(h.rounds, firstRoundCount, firstRoundCount+1)
	}
	added := &roundRecord{number: number, proposer: noProposer}
	index, _ := h.searchRound(number)
	h.rounds = slices.Insert(h.rounds, index, added)
	return added
}

func (h *heightRecord) enterRound(now time.Duration, number uint32) {
	if number < h.round {
		return
	}
	if previous := h.findRound(h.round); previous != nil && number > h.round {
		previous.reachStage(stageEnded, now)
	}
	h.round = number
	h.addRound(number).reachStage(stageStarted, now)
}

func (h *heightRecord) recordCertificate(now time.Duration, ballot protocol.Ballot) {
	if ballot.Type == protocol.VotePrecommit {
		h.addRound(ballot.Round).reachStage(stageCommitCertificate, now)
	} else if round := h.findRound(ballot.Round); round != nil {
		round.reachStage(stagePrevoteCertificate, now)
	}
}

func (h *heightRecord) recordVote(now time.Duration, vote protocol.Vote, isOwn bool) {
	switch vote.Type {
	case protocol.VoteTimeout:
		// A timeout also counts for the earlier rounds.
		for _, round := range h.rounds {
			if round.number <= vote.Round {
				round.recordVote(now, vote, h.validators.Len(), isOwn && round.number == h.round)
			}
		}
	case protocol.VotePrevote, protocol.VotePrecommit:
		round := h.findRound(vote.Round)
		// Only the node's own progress opens later rounds, so that no peer can displace the records.
		if round == nil && vote.Round-h.round <= 1 {
			round = h.addRound(vote.Round)
		}
		if round != nil {
			round.recordVote(now, vote, h.validators.Len(), isOwn)
		}
	}
}

func (h *heightRecord) recordCommit(now time.Duration, block *protocol.CertifiedHeader) {
	h.committedAt, h.decidedRound = now, block.Certificate.Round
	decided := h.addRound(block.Certificate.Round)
	for _, stage := range []stage{stageCommitCertificate, stageReceipts, stageCommitted} {
		decided.reachStage(stage, now)
	}
	// Without the block's proposal, the header is the best evidence of who proposed it.
	if decided.proposalHashPrefix != getHashPrefix(block.Certificate.BlockHash) {
		if decided.proposer = int32(block.Header.ProposerIndex); block.Header.ProposerIndex == protocol.NoProposer {
			decided.proposer = noProposer
		}
	}
	if last := h.findRound(h.round); last != nil && last != decided {
		last.reachStage(stageEnded, decided.times[stageCommitCertificate])
	}
}

func (h *heightRecord) seal(now time.Duration) {
	h.rounds = slices.Clone(slices.DeleteFunc(h.rounds, func(round *roundRecord) bool { return !round.isReached() }))
	for _, round := range h.rounds {
		round.lateVotes, round.arrivals = slices.Clone(round.listLateVotes(now)), nil
	}
}

// computeSize returns the bytes of a sealed height, with a quarter more for the allocator's rounding.
func (h *heightRecord) computeSize() int {
	const pointerSize = int(unsafe.Sizeof(h))
	size := int(unsafe.Sizeof(*h)) + 2*pointerSize
	if h.hasNewValidators {
		size += validatorSize * h.validators.Len()
	}
	for _, round := range h.rounds {
		size += pointerSize + int(unsafe.Sizeof(*round)) + len(round.lateVotes)*int(unsafe.Sizeof(lateVote{})) + 2*cap(round.skippedProposers)
	}
	return size + size/4
}
