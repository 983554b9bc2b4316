package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// testProxy forwards loopback connections and injects outages.
type testProxy struct {
	// Locking pause delays all traffic, as if both processes were stopped.
	pause sync.RWMutex
	// A connection carries traffic only in the epoch in which it was accepted,
	// and only if that is even. An outage therefore silences it permanently,
	// which models unlimited retransmission backoff.
	epoch         atomic.Int64
	acceptedCount atomic.Int64
}

func connectThroughProxy(tb testing.TB, dialer, listener *testNode) *testProxy {
	proxy, frontend := &testProxy{}, listenOnLoopback(tb)
	go func() {
		for {
			inbound, err := frontend.Accept()
			if err != nil {
				return
			}
			closeOnCancel(tb.Context(), inbound)
			proxy.acceptedCount.Add(1)
			epoch := proxy.epoch.Load()
			if outbound, err := net.Dial("tcp", listener.asPeer().Address); err == nil {
				closeOnCancel(tb.Context(), outbound)
				go proxy.forwardStream(epoch, inbound, outbound)
				go proxy.forwardStream(epoch, outbound, inbound)
			}
		}
	}()
	connectNodes(dialer, listener, frontend.Addr().String())
	return proxy
}

func (p *testProxy) toggleOutage() { p.epoch.Add(1) }

func (p *testProxy) forwardStream(epoch int64, source, destination net.Conn) {
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		p.pause.RLock()
		isForwarded := epoch%2 == 0 && epoch == p.epoch.Load()
		p.pause.RUnlock()
		if !isForwarded {
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			_ = destination.Close()
			return
		}
	}
}
