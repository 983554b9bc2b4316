package transport

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/protocol/codec"
)

// maxSampleCount is the window of the minimum filter.
const maxSampleCount = 8

// maxRoundTrip limits what a peer can claim.
const maxRoundTrip = 20 * time.Second

// PeerInfo describes the session with a peer.
type PeerInfo struct {
	// RoundTrip is the lowest recent round-trip time, so it excludes queueing.
	RoundTrip time.Duration
	// ClockOffset is the peer's wall clock minus the local one. For an honest
	// peer its error is at most RoundTrip/2.
	ClockOffset time.Duration
	// Capabilities are those that both sides offered. They are fixed for the session.
	Capabilities Capabilities
}

// timestamp is a reading of one process's monotonic clock in nanoseconds.
// Other processes only echo it.
type timestamp int64

var processStartTime = time.Now()

func getTimestamp() timestamp { return timestamp(time.Since(processStartTime)) }

// measureWallClockGain returns the elapsed wall time minus the elapsed monotonic time since processStartTime.
func measureWallClockGain() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(processStartTime) - now.Sub(processStartTime)
}

func (t timestamp) getElapsed() time.Duration { return time.Duration(getTimestamp() - t) }

func (t timestamp) EncodeTo(w *codec.Writer) { w.Uint64(uint64(t)) }

func readTimestamp(r *codec.Reader) timestamp { return timestamp(r.Uint64()) }

// pong answers the timestamp in a ping or a preface.
type pong struct {
	echo timestamp
	// responseDelay is the time between reading the timestamp and answering it.
	responseDelay time.Duration
	wallTime      time.Time
}

func newPong(echo, receivedAt timestamp) pong {
	return pong{echo: echo, responseDelay: receivedAt.getElapsed(), wallTime: time.Now()}
}

func (p pong) EncodeTo(w *codec.Writer) {
	p.echo.EncodeTo(w)
	w.Uint64(uint64(p.responseDelay))
	w.Uint64(uint64(p.wallTime.UnixNano()))
}

func readPong(r *codec.Reader) pong {
	return pong{echo: readTimestamp(r), responseDelay: time.Duration(r.Uint64()), wallTime: time.Unix(0, int64(r.Uint64()))}
}

// computeSample evaluates a pong that arrived at arrivalTime, elapsed after its ping left.
func (p pong) computeSample(elapsed time.Duration, arrivalTime time.Time) PeerInfo {
	roundTrip := min(max(elapsed-p.responseDelay, 0), maxRoundTrip)
	return PeerInfo{RoundTrip: roundTrip, ClockOffset: p.wallTime.Add(roundTrip / 2).Sub(arrivalTime)}
}

// pathEstimator selects the recent sample that queueing affected least.
type pathEstimator struct {
	mutex   sync.Mutex
	samples []PeerInfo
}

func (e *pathEstimator) addSample(sample PeerInfo) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// Disjoint error intervals prove that a clock has moved since the older sample.
	e.samples = slices.DeleteFunc(e.samples, func(older PeerInfo) bool {
		return (older.ClockOffset - sample.ClockOffset).Abs() > (older.RoundTrip+sample.RoundTrip)/2
	})
	if len(e.samples) == maxSampleCount {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.samples = append(e.samples, sample)
}

// getEstimate requires a sample. The handshake adds the first.
func (e *pathEstimator) getEstimate() PeerInfo {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.MinFunc(e.samples, func(a, b PeerInfo) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
}
