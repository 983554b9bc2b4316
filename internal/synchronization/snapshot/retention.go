package snapshot

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// A retained view keeps the store from reusing the pages that later blocks
// replace, so both the count and the age of views are bounded. A request beyond
// the count is ignored unless a view can be evicted, and the requester uses a view that exists.
const (
	maxRetainedViews = 3
	maxViewLifetime  = 6 * time.Hour
	// minEvictionAge keeps new requests from ending a download again and again.
	minEvictionAge = time.Hour
	// leaseDuration lets a requester restart and resume with the same root.
	leaseDuration = 5 * time.Minute
)

type retainedView struct {
	*state.View
	header    *protocol.CertifiedHeader
	activity  *activity
	expiresAt time.Time
}

// lease is one peer's request for the state of a height.
type lease struct {
	height    uint64
	expiresAt time.Time
}

// retention holds the views that peers lease. Its mutex is never held during I/O.
type retention struct {
	chain  *chain.Chain
	mutex  sync.Mutex
	leases map[protocol.PublicKey]lease
	views  map[uint64]retainedView
	// leasedAt is the time of the last lease. activity covers all views since the last leaseDuration without one.
	leasedAt time.Time
	activity *activity
}

func newRetention(source *chain.Chain) *retention {
	return &retention{chain: source, leases: map[protocol.PublicKey]lease{}, views: map[uint64]retainedView{}, activity: &activity{}}
}

func (r *retention) setLease(peer protocol.PublicKey, height uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leases[peer] = lease{height: height, expiresAt: now.Add(leaseDuration)}
	if now.Sub(r.leasedAt) >= leaseDuration {
		r.activity = newActivity(now)
	}
	r.leasedAt = now
}

// recordRead attributes a reply of size bytes to the view that peer has leased, if any.
func (r *retention) recordRead(peer protocol.PublicKey, size int, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	leased, hasLease := r.leases[peer]
	if view, isRetained := r.views[leased.height]; hasLease && isRetained {
		view.activity.recordRead(size, now)
		r.activity.recordRead(size, now)
	}
}

// isServing reports whether a peer renews a lease, and is not idle.
func (r *retention) isServing(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Sub(r.leasedAt) < renewalInterval*3/2 && !r.activity.isIdle(now)
}

func (r *retention) isLeased(height uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.leases)), func(l lease) bool { return l.height == height })
}

// retainHead keeps the latest state if a peer has leased its height.
func (r *retention) retainHead(now time.Time) {
	head, view := r.chain.AcquireView()
	height := head.Header.Height
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRetained := r.views[height]; isRetained || len(r.views) == maxRetainedViews || !r.isLeased(height) {
		view.Release()
		return
	}
	r.views[height] = retainedView{View: view, header: head.CertifiedHeader, activity: newActivity(now), expiresAt: now.Add(maxViewLifetime)}
}

// releaseExpired must not run while a result of findView is in use.
func (r *retention) releaseExpired(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.leases, func(_ protocol.PublicKey, l lease) bool { return !now.Before(l.expiresAt) })
	for height, view := range r.views {
		if !now.Before(view.expiresAt) || !r.isLeased(height) || view.activity.isIdle(now) {
			r.releaseView(height)
		}
	}
	if len(r.views) == maxRetainedViews && r.hasWaitingLease() {
		r.evictSlowestView(now)
	}
}

func (r *retention) releaseView(height uint64) {
	r.views[height].Release()
	delete(r.views, height)
}

// hasWaitingLease reports whether retainHead still needs a slot for a leased height.
func (r *retention) hasWaitingLease() bool {
	for _, leased := range r.leases {
		if _, isRetained := r.views[leased.height]; !isRetained && leased.height >= r.chain.Head().Header.Height {
			return true
		}
	}
	return false
}

// evictSlowestView releases the least read of the views that have reached minEvictionAge, if any.
func (r *retention) evictSlowestView(now time.Time) {
	views := slices.DeleteFunc(slices.Collect(maps.Values(r.views)), func(view retainedView) bool { return now.Sub(view.activity.startedAt) < minEvictionAge })
	if len(views) > 0 {
		r.releaseView(slices.MinFunc(views, func(a, b retainedView) int {
			return cmp.Compare(a.activity.computeReadRate(now), b.activity.computeReadRate(now))
		}).header.Header.Height)
	}
}

// findView returns nil unless height is retained.
func (r *retention) findView(height uint64) *state.View {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.views[height].View
}

func (r *retention) listHeaders() (headers []protocol.CertifiedHeader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, view := range r.views {
		headers = append(headers, *view.header)
	}
	return headers
}

func (r *retention) findFirstRequiredHeight() (uint64, error) {
	firstHeight := uint64(math.MaxUint64)
	for _, certified := range r.listHeaders() {
		if certified.Header.Height == 0 {
			return 0, nil
		}
		windowStart, err := r.chain.Log().FindWindowStart(certified.Header.Height)
		if err != nil {
			return 0, err
		}
		firstHeight = min(firstHeight, windowStart)
	}
	return firstHeight, nil
}
