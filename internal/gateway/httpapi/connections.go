package httpapi

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"golang.org/x/net/netutil"
)

// maxUnauthenticatedCount bounds the memory of callers without a token. A pool that opens fewer connections at once loses none.
const maxUnauthenticatedCount = 8192

// limitedListener bounds the open connections. Before a new one would have to wait, it closes the oldest that has
// presented no valid token, so only clients with a token can fill the limit.
type limitedListener struct {
	net.Listener
	maxCount int

	mutex     sync.Mutex
	openCount int
	// unauthenticated lists *limitedConnection values, oldest first.
	unauthenticated list.List
}

type limitedConnection struct {
	net.Conn
	listener *limitedListener
	// element is the connection's entry in listener.unauthenticated. Removing it again has no effect.
	element   *list.Element
	closeOnce sync.Once
}

func newLimitedListener(listener net.Listener, maxCount int) *limitedListener {
	return &limitedListener{Listener: netutil.LimitListener(listener, maxCount), maxCount: maxCount}
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &limitedConnection{Conn: accepted, listener: l}
	l.mutex.Lock()
	oldest := l.unauthenticated.Front()
	connection.element = l.unauthenticated.PushBack(connection)
	l.openCount++
	isFull := l.openCount >= l.maxCount || l.unauthenticated.Len() > maxUnauthenticatedCount
	l.mutex.Unlock()
	if isFull && oldest != nil {
		_ = oldest.Value.(*limitedConnection).Close() // Its client may have closed it meanwhile.
	}
	return connection, nil
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.closeOnce.Do(func() {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.listener.unauthenticated.Remove(c.element)
		c.listener.openCount--
	})
	return c.Conn.Close()
}

type connectionKey struct{}

// attachConnection is an http.Server.ConnContext.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// markAuthenticated exempts the connection of a request's ctx from eviction.
func markAuthenticated(ctx context.Context) {
	if c, isLimited := ctx.Value(connectionKey{}).(*limitedConnection); isLimited {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.listener.unauthenticated.Remove(c.element)
	}
}
