package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBytesPerTimeout is 32 kbit/s by default.
	minBytesPerTimeout = 16 << 10
	// maxTimeoutCount covers the 30 s in which a node requires a response to be read.
	maxTimeoutCount = 8
)

// meteredConnection shows progress within an HTTP/2 frame, which net/http delivers only as a whole.
type meteredConnection struct {
	net.Conn
	receivedSize atomic.Int64
}

func (c *meteredConnection) Read(destination []byte) (int, error) {
	size, err := c.Conn.Read(destination)
	c.receivedSize.Add(int64(size))
	return size, err
}

func dialMeteredConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &meteredConnection{Conn: connection}, nil
}

func getReceivedSize(connection net.Conn) int64 {
	switch connection := connection.(type) {
	case *tls.Conn:
		return getReceivedSize(connection.NetConn())
	case *meteredConnection:
		return connection.receivedSize.Load()
	}
	return 0
}

// withTransferTimeout returns the context of one call. The response must begin within timeout,
// and its connection must then receive minBytesPerTimeout in each further timeout.
func withTransferTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, maxTimeoutCount*timeout)
	var (
		mutex       sync.Mutex
		connection  net.Conn
		hasResponse bool
		checkedSize int64
		timer       *time.Timer
	)
	restartTimer := func() {
		checkedSize = getReceivedSize(connection)
		timer.Reset(timeout)
	}
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil && hasResponse && getReceivedSize(connection)-checkedSize >= minBytesPerTimeout {
			restartTimer()
		} else {
			cancel()
		}
	})
	trace := &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			mutex.Lock()
			defer mutex.Unlock()
			connection = info.Conn
		},
		GotFirstResponseByte: func() {
			mutex.Lock()
			defer mutex.Unlock()
			hasResponse = true
			restartTimer()
		},
	}
	return httptrace.WithClientTrace(ctx, trace), func() {
		cancel()
		timer.Stop()
	}
}
