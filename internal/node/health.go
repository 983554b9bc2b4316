package node

import (
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/nodeinfo"
)

// journal/client-failover.md has the reasons for these values.
const (
	// maxReceiptDelay is how long receipts may trail their block's certificate.
	maxReceiptDelay = 200 * time.Millisecond
	// warmUpDuration follows a start or a catch-up. Caches are then cold, and some peers are not connected.
	warmUpDuration = 3 * time.Second
)

// healthMonitor detects that another node would serve clients sooner. Its result is only
// advice, so it can be earlier and less certain than replica.Availability.
type healthMonitor struct {
	mutex sync.Mutex
	// decidedHeight is the height of the latest receipts.
	certifiedHeight, decidedHeight uint64
	// undecided lists the certificates above decidedHeight, oldest first. The age of the first is the
	// delay of receipts, because with short blocks the last is always recent.
	undecided           []certificateArrival
	warmAt              time.Duration
	isStarted, isCutOff bool
}

type certificateArrival struct {
	height    uint64
	arrivedAt time.Duration
}

func (m *healthMonitor) recordDecision(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decidedHeight = max(m.decidedHeight, height)
	m.undecided = slices.DeleteFunc(m.undecided, func(arrival certificateArrival) bool { return arrival.height <= height })
}

func (m *healthMonitor) recordAvailability(now time.Duration, availability replica.Availability) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if availability.CertifiedHeight > max(m.certifiedHeight, m.decidedHeight) {
		m.certifiedHeight = availability.CertifiedHeight
		// Overdue arrivals are equivalent, so the list keeps only the last of them.
		for len(m.undecided) > 1 && now-m.undecided[1].arrivedAt > maxReceiptDelay {
			m.undecided = m.undecided[1:]
		}
		m.undecided = append(m.undecided, certificateArrival{m.certifiedHeight, now})
	}
	if !m.isStarted {
		m.warmAt = now + warmUpDuration
	}
	m.isStarted = availability.Mode != nodeinfo.ModeStarting && availability.Mode != nodeinfo.ModeCatchingUp
	m.isCutOff = availability.IsCutOff
}

// computeHealth leaves UnavailableReason empty.
func (m *healthMonitor) computeHealth(now time.Duration) nodeinfo.Health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health := nodeinfo.Health{Height: m.decidedHeight}
	switch {
	case now < m.warmAt:
		health.DegradedReason, health.IsForwardingUncertain = "node has just started or caught up", true
	case m.isCutOff:
		health.DegradedReason, health.IsForwardingUncertain = "a block is overdue, and most validators are silent", true
	case len(m.undecided) > 0 && now-m.undecided[0].arrivedAt > maxReceiptDelay:
		health.DegradedReason = "node has not executed a block that is already certified"
	}
	return health
}

// GetHealth returns the contents of a heartbeat. It never waits for the event loop.
func (n *Node) GetHealth() nodeinfo.Health {
	health := n.health.computeHealth(n.loop.Now())
	if refusal := n.checkAvailability(); refusal != nil {
		health.UnavailableReason = refusal.Message
	}
	return health
}
