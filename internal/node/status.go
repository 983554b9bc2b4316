package node

import (
	"sync"
	"time"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const statusLifetime = 100 * time.Millisecond

type statusCache struct {
	mutex        sync.Mutex
	status       nodeinfo.Status
	availability *replica.Availability
	expiresAt    time.Duration
}

// GetStatus returns the node's view of itself and its peers. Polling cannot load
// the event loop: one call at a time reaches it, and its answer is reused until
// the status changes or statusLifetime passes.
func (n *Node) GetStatus() nodeinfo.Status {
	cache := &n.statusCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	availability := n.availability.Load()
	if availability == cache.availability && n.loop.Now() < cache.expiresAt {
		return cache.status
	}
	// A pause during the call must not extend the lifetime of its answer.
	cache.availability, cache.expiresAt = availability, n.loop.Now()+statusLifetime
	reply := make(chan nodeinfo.Status, 1)
	n.loop.post(n.loop.sync, func() { n.replica.ReportStatus(func(status nodeinfo.Status) { reply <- status }) })
	select {
	case cache.status = <-reply:
		now := n.loop.Now()
		cache.status.Attendance, cache.status.ClockOrigin = n.timeline.ListAttendance(now), time.Now().Add(-now)
		cache.status.Storage = n.network.retainer.GetStorage()
		if cache.status.Mode == nodeinfo.ModeCatchingUp {
			cache.status.Progress = n.maintenance.progress.Load()
		}
	case <-n.loop.lifetime.Done():
		cache.status.Mode, cache.status.IsCurrent = nodeinfo.ModeDraining, false
	}
	return cache.status
}

// checkAvailability returns the refusal that clients get now, or nil.
func (n *Node) checkAvailability() *protocol.Refusal {
	availability := n.availability.Load()
	if availability.Mode != nodeinfo.ModeDraining && availability.GetRemainingTime(n.loop.Now(), n.loop.WallTimeMs()) > 0 {
		return n.fork.checkChain()
	}
	reason := availability.Reason
	if availability.CurrentUntil != 0 && availability.Mode != nodeinfo.ModeDraining {
		reason = "no block was committed recently, or the peers have not confirmed that it is the latest"
	}
	return protocol.NewRefusal(protocol.RefusalUnavailable, "node status is %s: %s", availability.Mode, reason)
}
