package checker

import (
	"cmp"
	"maps"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

// This file checks what clients were told about holds, and when the funds returned. It takes the
// course of each hold from the successful transactions of the chain, and thus relies on no state and no model.

const (
	// maxReleaseDelayMs bounds the block time from a deadline to the release, also under faults. It
	// allows for a failed round and the loss of a lane's owner. A halt counts as maxCountedGapMs.
	maxReleaseDelayMs = 10_000
	maxCountedGapMs   = 1000
	// maxTimelyDueCount is the backlog above which validators defer releases.
	maxTimelyDueCount = 8192
)

var holdStatusesByKind = map[string]client.PaymentStatus{
	payment.KindSettle: client.HoldSettled, payment.KindReject: client.HoldRejected, payment.KindExpire: client.HoldExpired,
}

// HoldCounts describes the holds and returns of a chain.
type HoldCounts struct {
	// Succeeded is indexed by the kind of the transaction.
	Succeeded map[string]uint64 `json:"succeeded,omitempty"`
	// Releases counts the expiries by the number of blocks after the deadline, their own included.
	Releases       map[int]uint64 `json:"releases_by_block,omitempty"`
	FailedExpiries uint64         `json:"failed_expiries,omitempty"`
}

// holdCourse is what the chain shows about one hold.
type holdCourse struct {
	hold.Hold
	// endHeight is 0 while the amount is held.
	reservedHeight, endHeight uint64
	outcome                   client.PaymentStatus
	settledAmount             protocol.Amount
	// dueBlockCount and dueMs measure the blocks after the deadline.
	dueBlockCount int
	dueMs         uint64
	// These are the first lines whose calls returned the hold, and returned it as settled.
	firstSeen, firstSeenSettled observation
	// isDated means that the record can be pruned.
	isDated bool
}

// observation is when the client of node returned something. doneMs is 0 if none has.
type observation struct {
	doneMs int64
	node   int
}

// precedes reports whether the client of record knew it before that line.
func (o observation) precedes(record *loadgen.HistoryRecord) bool {
	return o.doneMs != 0 && o.doneMs < record.AtMs && o.node == record.Node
}

type holdTracker struct {
	courses map[loadgen.PaymentName]*holdCourse
	// pending is indexed by the second of the deadline. It may still have holds that have ended.
	pending map[uint64][]*holdCourse
	// effects holds what each successful transaction has done, by its position.
	effects map[[2]uint32]holdEffect
}

// holdEffect is the kind of a transaction, the hold that it began or ended, and any settled amount.
type holdEffect struct {
	kind   string
	course *holdCourse
	amount protocol.Amount
}

func newHoldTracker() holdTracker {
	return holdTracker{courses: map[loadgen.PaymentName]*holdCourse{}, pending: map[uint64][]*holdCourse{}, effects: map[[2]uint32]holdEffect{}}
}

// trackHolds precedes the addition of the block to the summary.
func (c *Checker) trackHolds(record *blocklog.Record) {
	c.ageDueHolds(&record.Header)
	counts := &c.summary.Holds
	for index, transaction := range record.Transactions {
		if kind := transaction.Format().Kind; kind < hold.KindReserve || kind > hold.KindReturn {
			continue // The trace delegates none of these.
		}
		contents, err := payment.Decode(transaction.Body())
		if err != nil || record.Results[index].Code != protocol.ResultSucceeded {
			if contents.Kind == payment.KindExpire {
				counts.FailedExpiries++
			}
			continue
		}
		if counts.Succeeded == nil {
			counts.Succeeded, counts.Releases = map[string]uint64{}, map[int]uint64{}
		}
		if counts.Succeeded[contents.Kind]++; contents.Hold != nil {
			c.applyHoldTransaction(record, index, contents)
		}
	}
}

func (c *Checker) applyHoldTransaction(record *blocklog.Record, index int, contents payment.Payment) {
	name, header := loadgen.PaymentName{Payer: contents.Hold.Payer, ID: contents.ID}, &record.Header
	effect := holdEffect{kind: contents.Kind, course: c.holds.courses[name]}
	switch course := effect.course; {
	case contents.Kind == payment.KindReserve && course != nil:
		c.summary.Violations.addf(KindDoublePayment, "%s reserves ID %q again after height %d", describeTransaction(record, index), name.ID, course.reservedHeight)
		return
	case contents.Kind == payment.KindReserve:
		effect.course = &holdCourse{Hold: *contents.Hold, reservedHeight: header.Height, isDated: contents.CreatedMs != 0}
		second := effect.course.DeadlineMs / 1000
		c.holds.courses[name], c.holds.pending[second] = effect.course, append(c.holds.pending[second], effect.course)
	case course == nil || course.endHeight != 0 || course.Hold != *contents.Hold:
		c.summary.Violations.addf(KindDoublePayment, "%s ends the hold %q, which is not reserved", describeTransaction(record, index), name.ID)
		return
	case (contents.Kind == payment.KindExpire) != (header.TimeMs > course.DeadlineMs):
		c.summary.Violations.addf(KindWrongResult, "%s is a %s at time %d, and the deadline is %d", describeTransaction(record, index), contents.Kind, header.TimeMs, course.DeadlineMs)
		fallthrough
	default:
		if contents.Kind == payment.KindSettle {
			effect.amount = contents.Legs[0].Amount
		}
		if contents.Kind == payment.KindExpire {
			c.summary.Holds.Releases[course.dueBlockCount]++
		}
		course.endHeight, course.outcome, course.settledAmount = header.Height, holdStatusesByKind[contents.Kind], effect.amount
	}
	c.holds.effects[[2]uint32{uint32(header.Height), uint32(index)}] = effect
}

// ageDueHolds counts the block with header for each unreleased hold whose deadline precedes it.
func (c *Checker) ageDueHolds(header *protocol.Header) {
	var due []*holdCourse
	for _, second := range slices.Sorted(maps.Keys(c.holds.pending)) {
		if second > header.TimeMs/1000 {
			break
		}
		courses := slices.DeleteFunc(c.holds.pending[second], func(course *holdCourse) bool { return course.endHeight != 0 })
		if c.holds.pending[second] = courses; len(courses) == 0 {
			delete(c.holds.pending, second)
		}
		for _, course := range courses {
			if course.DeadlineMs < header.TimeMs {
				due = append(due, course)
			}
		}
	}
	gapMs := min(maxCountedGapMs, header.TimeMs-uint64(c.summary.Blocks[header.Height-1].TimeMs))
	for _, course := range due {
		if course.dueBlockCount++; len(due) > maxTimelyDueCount || course.dueMs > maxReleaseDelayMs {
			continue
		}
		if course.dueMs += gapMs; course.dueMs > maxReleaseDelayMs {
			c.summary.Violations.addf(KindLateRelease, "hold %q of %s is not released before height %d, which is block %d after its deadline",
				course.ID, course.Payer, header.Height, course.dueBlockCount)
		}
	}
}

// findStatus returns the status after the block at height with timeMs, or "" if the hold had not begun. It accepts nil.
func (h *holdCourse) findStatus(height, timeMs uint64) (client.PaymentStatus, protocol.Amount) {
	switch {
	case h == nil || height < h.reservedHeight:
		return "", protocol.Amount{}
	case h.endHeight != 0 && height >= h.endHeight:
		return h.outcome, h.settledAmount
	case timeMs > h.DeadlineMs:
		return client.HoldExpired, protocol.Amount{}
	default:
		return client.HoldReserved, protocol.Amount{}
	}
}

// checkHoldCall returns the execution of the record's receipt, or nil.
func (c *Checker) checkHoldCall(record *loadgen.HistoryRecord) (receipt *execution) {
	call, violations := record.Hold, &c.summary.Violations
	course := c.holds.courses[loadgen.PaymentName{Payer: call.Hold.Payer, ID: call.Hold.ID}]
	var succeeded *execution
	for _, fingerprint := range call.Signed {
		executed := c.executions.sparse[fingerprint]
		if executed == nil {
			continue
		}
		if c.countSent(&executed.execution); record.HasReceipt() && fingerprint == loadgen.NewFingerprint(record.ID.Digest()) {
			receipt = &executed.execution
		}
		if effect, hasEffect := c.holds.effects[[2]uint32{executed.height, executed.index}]; hasEffect {
			if succeeded = &executed.execution; effect != (holdEffect{string(call.Call), course, call.Amount}) || course.Hold != call.Hold {
				violations.addf(KindWrongResult, "line %d did something other than it asked for, at height %d, index %d", record.Line, executed.height, executed.index)
			}
		}
	}
	if record.Outcome == loadgen.OutcomeRefused {
		c.checkRefusal(record, succeeded)
	}
	isAbsent := record.Code == loadgen.CodeNoHold || record.Code == protocol.ResultUnknownHold.String()
	if isAbsent && course != nil && course.Hold == call.Hold && !course.isDated && course.firstSeen.precedes(record) {
		violations.addf(KindStaleRead, "line %d found no hold %q, which its client had returned at %d ms", record.Line, call.Hold.ID, course.firstSeen.doneMs)
	}
	if call.StatusHeight <= c.Height() {
		c.checkHoldStatus(record, course)
	}
	return receipt
}

func (c *Checker) checkHoldStatus(record *loadgen.HistoryRecord, course *holdCourse) {
	call := record.Hold
	if call.Status == "" && !call.IsConfirmed {
		return
	}
	status, amount := course.findStatus(call.StatusHeight, uint64(c.summary.Blocks[call.StatusHeight].TimeMs))
	isRequested := status == holdStatusesByKind[string(call.Call)] && amount == call.Amount
	if call.Call == loadgen.KindReserve {
		isRequested = status == client.HoldReserved || status == client.HoldSettled
	}
	if status == "" || call.Status != status || call.SettledAmount != amount || call.IsConfirmed != isRequested {
		c.summary.Violations.addf(KindWrongResult, "line %d, a %s, was told that hold %q is %q with %s units at height %d and is_confirmed %t, but it was %q with %s",
			record.Line, call.Call, call.Hold.ID, call.Status, call.SettledAmount, call.StatusHeight, call.IsConfirmed, status, amount)
		return
	}
	seen := observation{record.DoneMs, record.Node}
	if course.firstSeen = cmp.Or(course.firstSeen, seen); status == client.HoldSettled {
		course.firstSeenSettled = cmp.Or(course.firstSeenSettled, seen)
	}
}

// checkOriginalLookup takes a call of ReturnPayment. The model checks the amounts.
func (c *Checker) checkOriginalLookup(record *loadgen.HistoryRecord) {
	course := c.holds.courses[record.Payment.Original]
	if record.Code == loadgen.CodeNoOriginal && course != nil && !course.isDated && course.firstSeenSettled.precedes(record) {
		c.summary.Violations.addf(KindStaleRead, "line %d found no settled hold %q, which its client had returned at %d ms", record.Line, course.ID, course.firstSeenSettled.doneMs)
	}
}
