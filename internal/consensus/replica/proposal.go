package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// proposal is a verified proposal and the progress of collecting its payload.
// It is kept apart from the candidate, so that a faulty proposer that names
// another's header with the wrong segments cannot spoil that block.
type proposal struct {
	wire.Proposal
	receivedAt time.Duration
	assembly   taskState
	// hasAllShards means that only local work remains before assembly.
	hasAllShards bool
	segmentPull  pull
	// segments is set once they have formed the proposed block.
	segments []*segment
}

func (r *Replica) handleProposal(sender *peer, message wire.Proposal) {
	h, vote := r.current, message.Vote
	if vote.Height > h.Height() || (vote.Height == h.Height() && vote.Round > h.machine.Round()) {
		r.deferMessage(sender, message)
		return
	}
	if !r.addVote(sender, vote, message.Certificate) {
		return
	}
	isRepeated := slices.ContainsFunc(h.proposals, func(other *proposal) bool {
		return other.Vote.Round == vote.Round && other.Vote.ValidatorIndex == vote.ValidatorIndex
	})
	if !isRepeated {
		now := r.environment.Now()
		added := &proposal{Proposal: message, receivedAt: now, segmentPull: pull{nextAt: now + pullInterval}}
		if message.Certificate != nil {
			added.assembly = taskDone
		}
		h.proposals = append(h.proposals, added)
		r.requestAdvance()
	}
	r.performEffects()
}

// advanceProposals judges the proposals again on every call, because a proposer
// becomes acceptable when a better-ranked validator stops being live.
func (r *Replica) advanceProposals() {
	h := r.current
	for _, proposed := range h.proposals {
		vote := proposed.Vote
		isCertified := h.isCertified(vote.BlockHash)
		isCurrent := vote.Round == h.machine.Round() && r.isProposerChosen()
		if proposed.assembly == taskPending &&
			(isCertified || (isCurrent && r.ranksWithin(plausibleProposerCount, h, vote.Round, vote.ValidatorIndex))) {
			r.assembleProposal(proposed)
		} else {
			proposed.hasAllShards = false
		}
		if !isCurrent || !r.ranksWithin(1, h, vote.Round, vote.ValidatorIndex) {
			continue
		}
		if !h.round.hasProposal {
			h.round.hasProposal = true
			r.recordAttempt(proposed.receivedAt, proposed.Header.TransactionCount)
			r.observer.ObserveStage(StageProposalDelivery, max(0, proposed.receivedAt-h.round.proposeAt))
		}
		if isCertified || r.passesLocalChecks(proposed) {
			h.machine.Endorse(vote.BlockHash)
		}
	}
	r.performEffects()
}

// passesLocalChecks applies the checks that are no validity rules, because they
// depend on this node. A prevote certificate waives them.
func (r *Replica) passesLocalChecks(proposed *proposal) bool {
	header := proposed.Header
	return header.ProposerIndex == proposed.Vote.ValidatorIndex &&
		r.computeBlockAge(header.TimeMs).Abs() <= peers.ClockTolerance &&
		(header.NextVersion == header.Version || r.isReadyForDueUpgrade(r.self))
}

// isCertified reports whether the block has a prevote or a commit certificate.
func (h *height) isCertified(blockHash protocol.Hash) bool {
	_, isPrevoted := h.machine.FindCertifiedRound(blockHash)
	commit := h.machine.CommitCertificate()
	return isPrevoted || (commit != nil && commit.Ballot().BlockHash == blockHash)
}

func (h *height) isAssembling(blockHash protocol.Hash) bool {
	return slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
		return proposed.Vote.BlockHash == blockHash && (proposed.hasAllShards || proposed.assembly == taskRunning)
	})
}

// assembleProposal pulls the missing segments and, once all are verified, turns
// them into a candidate. A block with a certificate needs no signature checks.
func (r *Replica) assembleProposal(proposed *proposal) {
	h := r.current
	var requests []wire.Message
	for _, id := range proposed.Segments {
		if held := h.segments[id]; held == nil || held.decoding == taskPending {
			requests = append(requests, wire.SegmentRequest{Reference: wire.Reference{Height: h.Height(), Hash: id}})
		}
	}
	if proposed.hasAllShards = len(requests) == 0; !proposed.hasAllShards {
		r.advancePull(&proposed.segmentPull, proposed.Vote.BlockHash, requests...)
	}
	segments := h.findSegments(proposed.Segments, !h.isCertified(proposed.Vote.BlockHash))
	if len(segments) < len(proposed.Segments) {
		return
	}
	proposed.assembly = taskRunning
	block := &protocol.Block{Header: proposed.Header}
	var err error
	r.runAsync(func() error {
		if block.Transactions, err = assemblePayload(segments, proposed.Excluded); err == nil && !block.HasMatchingPayload() {
			err = errors.New("segments do not match the payload hash")
		}
		return nil
	}, func() {
		proposed.assembly = taskDone
		if err != nil {
			r.logger.Warn("rejected a proposal", "height", h.Height(), "proposer", proposed.Vote.ValidatorIndex, "error", err)
		} else if h == r.current {
			r.observeSince(StageDissemination, proposed.receivedAt)
			proposed.segments = segments
			r.addCandidate(block)
		}
	})
}

// listInvalidPositions returns the positions of wrongly signed transactions in the concatenation of segments.
func listInvalidPositions(segments []*segment) []int {
	var positions []int
	offset := 0
	for _, part := range segments {
		for _, index := range part.invalidIndexes {
			positions = append(positions, offset+index)
		}
		offset += len(part.transactions)
	}
	return positions
}

func assemblePayload(segments []*segment, excluded wire.Bitmap) (protocol.Transactions, error) {
	for _, part := range segments {
		if part.err != nil {
			return nil, part.err
		}
	}
	for _, position := range listInvalidPositions(segments) {
		if !excluded.Contains(position) {
			return nil, fmt.Errorf("transaction at position %d has an invalid signature", position)
		}
	}
	transactions := selectTransactions(segments, excluded)
	if len(transactions) > protocol.MaxBlockTransactions || transactions.ComputeSize() > protocol.MaxPayloadSize {
		return nil, fmt.Errorf("payload of %d transactions exceeds the block limits", len(transactions))
	}
	return transactions, nil
}

// selectTransactions concatenates segments without the excluded positions.
func selectTransactions(segments []*segment, excluded wire.Bitmap) protocol.Transactions {
	var selected protocol.Transactions
	position := 0
	for _, part := range segments {
		selected = slices.Grow(selected, len(part.transactions))
		for _, transaction := range part.transactions {
			if !excluded.Contains(position) {
				selected = append(selected, transaction)
			}
			position++
		}
	}
	return selected
}
