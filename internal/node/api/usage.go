package api

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// rateBurstDuration covers a client that sends a block's transactions at once, after the receipts of the previous one.
const rateBurstDuration = 2 * time.Second

// limitKind names the limit that refused a transaction.
type limitKind uint8

const (
	rateLimit limitKind = iota
	failureLimit
	limitKindCount
)

var limitKindNames = [limitKindCount]string{"rate", "failure_rate"}

// usageTotals counts the transactions that this node admitted for a client, and those that it refused for the client's limits.
type usageTotals struct {
	committedCounts              [outcomeClassCount]uint64
	committedSize, newEntryCount uint64
	refusedCounts                [limitKindCount]uint64
	refusedAt                    [limitKindCount]time.Time
}

// usageMeter enforces and measures one client's credentials.ClientLimit. journal/client-usage.md has the alternatives.
type usageMeter struct {
	defaultFailureRate uint32

	mutex        sync.Mutex
	limit        credentials.ClientLimit
	transactions tokenBucket
	// Control transactions have their own budget, so that no payment can use it up and they are no loophole.
	payments, controls failureBudget
	credits            pendingCredits
	totals             usageTotals
}

// setLimit renews the budgets whose rates change.
func (m *usageMeter) setLimit(limit credentials.ClientLimit) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	limit.FailureRate = cmp.Or(limit.FailureRate, m.defaultFailureRate)
	if limit = limit.ApplyDefaults(); limit.FailureRate != m.limit.FailureRate {
		m.payments, m.controls = failureBudget{}, failureBudget{}
	}
	if limit.Rate != m.limit.Rate {
		m.transactions = tokenBucket{}
	}
	m.limit = limit
}

func (m *usageMeter) getTotals() usageTotals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.totals
}

// refillBuckets requires the mutex.
func (m *usageMeter) refillBuckets(now time.Time) {
	m.transactions.refill(now, float64(m.limit.Rate), float64(m.limit.Rate)*rateBurstDuration.Seconds())
	m.payments.refill(now, float64(m.limit.FailureRate))
	m.controls.refill(now, float64(m.limit.FailureRate))
}

// entryCharge is what one admitted transaction has taken from its client.
type entryCharge struct {
	// budget is nil if the transaction was not charged, as a copy of a pending one.
	budget              *failureBudget
	prepaid             *tokenBucket
	credited            []balanceKey
	hasRateToken        bool
	size, newEntryCount int32
}

// batchUsage charges the transactions of one batch at their admission, and again at their outcomes.
type batchUsage struct {
	meter     *usageMeter
	startedAt time.Time
	charges   []entryCharge
	decoder   payment.Decoder
}

func (m *usageMeter) beginBatch(entryCount int) *batchUsage {
	return &batchUsage{meter: m, startedAt: time.Now(), charges: make([]entryCharge, entryCount)}
}

// chargeAdmission is a nodeinfo.SubmitOptions.ChargeUsage.
func (b *batchUsage) chargeAdmission(index int, admitted nodeinfo.Usage) *protocol.Refusal {
	m, isControl := b.meter, isControlTransaction(&b.decoder, admitted.Transaction)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refillBuckets(b.startedAt)
	charge := entryCharge{
		budget: &m.payments, hasRateToken: m.limit.Rate > 0 && !isControl,
		size: int32(len(admitted.Transaction.Bytes())), newEntryCount: int32(admitted.NewEntryCount),
	}
	if isControl {
		charge.budget = &m.controls
	}
	// A client that has earned a token for every transaction in flight needs no record of its credits.
	var legs []payment.Leg
	if charge.budget.expected.balance < maxEarnedFailureCount {
		legs = decodeLegs(&b.decoder, admitted.Transaction)
	}
	if admitted.ExpectedResult == protocol.ResultInsufficientFunds && m.credits.fundsAnyLeg(legs) {
		admitted.ExpectedResult = protocol.ResultSucceeded
	}
	charge.prepaid = charge.budget.selectPrepayment(b.startedAt, classifyResult(admitted.ExpectedResult))
	switch {
	case charge.prepaid != nil && !charge.prepaid.takeToken():
		return m.recordRefusal(failureLimit, b.startedAt, newFailureRefusal(m.limit.FailureRate, admitted.ExpectedResult))
	case charge.hasRateToken && !m.transactions.takeToken():
		charge.prepaid.returnToken()
		refusal := newOverloadRefusal(int(m.limit.Rate), "transactions per second")
		refusal.RetryAfter = time.Second
		return m.recordRefusal(rateLimit, b.startedAt, refusal)
	}
	if admitted.ExpectedResult == protocol.ResultSucceeded && len(legs) > 0 {
		charge.credited = m.credits.addCredits(legs)
	}
	b.charges[index] = charge
	return nil
}

// recordRefusal requires the mutex, and returns refusal.
func (m *usageMeter) recordRefusal(kind limitKind, now time.Time, refusal *protocol.Refusal) *protocol.Refusal {
	m.totals.refusedCounts[kind]++
	m.totals.refusedAt[kind] = now
	return refusal
}

func newFailureRefusal(failureRate uint32, expected protocol.ResultCode) *protocol.Refusal {
	refusal := newOverloadRefusal(int(failureRate), "failing transactions per second")
	if refusal.RetryAfter = time.Second; expected != protocol.ResultSucceeded {
		refusal.Message += fmt.Sprintf(", and this one would fail with %s", expected)
		refusal.IsTransactionSpecific = true
	}
	return refusal
}

// chargeOutcomes does not block, as the delivery of outcomes requires.
func (b *batchUsage) chargeOutcomes(outcomes []nodeinfo.Outcome) {
	m, now := b.meter, time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refillBuckets(now)
	for _, outcome := range outcomes {
		charge := &b.charges[outcome.Index]
		if charge.budget == nil || outcome.IsDisputed {
			continue
		}
		if outcome.Receipt != nil {
			class := classifyResult(outcome.Receipt.Result.Code)
			charge.budget.chargeOutcome(now, float64(m.limit.FailureRate), class, charge.prepaid)
			m.totals.committedCounts[class]++
			if m.totals.committedSize += uint64(charge.size); class == succeededOutcome {
				m.totals.newEntryCount += uint64(charge.newEntryCount)
			}
		} else if charge.prepaid.returnToken(); charge.hasRateToken && !outcome.WasAdmitted {
			m.transactions.returnToken()
		}
		m.credits.removeCredits(charge.credited)
		*charge = entryCharge{}
	}
}

// isControlTransaction reports whether transaction governs the network, restricts funds, replaces an account's signers or ends a hold.
func isControlTransaction(decoder *payment.Decoder, transaction *protocol.Transaction) bool {
	if isSystem := rules.IsSystemTransaction(transaction); isSystem || transaction.Format().Kind == protocol.KindTransfer {
		return isSystem
	}
	decoded, err := decoder.DecodePayload(transaction.Format(), transaction.Payload(), protocol.Address{})
	return err == nil && (decoded.Restriction != nil || decoded.NewSigners != nil || decoded.EndsHold())
}
