package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/netaddress"
)

// computeMaxConnections leaves the node most of a low RLIMIT_NOFILE, because
// it must exit if it cannot open a file.
func computeMaxConnections() int {
	const reservedDescriptorCount = 8192
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	descriptorCount := int(min(limit.Cur, maxConnections+reservedDescriptorCount))
	return max(descriptorCount/4, descriptorCount-reservedDescriptorCount)
}

// connectionLimiter bounds the connections of a server. It evicts the oldest idle
// one instead of refusing the newest: a client authenticates within a few round
// trips, so idle connections from its own address do not lock it out. One address, such as
// a load balancer's, may use the whole limit, because eviction selects the address with the most.
type connectionLimiter struct {
	limits Limits
	logger *slog.Logger
	// evictionLog and refusalLog keep a flood from filling the log.
	evictionLog, refusalLog rate.Sometimes
	// authenticated is the budget of the clients.
	authenticated budget

	mutex sync.Mutex
	// unauthenticated lists each source's *limitedConnection values, oldest first.
	unauthenticated      map[netip.Prefix]*list.List
	unauthenticatedCount int
}

// connectionAccount holds the connections of one client.
type connectionAccount struct {
	account
	// idle lists the *limitedConnection values without a call, oldest first. The limiter's mutex guards it.
	idle list.List
}

type limitedConnection struct {
	net.Conn
	limiter *connectionLimiter
	source  netip.Prefix

	// The limiter's mutex guards the remaining fields.
	// element is nil once the connection is authenticated or closed.
	element *list.Element
	timer   *time.Timer
	// owner is the client that first authenticated on it.
	owner *connectionAccount
	// idleElement is nil unless owner lists the connection as idle.
	idleElement *list.Element
	idleSince   time.Time
}

func newConnectionLimiter(limits Limits, logger *slog.Logger) *connectionLimiter {
	return &connectionLimiter{
		limits: limits, logger: logger, unauthenticated: map[netip.Prefix]*list.List{},
		evictionLog: rate.Sometimes{Interval: time.Minute}, refusalLog: rate.Sometimes{Interval: time.Minute},
		// The last eighth lets new connections authenticate.
		authenticated: budget{getCapacity: func() int { return limits.GetMaxConnections() * 7 / 8 }},
	}
}

type limitedListener struct {
	net.Listener
	limiter *connectionLimiter
}

// Accept implements net.Listener.
func (l limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &limitedConnection{Conn: accepted, limiter: l.limiter, source: netaddress.ComputeSource(accepted.RemoteAddr().String())}
	if evicted := l.limiter.addConnection(c); evicted != nil {
		evictedConnectionCounter.Inc()
		l.limiter.evictionLog.Do(func() {
			l.limiter.logger.Warn("API closed a connection because too many have not authenticated", "source", evicted.source)
		})
		_ = evicted.Close() // It may have closed meanwhile.
	}
	return c, nil
}

// addConnection returns the connection that must close to admit c, if any.
func (l *connectionLimiter) addConnection(c *limitedConnection) *limitedConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unauthenticated[c.source] == nil {
		l.unauthenticated[c.source] = list.New()
	}
	largest := l.unauthenticated[c.source]
	c.element, c.timer = largest.PushBack(c), time.AfterFunc(l.limits.ReadTimeout, func() {
		expiredConnectionCounter.Inc()
		_ = c.Close() // It may have closed meanwhile.
	})
	maxCount := min(l.limits.MaxUnauthenticated, l.limits.GetMaxConnections()-l.authenticated.getUsed())
	if l.unauthenticatedCount++; l.unauthenticatedCount <= maxCount {
		return nil
	}
	for source, connections := range l.unauthenticated {
		if source != c.source && connections.Len() >= largest.Len() {
			largest = connections
		}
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

// setIdle requires the limiter's mutex and an owner.
func (c *limitedConnection) setIdle(isIdle bool) {
	if c.idleElement != nil {
		c.owner.idle.Remove(c.idleElement)
		c.idleElement = nil
	}
	if isIdle {
		c.idleElement, c.idleSince = c.owner.idle.PushBack(c), time.Now()
	}
}

// removeOwner requires the limiter's mutex.
func (c *limitedConnection) removeOwner() {
	c.setIdle(false)
	c.owner.release(1)
	c.owner = nil
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.limiter.mutex.Lock()
	if c.element != nil {
		c.removeUnauthenticated()
	} else if c.owner != nil {
		c.removeOwner()
	}
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

type connectionKey struct{}

func unwrapConnection(connection net.Conn) *limitedConnection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.(*limitedConnection)
}

// attachConnection is an http.Server.ConnContext.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(connection))
}

// recordState is an http.Server.ConnState.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c := unwrapConnection(connection); c.owner != nil {
		c.setIdle(state == http.StateIdle)
	}
}

// claimConnection charges the connection of ctx to an authenticated client, once.
// It returns the error of a refused call if all that client's connections are busy.
func (l *connectionLimiter) claimConnection(ctx context.Context, owner *connectionAccount) error {
	c, hasConnection := ctx.Value(connectionKey{}).(*limitedConnection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !hasConnection || c.element == nil {
		return nil
	}
	for !owner.acquire(1, fullShare) {
		// A connection that has only just become idle may carry a reply, or the next request.
		oldest := owner.idle.Front()
		if oldest == nil || time.Since(oldest.Value.(*limitedConnection).idleSince) < overloadRetryDelay {
			refusedConnectionCounter.Inc()
			l.refusalLog.Do(func() {
				l.logger.Warn("API refused a call because its client has too many connections", "source", c.source, "connection_count", owner.getUsed())
			})
			return newRefusalError(newOverloadRefusal(owner.getUsed(), "connections"))
		}
		evicted := oldest.Value.(*limitedConnection)
		evicted.removeOwner()
		replacedConnectionCounter.Inc()
		_ = evicted.Conn.Close() // Its client may have closed it meanwhile.
	}
	c.removeUnauthenticated()
	c.owner = owner
	return nil
}
