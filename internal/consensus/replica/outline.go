package replica

import (
	"errors"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
)

// outline is the input of a block whose proposer is still executing it. Executing
// it at the same time takes one of two executions off the latency path. The
// result is only a candidate: a vote still needs the signed proposal of that header.
type outline struct {
	wire.Outline
	proposerIndex uint16
	execution     taskState
}

func (r *Replica) handleOutline(sender *peer, message wire.Outline) {
	h := r.current
	if message.Height > h.Height() || (message.Height == h.Height() && message.Round > h.machine.Round()) {
		if message.Height == r.next.Height() {
			sender.earlyOutlineHeight, sender.earlyOutlineAt = message.Height, r.environment.Now()
		}
		r.deferMessage(sender, message)
		return
	}
	index, isValidator := h.Validators().FindIndex(sender.Key())
	if isValidator && message.Height == h.Height() && message.Round == h.machine.Round() && h.round.outline == nil &&
		r.ranksWithin(1, h, message.Round, uint16(index)) {
		h.round.outline = &outline{Outline: message, proposerIndex: uint16(index)}
		r.recordAttempt(r.environment.Now(), message.TransactionCount)
		r.requestAdvance()
	}
}

// recordAttempt notes that an accepted proposer has closed a block in this round.
func (r *Replica) recordAttempt(seenAt time.Duration, transactionCount uint32) {
	if h := r.current; !h.round.isClosed {
		h.round.isClosed, h.round.closedAt, h.round.transactionCount = true, seenAt, int(transactionCount)
		h.hasAttempt, h.lastAttemptCount = true, h.round.transactionCount
	}
}

// advanceOutline executes the outline if its segments are ready before the proposal is.
func (r *Replica) advanceOutline() {
	h, parent, planned := r.current, r.head, r.current.round.outline
	if planned == nil || planned.execution != taskPending || h.round.hasProposal {
		return
	}
	segments := h.findSegments(planned.Segments, true)
	if len(segments) < len(planned.Segments) {
		return
	}
	planned.execution = taskRunning
	startedAt := r.environment.Now()
	var executed *chain.Executed
	r.runAsync(func() error {
		transactions, err := assemblePayload(segments, planned.Excluded)
		if err != nil {
			return nil // The proposal, if one follows, is rejected and logged.
		}
		executed, err = r.config.Chain.Execute(parent, rules.Input{
			TimeMs: planned.TimeMs, ProposerIndex: planned.proposerIndex, NextVersion: planned.NextVersion, Transactions: transactions,
		})
		if errors.Is(err, rules.ErrInvalidBlock) {
			return nil
		}
		return ignoreStaleParent(err)
	}, func() {
		planned.execution = taskDone
		if executed != nil && h == r.current {
			r.recordExecution(h, executed, startedAt)
			r.addOwnCandidate(executed)
		}
	})
}

func (h *height) isExecutingOutline() bool {
	return h.round.outline != nil && h.round.outline.execution == taskRunning
}
