package main

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/experiments/lanes/lanes"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// slowRelayDelay is that of faultSlow.
	slowRelayDelay = 300 * time.Millisecond
	// admissionInterval stands for the batching of signature checks at admission.
	admissionInterval = 5 * time.Millisecond
	// sampleInterval is the mean count of transactions for each one whose arrival is recorded.
	sampleInterval = 256
)

// host is the simulator or the operating system. Callbacks run on the validator's event loop.
type host interface {
	sendMessage(sender int, message wire.Message, recipients []int)
	runTask(index int, task effect.Run)
	scheduleCall(index int, at time.Duration, call func())
	createTransfer(index int, at time.Duration) sigverify.Hinted
}

// validator drives a lanes.Plane with load and consensus, and injects its faults.
type validator struct {
	scenario *scenario
	host     host
	index    int
	others   []int
	plane    *lanes.Plane
	load     *load
	// now is set by the host before each event.
	now, timerAt time.Duration

	height, decidedHeight uint32
	heights               map[uint32]*heightState
	parentTime            time.Duration
	proposers             []int

	// submittedAt is indexed by getSample.
	submittedAt map[uint64]time.Duration
	result      result
}

func newValidator(s *scenario, runner host, index int, verifier lanes.Verifier, generator *load) *validator {
	v := &validator{
		scenario: s, host: runner, index: index, load: generator, timerAt: math.MaxInt64,
		height: 1, heights: map[uint32]*heightState{}, submittedAt: map[uint64]time.Duration{}, result: newResult(s),
	}
	for other := range s.validatorCount {
		if other != index {
			v.others = append(v.others, other)
		}
	}
	v.plane = lanes.NewPlane(lanes.Config{
		Parameters: s.Parameters, Key: s.keys[index], Genesis: genesis, Peers: v, Verifier: verifier,
		Logger: slog.Default(), IsSystem: func(*protocol.Transaction) bool { return false },
	})
	v.enterTerm()
	v.announceProposers()
	return v
}

func (v *validator) findIndex(key protocol.PublicKey) int {
	index, _ := v.scenario.validators.FindIndex(key)
	return index
}

// IsLive implements lanes.Peers.
func (v *validator) IsLive(key protocol.PublicKey) bool {
	return !v.scenario.hasCrashed(v.findIndex(key), v.now-detectionDelay)
}

// GetRoundTrip implements lanes.Peers.
func (v *validator) GetRoundTrip(key protocol.PublicKey) time.Duration {
	return v.scenario.getRoundTrip(v.index, v.findIndex(key))
}

func (v *validator) wakeAt(deadline time.Duration) {
	if deadline >= v.timerAt {
		return
	}
	v.timerAt = deadline
	v.host.scheduleCall(v.index, deadline, func() {
		if v.timerAt == deadline {
			v.timerAt = math.MaxInt64
			v.advance()
		}
	})
}

func (v *validator) hasPassed(deadline time.Duration) bool {
	if v.now < deadline {
		v.wakeAt(deadline)
	}
	return v.now >= deadline
}

func (v *validator) advance() {
	v.submitArrivals()
	v.perform(v.plane.Advance(v.now))
	v.advanceConsensus()
}

func (v *validator) submitArrivals() {
	for ; v.load.nextAt <= v.now; v.load.drawArrival() {
		at := v.load.nextAt
		if v.plane.IsOverloaded(v.now) {
			if v.scenario.isMeasured(at) {
				v.result.RefusedCount++
			}
			continue
		}
		transaction := v.host.createTransfer(v.index, at)
		v.submittedAt[getSample(transaction.Transaction)] = at
		if getSample(transaction.Transaction)%sampleInterval == 0 && v.scenario.isMeasured(at) {
			v.result.SubmittedAt[getSample(transaction.Transaction)] = at
		}
		v.perform(mustSucceed(v.plane.Submit(v.now, transaction)))
	}
	if v.load.nextAt != math.MaxInt64 {
		v.wakeAt(v.load.nextAt.Truncate(admissionInterval) + admissionInterval)
	}
}

func (v *validator) handleMessage(sender int, message wire.Message) {
	s := v.scenario
	switch message := message.(type) {
	case ballot:
		v.handleBallot(sender, message)
		return
	case *lanes.Batch:
		v.recordArrivals(message.Transactions())
	case lanes.BatchRequest:
		if s.isMeasured(v.now) {
			v.result.RequestCount++
		}
		if s.isFaulty[v.index] && (s.fault == faultWithhold || s.fault == faultFeed) {
			return
		}
	case lanes.Forward:
		if s.fault == faultCensor && sender != v.index && !slices.Contains(v.proposers, v.index) {
			return
		}
	}
	v.perform(v.plane.HandleMessage(v.now, s.keys[sender].PublicKey(), message))
}

func (v *validator) perform(effects effect.List) {
	for _, requested := range effects {
		switch e := requested.(type) {
		case effect.Send:
			v.sendData(e)
		case effect.Wake:
			v.wakeAt(e.At)
		case effect.Run:
			v.host.runTask(v.index, e)
		case lanes.Collected:
			v.handleCollected(e)
		}
	}
}

// sendData applies this validator's fault to a message of the plane.
func (v *validator) sendData(send effect.Send) {
	var recipients []int
	for _, key := range send.Recipients {
		if index := v.findIndex(key); index == v.index {
			v.host.scheduleCall(v.index, v.now, func() { v.handleMessage(v.index, send.Message) })
		} else if v.IsLive(key) {
			recipients = append(recipients, index)
		}
	}
	if batch, isBatch := send.Message.(*lanes.Batch); isBatch {
		v.recordArrivals(batch.Transactions())
		switch isOwn := int(batch.Lane.Owner) == v.index; {
		case !v.scenario.isFaulty[v.index]:
		case v.scenario.fault == faultWithhold && !isOwn:
			return
		case v.scenario.fault == faultSlow && !isOwn:
			v.host.scheduleCall(v.index, v.now+slowRelayDelay, func() { v.host.sendMessage(v.index, batch, recipients) })
			return
		case v.scenario.fault == faultFeed && isOwn:
			recipients = slices.DeleteFunc(slices.Clone(v.proposers), func(index int) bool { return index == v.index })
		}
	}
	v.host.sendMessage(v.index, send.Message, recipients)
}

// isConsensusMessage selects the small messages, which use the consensus connection.
func isConsensusMessage(message wire.Message) bool {
	return message.Kind() == kindBallot || message.Kind() == lanes.KindBatchRequest || message.Kind() == lanes.KindBatchUnavailable
}

func (v *validator) countMessage(message wire.Message, size int) {
	if message.Kind() != kindBallot && v.now >= v.scenario.warmup {
		v.result.PayloadBytes, v.result.MessageCount = v.result.PayloadBytes+size, v.result.MessageCount+1
	}
}
