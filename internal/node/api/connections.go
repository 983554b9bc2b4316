package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"
)

// connectionLimiter bounds the connections that have not presented a token, so
// that they cannot occupy the capacity of those that have. It evicts the oldest
// instead of refusing the newest: a client authenticates within a few round
// trips, so idle connections from its own address do not lock it out.
type connectionLimiter struct {
	net.Listener
	limits Limits

	mutex sync.Mutex
	// unauthenticated lists each source's *limitedConnection values, oldest first.
	unauthenticated      map[netip.Prefix]*list.List
	unauthenticatedCount int
}

type limitedConnection struct {
	net.Conn
	limiter *connectionLimiter
	source  netip.Prefix

	// The limiter's mutex guards the remaining fields.
	// element is nil once the connection is authenticated or closed.
	element *list.Element
	timer   *time.Timer
	// owner is the allowance of the client that first authenticated on it.
	owner *allowance
}

func newConnectionLimiter(listener net.Listener, limits Limits) *connectionLimiter {
	return &connectionLimiter{Listener: listener, limits: limits, unauthenticated: map[netip.Prefix]*list.List{}}
}

// Accept implements net.Listener.
func (l *connectionLimiter) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &limitedConnection{Conn: accepted, limiter: l, source: computeSource(accepted.RemoteAddr())}
	if evicted := l.addConnection(c); evicted != nil {
		_ = evicted.Close() // It may have closed meanwhile.
	}
	return c, nil
}

// computeSource groups IPv6 addresses by /64, which one host commonly controls.
func computeSource(address net.Addr) netip.Prefix {
	const ipv6PrefixLength = 64
	parsed, _ := netip.ParseAddrPort(address.String()) // Other kinds of address share the zero source.
	host := parsed.Addr().Unmap()
	source, _ := host.Prefix(min(host.BitLen(), ipv6PrefixLength))
	return source
}

// addConnection returns the connection that must close to admit c, if any.
func (l *connectionLimiter) addConnection(c *limitedConnection) *limitedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unauthenticated[c.source] == nil {
		l.unauthenticated[c.source] = list.New()
	}
	largest := l.unauthenticated[c.source]
	c.element, c.timer = largest.PushBack(c), time.AfterFunc(l.limits.ReadTimeout, func() { _ = c.Close() })
	if l.unauthenticatedCount++; l.unauthenticatedCount > l.limits.MaxUnauthenticated {
		for source, connections := range l.unauthenticated {
			if source != c.source && connections.Len() >= largest.Len() {
				largest = connections
			}
		}
	} else if largest.Len() <= l.limits.MaxUnauthenticatedPerAddress {
		return nil
	}
	return largest.Front().Value.(*limitedConnection)
}

// removeUnauthenticated requires the limiter's mutex.
func (c *limitedConnection) removeUnauthenticated() {
	connections := c.limiter.unauthenticated[c.source]
	if connections.Remove(c.element); connections.Len() == 0 {
		delete(c.limiter.unauthenticated, c.source)
	}
	c.limiter.unauthenticatedCount--
	c.timer.Stop()
	c.element = nil
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.limiter.mutex.Lock()
	if c.element != nil {
		c.removeUnauthenticated()
	} else if c.owner != nil {
		c.owner.release(1)
		c.owner = nil
	}
	c.limiter.mutex.Unlock()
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

// claimConnection charges the connection of ctx to an authenticated client, once.
// It returns false if that client has no connection left.
func claimConnection(ctx context.Context, owner *allowance) bool {
	c, isLimited := ctx.Value(connectionKey{}).(*limitedConnection)
	if !isLimited {
		return true
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if c.element != nil && owner.acquire(1) == 1 {
		c.removeUnauthenticated()
		c.owner = owner
	}
	return c.element == nil
}
