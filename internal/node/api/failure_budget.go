package api

import (
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// failureBurstDuration is the time whose failures a client can save.
	failureBurstDuration = 20 * time.Second
	// maxEarnedFailureCount bounds what successes save. It covers Limits.MaxInFlight, so prepayment never bounds an established client.
	maxEarnedFailureCount = 250_000
	// repetitionBurstCount lets a client repeat all its pending payments after a crash, also through a node that has not seen it.
	repetitionBurstCount = 250_000
	// maxPrepaymentDuration applies at low failure rates. One burst of 130,000 failures in this time is 36 a second.
	maxPrepaymentDuration = time.Hour
)

// tokenBucket holds a balance that time refills. Unlike rate.Limiter, it takes deposits, which may exceed its burst.
type tokenBucket struct {
	balance    float64
	refilledAt time.Time
}

// refill fills a new bucket completely.
func (b *tokenBucket) refill(now time.Time, rate, burst float64) {
	if now.After(b.refilledAt) {
		b.balance, b.refilledAt = max(b.balance, min(burst, b.balance+now.Sub(b.refilledAt).Seconds()*rate)), now
	}
}

func (b *tokenBucket) takeToken() bool {
	if b.balance < 1 {
		return false
	}
	b.balance--
	return true
}

// returnToken does nothing if b is nil.
func (b *tokenBucket) returnToken() {
	if b != nil {
		b.balance++
	}
}

// outcomeClass groups the result codes for budgets and metrics.
type outcomeClass uint8

const (
	succeededOutcome outcomeClass = iota
	failedOutcome
	// repeatedOutcome only reports what an earlier transaction did to an ID, a key, a hold or an account. Correct programs cause these in bursts.
	repeatedOutcome
	outcomeClassCount
)

var outcomeClassNames = [outcomeClassCount]string{"succeeded", "failed", "repeated"}

func classifyResult(code protocol.ResultCode) outcomeClass {
	switch code {
	case protocol.ResultSucceeded:
		return succeededOutcome
	case protocol.ResultAlreadyPaid, protocol.ResultKeyConsumed, protocol.ResultKeyCanceled, protocol.ResultNotMigrated, protocol.ResultMigrated,
		protocol.ResultHoldReserved, protocol.ResultHoldSettled, protocol.ResultHoldRejected, protocol.ResultHoldExpired:
		return repeatedOutcome
	default:
		return failedOutcome
	}
}

// failureBudget bounds a client's failing transactions by a rate, plus one for each success. A transaction that
// is expected to fail prepays its failure, and the others pass without a token. Admission cannot foresee every
// failure, such as that of two payments of the same funds. Once one of those finds its bucket empty, every
// transaction prepays, for as long as the rate needs to cover the excess.
// A success then returns its token and earns one, so a valid load doubles with each block.
type failureBudget struct {
	// With one bucket for both kinds of failure, a flood of expected ones would take the tokens of valid transactions.
	expected, unexpected, repetitions tokenBucket
	prepaysUntil                      time.Time
}

func (b *failureBudget) refill(now time.Time, rate float64) {
	b.expected.refill(now, rate, rate*failureBurstDuration.Seconds())
	b.unexpected.refill(now, rate, rate*failureBurstDuration.Seconds())
	b.repetitions.refill(now, rate, repetitionBurstCount)
}

// selectPrepayment returns the bucket from which a transaction must take a token at its admission, or nil.
func (b *failureBudget) selectPrepayment(now time.Time, expected outcomeClass) *tokenBucket {
	switch {
	case expected == failedOutcome, expected == repeatedOutcome && b.repetitions.balance < 1:
		return &b.expected
	case now.Before(b.prepaysUntil):
		return &b.unexpected
	default:
		return nil
	}
}

// chargeOutcome charges a committed transaction, which has taken a token from prepaid unless that is nil.
func (b *failureBudget) chargeOutcome(now time.Time, rate float64, actual outcomeClass, prepaid *tokenBucket) {
	switch {
	case actual == succeededOutcome:
		prepaid.returnToken()
		for _, earning := range []*tokenBucket{&b.expected, &b.unexpected} {
			earning.balance = max(earning.balance, min(earning.balance+1, maxEarnedFailureCount))
		}
	case actual == repeatedOutcome && b.repetitions.takeToken():
		prepaid.returnToken()
	case prepaid == nil && !b.unexpected.takeToken():
		duration := max(b.prepaysUntil.Sub(now), 0) + time.Duration(float64(time.Second)/rate)
		b.prepaysUntil = now.Add(min(duration, maxPrepaymentDuration))
	}
}
