package client

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// unknownRoundTrip ranks a node that was never reached after every other.
const unknownRoundTrip = time.Hour

// roundTripMeter estimates the distance to a node as the shortest time that it has
// taken to begin a response. It needs no traffic of its own.
type roundTripMeter struct {
	// mutex serializes the writes.
	mutex   sync.Mutex
	minimum atomic.Int64
}

func (m *roundTripMeter) traceRequest(ctx context.Context) context.Context {
	var sentAt time.Time
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			sentAt = time.Now()
		},
		GotFirstResponseByte: func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.minimum.Store(int64(min(m.getMinimum(), time.Since(sentAt))))
		},
	})
}

func (m *roundTripMeter) getMinimum() time.Duration {
	return cmp.Or(time.Duration(m.minimum.Load()), unknownRoundTrip)
}
