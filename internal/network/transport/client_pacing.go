package transport

import (
	"net"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/sendqueue"
)

const (
	// A client shares the uplink if its connection shows a loss with minSharedDelay of queueing, or twice
	// the usual delay of an acknowledgement. Most clients are on the local network, and need no pacing.
	minSharedDelay, maxAcknowledgementDelay = 20 * time.Millisecond, 40 * time.Millisecond
	// A client's writes wait only once they sum to minClientGrantBytes, so a heartbeat leaves at once.
	minClientGrantBytes = 8 << 10
)

// PaceClients returns listener with connections that take part in the send queue while it is paced,
// if they pass the same bottleneck. The receipts of a block would otherwise overflow it, and drop votes.
func (t *Transport) PaceClients(listener net.Listener) net.Listener {
	return clientListener{Listener: listener, uplink: &t.uplink}
}

type clientListener struct {
	net.Listener
	uplink *uplink
}

func (l clientListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	tcp, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted, err
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return accepted, nil //nolint:nilerr // The first read reports it.
	}
	return newClientConnection(accepted, l.uplink, (&socket{raw: raw}).getProgress), nil
}

// clientConnection asks the scheduler for the right to write, and then writes on the caller's goroutine.
type clientConnection struct {
	net.Conn
	uplink      *uplink
	getProgress func() tcpProgress
	// uplink.mutex guards flow. granted receives once for each of its messages.
	flow    sendqueue.Flow[grantee, queuedFrame]
	granted chan struct{}

	// writeMutex guards the remaining fields.
	writeMutex     sync.Mutex
	sharesUplink   bool
	lostBytes      int
	unchargedBytes int
}

func newClientConnection(conn net.Conn, u *uplink, getProgress func() tcpProgress) *clientConnection {
	c := &clientConnection{Conn: conn, uplink: u, getProgress: getProgress, granted: make(chan struct{}, 1)}
	c.flow.Connection = c
	return c
}

func (c *clientConnection) Write(data []byte) (int, error) {
	if c.uplink.bytesPerSecond.Load() != sendqueue.Unlimited {
		c.waitForGrant(len(data))
	}
	return c.Conn.Write(data)
}

// waitForGrant ends within the client's turn, because a grant depends on no connection.
func (c *clientConnection) waitForGrant(byteCount int) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.unchargedBytes += byteCount; c.unchargedBytes < minClientGrantBytes {
		return
	}
	byteCount, c.unchargedBytes = c.unchargedBytes, 0
	if !c.sharesUplink {
		progress := c.getProgress()
		delay := progress.roundTrip - progress.minRoundTrip
		c.sharesUplink = delay >= 2*maxAcknowledgementDelay || delay >= minSharedDelay && progress.lostBytes > c.lostBytes
		c.lostBytes = progress.lostBytes
		return
	}
	c.uplink.mutex.Lock()
	c.uplink.scheduler.Push(&c.flow, sendqueue.Message[queuedFrame]{Size: byteCount, Priority: sendqueue.PriorityClient})
	c.uplink.grantWrites()
	c.uplink.mutex.Unlock()
	<-c.granted
}

func (c *clientConnection) acceptGrant() {
	for _, chunk := range c.uplink.scheduler.Take(&c.flow) {
		if c.uplink.clientBytes += chunk.End - chunk.Start; chunk.IsLast() {
			c.granted <- struct{}{}
		}
	}
	c.uplink.scheduler.Release(&c.flow)
	c.uplink.startSampling()
}
