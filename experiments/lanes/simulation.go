package main

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// A message adds a frame and a TLS record. Each packet adds its headers, and half of an acknowledgement.
	frameSize, packetPayloadSize, packetOverhead = 28, 1448, 52 + 26
	// maxRouterDelay is the longest that a ballot waits behind data on a downlink.
	maxRouterDelay = 100 * time.Millisecond
	// These were fitted to release 5 on the reference fleet, whose machines have two cores and no AVX-512.
	usableCores                            = 1.55 - 0.23
	transactionCost, messageCost, byteCost = 19 * time.Microsecond, 140 * time.Microsecond, 7 * time.Nanosecond
	// missingHintCost is the additional time of a signature without hints on those machines.
	missingHintCost = 4300 * time.Nanosecond
)

type event struct {
	at     time.Duration
	number uint64
	index  int
	call   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].number < q[j].number)
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// machine holds when each of three FIFO servers is next idle.
type machine struct{ uplinkAt, downlinkAt, processorAt time.Duration }

// simulation is a host with link rates and CPU costs, but without congestion control. Small messages bypass the send queue.
type simulation struct {
	scenario   *scenario
	now        time.Duration
	events     eventQueue
	eventCount uint64
	validators []*validator
	machines   []machine
	random     *rand.Rand
	// orderedAt holds the last arrival on each connection that has lost a packet.
	orderedAt map[connection]time.Duration
	// isValid caches the owners' signatures, which every validator checks.
	isValid map[protocol.Hash]bool
}

func simulate(s *scenario) summary {
	sim := &simulation{
		scenario: s, machines: make([]machine, s.validatorCount), isValid: map[protocol.Hash]bool{},
		random: newRandom(s.seed, -1), orderedAt: map[connection]time.Duration{},
	}
	for index := range s.validatorCount {
		sim.validators = append(sim.validators, newValidator(s, sim, index, sim, newLoad(s, index, false)))
		sim.validators[index].wakeAt(0)
	}
	for len(sim.events) > 0 && sim.events[0].at < s.getLoadEnd()+drainDuration {
		next := heap.Pop(&sim.events).(event)
		if sim.now = max(sim.now, next.at); !s.hasCrashed(next.index, sim.now) {
			sim.validators[next.index].now = sim.now
			next.call()
		}
	}
	var results []result
	for _, v := range sim.validators {
		results = append(results, v.finishResult())
	}
	return summarize(s, results)
}

// FindInvalid implements lanes.Verifier. The simulated transfers have random signatures, and runTask charges their time.
func (*simulation) FindInvalid(protocol.Transactions, []sigverify.Hints) []int { return nil }

// VerifyAsValidator implements lanes.Verifier.
func (s *simulation) VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	s.isValid[digest] = s.isValid[digest] || key.VerifyAsValidator(digest, signature)
	return s.isValid[digest]
}

func (s *simulation) createTransfer(index int, at time.Duration) sigverify.Hinted {
	return s.validators[index].load.createTransfer(at)
}

func (s *simulation) scheduleCall(index int, at time.Duration, call func()) {
	s.eventCount++
	heap.Push(&s.events, event{at: at, number: s.eventCount, index: index, call: call})
}

func (s *simulation) chargeProcessor(index int, cost time.Duration) time.Duration {
	own := &s.machines[index]
	own.processorAt = max(own.processorAt, s.now) + time.Duration(float64(cost)/usableCores)
	if s.scenario.isMeasured(s.now) {
		s.validators[index].result.CPUTime += cost
	}
	return own.processorAt
}

// runTask charges a transfer's whole cost, with its execution, when it is verified.
func (s *simulation) runTask(index int, task effect.Run) {
	cost := transactionCost
	if !s.scenario.hasHints {
		cost += missingHintCost
	}
	cost *= time.Duration(len(task.Transactions))
	doneAt := s.chargeProcessor(index, cost)
	if task.Name == "cut batch" { // The second core runs this short task beside a long verification.
		doneAt = s.now + cost
	}
	s.scheduleCall(index, doneAt, func() {
		mustSucceed(0, task.Work())
		s.validators[index].perform(task.Done(s.now))
	})
}

type connection struct {
	sender, recipient int
	isUrgent          bool
}

// computeArrival adds the recovery of lost packets, for which later messages of the connection wait. A later
// packet reveals a loss within a round trip. The last one needs a probe, which is later still for a lone packet.
func (s *simulation) computeArrival(path connection, sentAt time.Duration, size int) time.Duration {
	const loneProbeDelay = 200 * time.Millisecond
	roundTrip, packetCount := s.scenario.getRoundTrip(path.sender, path.recipient), size/packetPayloadSize+1
	if s.scenario.lossPercent == 0 {
		return sentAt + roundTrip/2
	}
	var recovery time.Duration
	for packet := range packetCount {
		switch {
		case 100*s.random.Float64() >= s.scenario.lossPercent:
		case packetCount == 1:
			recovery = roundTrip + loneProbeDelay
		case packet == packetCount-1:
			recovery = 2*roundTrip + 2*time.Millisecond
		default:
			recovery = roundTrip * 5 / 4
		}
	}
	arrivesAt := max(sentAt+roundTrip/2+recovery, s.orderedAt[path])
	if recovery > 0 {
		s.orderedAt[path] = arrivesAt
	}
	return arrivesAt
}

func (s *simulation) sendMessage(sender int, message wire.Message, recipients []int) {
	size := len(codec.Encode(message))
	linkSize := size + frameSize + ((size+frameSize)/packetPayloadSize+1)*packetOverhead
	duration, cost := time.Duration(linkSize*8000/s.scenario.linkMbit), messageCost+time.Duration(size)*byteCost
	own, sentBytes, isUrgent := &s.machines[sender], s.validators[sender].result.SentBytes, isConsensusMessage(message)
	for position, recipient := range recipients {
		s.chargeProcessor(sender, cost)
		own.uplinkAt = max(own.uplinkAt, s.now) + duration
		sentAt := own.uplinkAt
		if isUrgent {
			sentAt = s.now + time.Duration(position+1)*duration
		}
		sentBytes[min(len(sentBytes)-1, int(sentAt/time.Second))] += linkSize
		s.scheduleCall(recipient, s.computeArrival(connection{sender, recipient, isUrgent}, sentAt, size), func() {
			peer, v := &s.machines[recipient], s.validators[recipient]
			peer.downlinkAt = max(peer.downlinkAt+duration, s.now)
			receivedAt := peer.downlinkAt
			if isUrgent {
				receivedAt = min(receivedAt, s.now+maxRouterDelay)
			}
			s.chargeProcessor(recipient, cost)
			if s.now >= s.scenario.warmup {
				v.result.LinkBytes += linkSize
			}
			v.countMessage(message, size)
			if receivedAt == s.now {
				v.handleMessage(sender, message)
			} else {
				s.scheduleCall(recipient, receivedAt, func() { v.handleMessage(sender, message) })
			}
		})
	}
}
