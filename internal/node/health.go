package node

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// journal/client-failover.md has the reasons for these values.
const (
	// maxReceiptDelay is how long receipts may trail their block's certificate.
	maxReceiptDelay = 200 * time.Millisecond
	// warmUpDuration follows a start or a catch-up. Caches are then cold, and some peers are not connected.
	warmUpDuration = 3 * time.Second
	// A validator appears cut off once a block is overdue by maxBlockDelay, and it has
	// heard at most half of the power within peerSilenceTimeout.
	maxBlockDelay      = 300 * time.Millisecond
	peerSilenceTimeout = 800 * time.Millisecond
)

// healthMonitor detects that another node would serve clients sooner. Its result is only
// advice, so it can be earlier and less certain than replica.Availability.
type healthMonitor struct {
	self protocol.PublicKey

	mutex sync.Mutex
	// laggingSince applies while certifiedHeight exceeds decidedHeight, the height of the latest receipts.
	certifiedHeight, decidedHeight  uint64
	laggingSince, decidedAt, warmAt time.Duration
	isStarted                       bool
	heardAt                         map[protocol.PublicKey]time.Duration
}

func newHealthMonitor(self protocol.PublicKey, height uint64) *healthMonitor {
	return &healthMonitor{self: self, decidedHeight: height, heardAt: map[protocol.PublicKey]time.Duration{}}
}

func (m *healthMonitor) recordMessage(now time.Duration, from protocol.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.heardAt[from] = now
}

func (m *healthMonitor) recordDecision(now time.Duration, height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height > m.decidedHeight {
		m.decidedHeight, m.decidedAt = height, now
	}
}

func (m *healthMonitor) recordAvailability(now time.Duration, availability replica.Availability) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if availability.CertifiedHeight > m.certifiedHeight {
		m.certifiedHeight, m.laggingSince = availability.CertifiedHeight, now
	}
	if !m.isStarted {
		m.warmAt = now + warmUpDuration
	}
	m.isStarted = availability.Mode != nodeinfo.ModeStarting && availability.Mode != nodeinfo.ModeCatchingUp
}

// computeHealth leaves UnavailableReason empty.
func (m *healthMonitor) computeHealth(now time.Duration, system *rules.System) nodeinfo.Health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health := nodeinfo.Health{Height: m.decidedHeight}
	overdueAt := m.decidedAt + time.Duration(system.Parameters.BlockIntervalMs)*time.Millisecond + maxBlockDelay
	switch {
	case now < m.warmAt:
		health.DegradedReason, health.IsForwardingUncertain = "node has just started or caught up", true
	case now > overdueAt && m.isCutOff(now, system.Validators):
		health.DegradedReason, health.IsForwardingUncertain = "a block is overdue, and most validators are silent", true
	case m.certifiedHeight > m.decidedHeight && now-m.laggingSince > maxReceiptDelay:
		health.DegradedReason = "node has not executed a block that is already certified"
	}
	return health
}

// isCutOff requires the mutex. It is false for a follower, which has few peers.
func (m *healthMonitor) isCutOff(now time.Duration, validators *protocol.ValidatorSet) bool {
	selfIndex, isValidator := validators.FindIndex(m.self)
	var heardPower uint64
	for index := range validators.Len() {
		if validator := validators.At(index); index == selfIndex || now-m.heardAt[validator.PublicKey] < peerSilenceTimeout {
			heardPower += validator.Power
		}
	}
	if validators.Len() > peers.MaxDirectCount { // Most links are idle, so only the silence of all shows a fault.
		return isValidator && heardPower == validators.At(selfIndex).Power
	}
	return isValidator && 2*heardPower <= validators.TotalPower()
}

// GetHealth returns the contents of a heartbeat. It never waits for the event loop.
func (n *Node) GetHealth() nodeinfo.Health {
	health := n.network.health.computeHealth(n.loop.Now(), n.GetSystem())
	if refusal := n.checkAvailability(); refusal != nil {
		health.UnavailableReason = refusal.Message
	}
	return health
}
