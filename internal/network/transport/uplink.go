package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol"
)

// grantee is a connection of a flow. It must call Take and then Release.
type grantee interface{ acceptGrant() }

// uplink runs the one scheduler of all connections.
type uplink struct {
	// mutex also guards every writer and sendQueue. It is never held during a write, and nothing is locked after it.
	mutex     sync.Mutex
	scheduler sendqueue.Scheduler[grantee, queuedFrame]
	// startedAt is the origin of the scheduler's times.
	startedAt time.Time
	// timer calls grantWrites at wakeAt.
	timer  *time.Timer
	wakeAt time.Duration
	// clientBytes were granted to clients since the last sample.
	clientBytes int
	// samplingRequests wakes Transport.runSampler.
	samplingRequests chan struct{}
	bytesPerSecond   atomic.Int64
}

func (u *uplink) pushFrame(w *writer, f queuedFrame, priority sendqueue.Priority) {
	u.scheduler.Push(&w.flow, sendqueue.Message[queuedFrame]{Value: f, Size: f.getSize(), Priority: priority})
	u.grantWrites()
}

// grantWrites starts the writes that are due, and sets the timer for the next.
func (u *uplink) grantWrites() {
	now := time.Since(u.startedAt)
	for flow := u.scheduler.Grant(now); flow != nil; flow = u.scheduler.Grant(now) {
		flow.Connection.acceptGrant()
	}
	wakeAt, isWaiting := u.scheduler.GetWakeTime()
	if !isWaiting || wakeAt == u.wakeAt {
		return
	}
	if u.wakeAt = wakeAt; u.timer != nil {
		u.timer.Reset(wakeAt - now)
		return
	}
	u.timer = time.AfterFunc(wakeAt-now, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.wakeAt = 0
		u.grantWrites()
	})
}

func (u *uplink) setRate(bytesPerSecond int) {
	u.scheduler.SetRate(bytesPerSecond)
	u.bytesPerSecond.Store(int64(bytesPerSecond))
	u.grantWrites()
}

func (u *uplink) startSampling() {
	select {
	case u.samplingRequests <- struct{}{}:
	default:
	}
}

// GetUplinkRate returns the rate in bytes per second at which messages are paced, or sendqueue.Unlimited.
func (t *Transport) GetUplinkRate() int { return int(t.uplink.bytesPerSecond.Load()) }

// CancelMessages removes the unsent messages with a Label for which isObsolete returns true,
// except urgent and background ones. isObsolete must not call the Transport.
func (t *Transport) CancelMessages(isObsolete func(to protocol.PublicKey, label any) bool) {
	sessions := t.listSessions()
	t.uplink.mutex.Lock()
	defer t.uplink.mutex.Unlock()
	for _, s := range sessions {
		shouldCancel := func(message sendqueue.Message[queuedFrame]) bool {
			f := message.Value
			if f.label == nil || !isObsolete(s.peerKey, f.label) {
				return false
			}
			s.queues[f.lane].releaseMessage(f.payload, &s.counters[f.lane].canceled)
			return true
		}
		for _, w := range s.writers {
			t.uplink.scheduler.Cancel(&w.flow, shouldCancel)
			w.idle.Broadcast()
		}
	}
}
