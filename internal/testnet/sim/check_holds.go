package sim

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// openHold is a hold whose amount is held after the last block.
type openHold struct {
	hold.Hold
	// dueAt is when the first block after the deadline committed, and dueBlockCount counts those blocks.
	dueAt         time.Duration
	dueBlockCount int
}

// checkHolds requires that a hold ends once, on the right side of its deadline, and that the held amount is the sum of the open holds.
func (s *simulation) checkHolds(header *protocol.Header, transactions protocol.Transactions, results []protocol.Result) {
	l := &s.ledger
	for _, open := range l.openHolds {
		if open.DeadlineMs < header.TimeMs {
			if open.dueBlockCount++; open.dueBlockCount == 1 {
				open.dueAt = s.now
			}
		}
	}
	for index, transaction := range transactions {
		if kind := transaction.Format().Kind; kind >= hold.KindReserve && kind <= hold.KindExpire {
			s.checkHoldResult(header, transaction, results[index].Code)
		}
	}
	values, err := l.state.GetMany(listHoldBalanceKeys()[1:2])
	requireNoError(err)
	actual, err := protocol.DecodeBalance(values[0])
	requireNoError(err)
	var expected protocol.Amount
	for _, open := range l.openHolds {
		expected, _ = expected.Add(open.Amount)
	}
	if actual != expected {
		s.reportViolation("hold_outcome", "the held amount is %s at height %d, expected %s", actual, header.Height, expected)
	}
}

func (s *simulation) checkHoldResult(header *protocol.Header, transaction *protocol.Transaction, code protocol.ResultCode) {
	contents, err := payment.Decode(transaction.Body())
	requireNoError(err)
	s.incrementCounter("branch/hold_" + contents.Kind + "_" + code.String())
	l, isSuccess := &s.ledger, code == protocol.ResultSucceeded
	if !contents.EndsHold() {
		if isSuccess {
			l.openHolds = append(l.openHolds, &openHold{Hold: *contents.Hold})
		}
		return
	}
	index, isExpiry := slices.IndexFunc(l.openHolds, func(open *openHold) bool { return open.Hold == *contents.Hold }), contents.Kind == payment.KindExpire
	if mustSucceed := index >= 0 && isExpiry == (header.TimeMs > contents.Hold.DeadlineMs); isSuccess != mustSucceed {
		s.reportViolation("hold_outcome", "the %s of hold %q has result %s at height %d", contents.Kind, contents.ID, code, header.Height)
	} else if isSuccess {
		if isExpiry {
			s.incrementCounter(fmt.Sprint("hold_release/block_", min(l.openHolds[index].dueBlockCount, 5)))
		}
		l.openHolds = slices.Delete(l.openHolds, index, index+1)
	}
}

// checkReleases bounds the release of a due hold as checkSettlement bounds a payment.
func (s *simulation) checkReleases(quorumSince, maxDelay time.Duration) {
	for _, open := range s.ledger.openHolds {
		if delay := s.now - max(quorumSince, open.dueAt); open.dueBlockCount > 0 && delay > maxDelay {
			s.reportViolation("release", "hold %q, due since %s, is not released after %s with a quorum online", open.ID, open.dueAt, delay)
		}
	}
}
