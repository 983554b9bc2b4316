package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/protocol"
)

// submission is one call of Submit or WaitForReceipt.
type submission struct {
	id protocol.TransactionID
	// transaction is nil when only the receipt is awaited.
	transaction *protocol.Transaction
	options     requestOptions
	done        func(*protocol.Receipt, error)
	// group is nil once the submission is complete.
	group      *contextGroup
	groupIndex int
	startedAt  time.Time
	// startHeight is the client's verified height at the start. A node below
	// minHeight, which begins there, cannot refuse.
	startHeight, minHeight uint64

	// attempts are the copies that await an answer. If there is none, the
	// submission waits for retryAt and for a usable endpoint.
	attempts []*attempt
	retryAt  time.Time
	// watch awaits the ID at a second node while the first lags. It is not among
	// the attempts, because only its receipt counts.
	watch *attempt
	// These hold the first attempt, so that nothing is allocated under the mutex.
	firstAttempt  attempt
	attemptsArray [1]*attempt
	// hasUnansweredCopy means that a node may have admitted a copy whose outcome
	// it will not report. That copy may commit until the expiry.
	hasUnansweredCopy bool
	// admissibleUntilMs is the last block time at which such a copy can be admitted.
	admissibleUntilMs uint64
	withheld          *withheldRefusal
	// excluded lists the nodes that would repeat their refusal.
	excluded []*endpoint
	// avoided is excluded until avoidedUntil.
	avoided      *endpoint
	avoidedUntil time.Time
	// consulted lists the nodes that answered "unavailable", and so have no receipt.
	consulted []*endpoint
	// permanentFailure is the latest permanent failure of a stream that had a copy.
	// It outlasts endpoint.failure, which a heartbeat clears.
	permanentFailure error
	// refusal is the latest one. If isRefusalFinal, a retry cannot change it.
	refusal        *protocol.Refusal
	isRefusalFinal bool
	overloadCount  int
	// expiryClaimCount nodes have shown a verified block after the expiry and
	// claimed that the transaction never executed, the first at expiredAt.
	expiryClaimCount int
	expiredAt        time.Time
	// expiryRefusal is the latest of those claims.
	expiryRefusal     *protocol.Refusal
	awaitsExpiryProof bool
	// wasSent means that the bytes have left the process. Whoever received them can
	// submit them until the expiry, whatever it answered.
	wasSent bool
	// hasRefusalProof means that the client has verified that the transaction never executes.
	hasRefusalProof bool
}

func (s *submission) acceptsEndpoint(e *endpoint, now time.Time) bool {
	return !slices.Contains(s.excluded, e) && (e != s.avoided || now.After(s.avoidedUntil)) && !s.hasAttemptAt(e)
}

func (s *submission) hasAttemptAt(e *endpoint) bool {
	return slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.stream.endpoint == e })
}

// attempt is one copy of a submission on one stream.
type attempt struct {
	// submission is nil once the attempt is removed.
	submission *submission
	stream     *settleStream
	queuedAt   time.Time
	isSent     bool
	// hasTransaction means that the bytes were sent, not only the ID.
	hasTransaction bool
	maxBlockTimeMs uint64
	// entryIndex identifies a sent attempt in the stream's responses.
	entryIndex uint64
	// isHedged means that another copy was sent because this one was slow.
	isHedged bool
}

type completion struct {
	done    func(*protocol.Receipt, error)
	receipt *protocol.Receipt
	err     error
}

// dispatcher routes submissions to streams. One mutex guards the dispatcher,
// its submissions, endpoints and streams; I/O, verification and callbacks run
// outside it.
type dispatcher struct {
	ctx       context.Context // ends when the client closes
	config    *Config
	endpoints []*endpoint
	verifier  *verifier
	// busyStreamCount is the number of streams that have attempts.
	busyStreamCount atomic.Int64
	// fetchState returns the proven value of key at the verified height or later.
	fetchState       func(key protocol.Hash) ([]byte, error)
	runExpiryScan    func(expiryScan) error
	isFetchingHeader atomic.Bool

	mutex sync.Mutex
	// groups holds every submission in progress, by the Done channel of its context.
	groups          map[<-chan struct{}]*contextGroup
	submissionCount int
	// delayed holds the submissions that each tick examines: those that wait for an
	// endpoint, have a withheld refusal or are overdue. Only a response advances the others.
	delayed            map[*submission]struct{}
	deadlinesCheckedAt time.Time
	// callbacks and then completions run at the next unlock.
	callbacks   []func()
	completions []completion
	// cursor is the index of the endpoint that was last considered as a substitute.
	cursor int
	// exhaustedAt is when a search last found no healthy endpoint. It saves
	// repeating the search for every waiting submission of one tick.
	exhaustedAt time.Time
	// suspectedAt is when a node last began to show signs of failure.
	suspectedAt time.Time
	// tickTimer is nil while no submission is in progress. It fires at nextTickAt.
	tickTimer          *time.Timer
	tickAt, nextTickAt time.Time
	// resumedAt is when this process last resumed from a delay in which it could not receive.
	resumedAt time.Time
	// The budgets are renewed once per tick interval, although further ticks can be requested.
	hedgeBudget, probeBudget int
	budgetsRenewedAt         time.Time
	refusalCheckCount        int
	// expiryQueue holds the submissions that wait for the next expiryScan.
	expiryQueue       []*submission
	isProvingExpiries bool
	// shutdownError is set once the dispatcher accepts no more submissions.
	shutdownError error
}

func newDispatcher(ctx context.Context, config *Config, endpoints []*endpoint, v *verifier) *dispatcher {
	return &dispatcher{
		ctx: ctx, config: config, endpoints: endpoints, verifier: v,
		groups: make(map[<-chan struct{}]*contextGroup), delayed: make(map[*submission]struct{}), cursor: rand.N(len(endpoints)),
		probeBudget: probesPerTick,
	}
}

func (d *dispatcher) unlock() {
	callbacks, completions := d.callbacks, d.completions
	d.callbacks, d.completions = nil, nil
	d.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
	for _, c := range completions {
		c.done(c.receipt, c.err)
	}
}

func (d *dispatcher) startSubmission(ctx context.Context, s *submission, options []Option) {
	var err error
	if s.options, err = d.config.resolveOptions(options); err != nil {
		s.done(nil, s.classifyError(err))
		return
	}
	s.startHeight, _ = d.verifier.history.getProgress()
	s.minHeight = s.startHeight
	d.mutex.Lock()
	defer d.unlock()
	s.startedAt = time.Now()
	d.addToGroup(ctx, s)
	switch {
	case ctx.Err() != nil:
		d.finishSubmission(s, nil, ctx.Err())
	case d.shutdownError != nil:
		d.finishSubmission(s, nil, d.shutdownError)
	case d.submissionCount > d.config.MaxInFlight:
		refusal := protocol.NewRefusal(protocol.RefusalOverloaded, "Config.MaxInFlight of %d is reached", d.config.MaxInFlight)
		refusal.RetryAfter = d.config.computeBackoff()
		d.finishSubmission(s, nil, refusal)
	default:
		d.advanceSubmission(s, s.startedAt)
		d.armTick()
	}
}

// finishSubmission completes s unless it is already complete.
func (d *dispatcher) finishSubmission(s *submission, receipt *protocol.Receipt, err error) {
	if s.group == nil {
		return
	}
	d.removeFromGroup(s)
	delete(d.delayed, s)
	for len(s.attempts) > 0 {
		s.attempts[0].remove()
	}
	if s.watch != nil && s.watch.submission != nil {
		s.watch.remove()
	}
	d.completions = append(d.completions, completion{s.done, receipt, s.classifyError(err)})
}

// classifyError makes err either a refusal that proves that the transaction never
// executes, or an ErrOutcomeUnknown that wraps no refusal.
func (s *submission) classifyError(err error) error {
	if err == nil || errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	switch refusal, isRefusal := errors.AsType[*protocol.Refusal](err); {
	case !isRefusal:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	case s.hasRefusalProof || (s.options.isFirstSubmission && s.transaction != nil && !s.wasSent):
		return err
	default:
		return &InconclusiveRefusalError{Code: refusal.Code, description: err.Error()}
	}
}

func (d *dispatcher) finishWithProvenRefusal(s *submission, refusal *protocol.Refusal) {
	s.hasRefusalProof = true
	d.finishSubmission(s, nil, refusal)
}

// finishWithUnknownOutcome ends a submission of which a copy may be pending.
func (d *dispatcher) finishWithUnknownOutcome(s *submission) {
	reason := "no node answered"
	if s.refusal != nil {
		reason = s.refusal.Error()
	} else if failure := d.findPermanentFailure(s); failure != nil {
		reason = failure.Error()
	}
	d.finishSubmission(s, nil, fmt.Errorf("%w: %s", ErrOutcomeUnknown, reason))
}

// finishWithContextError quotes a permanent failure without wrapping it, because it may be a refusal.
func (d *dispatcher) finishWithContextError(s *submission, err error) {
	if failure := d.findPermanentFailure(s); failure != nil {
		err = fmt.Errorf("%w; %s", err, failure.Error())
	}
	d.finishSubmission(s, nil, err)
}

// findPermanentFailure returns a permanent failure of an endpoint that s may use, or nil.
func (d *dispatcher) findPermanentFailure(s *submission) error {
	if s.permanentFailure != nil {
		return s.permanentFailure
	}
	for _, e := range d.listCandidates(s.options) {
		if e.failure != nil && isPermanent(e.failure) {
			return e.failure
		}
	}
	return nil
}

// addAttempt queues a copy of s on a usable endpoint, if there is one.
func (d *dispatcher) addAttempt(s *submission, now time.Time) bool {
	e := d.selectEndpoint(s, now)
	if e == nil {
		e = d.selectReceiptSource(s, now)
	}
	if e != nil {
		d.addAttemptAt(s, e, now)
	}
	return e != nil
}

func (d *dispatcher) addAttemptAt(s *submission, e *endpoint, now time.Time) {
	if now.Equal(d.tickAt) {
		e.movedCount++
	}
	if e.stream == nil {
		d.openStream(e)
	}
	a := &s.firstAttempt
	if a.stream == nil {
		s.attempts = s.attemptsArray[:0]
	} else {
		a = new(attempt)
	}
	*a = attempt{submission: s, stream: e.stream, queuedAt: now}
	s.attempts = append(s.attempts, a)
	e.stream.enqueueAttempt(a)
}

// remove detaches the attempt. A later answer to it is ignored.
func (a *attempt) remove() {
	s := a.submission
	s.attempts = slices.DeleteFunc(s.attempts, func(other *attempt) bool { return other == a })
	a.submission = nil
	if a.stream.attemptCount--; a.stream.attemptCount == 0 {
		a.stream.dispatcher.busyStreamCount.Add(-1)
	}
	if a.isSent {
		delete(a.stream.sent, a.entryIndex)
	}
}

// openAllStreams returns a channel per endpoint that closes when its handshake ends.
func (d *dispatcher) openAllStreams() []<-chan struct{} {
	d.mutex.Lock()
	defer d.unlock()
	handshakes := make([]<-chan struct{}, len(d.endpoints))
	for index, e := range d.endpoints {
		if e.stream == nil {
			d.openStream(e)
		}
		handshakes[index] = e.stream.handshakeDone
	}
	return handshakes
}

// shutDown completes all current and future submissions with cause.
func (d *dispatcher) shutDown(cause error) {
	d.mutex.Lock()
	defer d.unlock()
	d.shutdownError = cause
	for s := range d.iterateSubmissions {
		d.finishSubmission(s, nil, cause)
	}
}
