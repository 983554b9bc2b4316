package partition

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// connectTimeout bounds how long a new connection is held during a
	// partition. It stands for the kernel's limit on SYN retransmission.
	connectTimeout   = 20 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
	copyBufferSize   = 32 << 10
)

// Proxy forwards the inbound peer connections of one validator.
//
// In a direction that is cut it forwards neither data nor closure, and after the heal
// it continues where it stopped. That is what TCP shows to an application whose
// packets are dropped; discarding bytes instead would corrupt the TLS stream.
// A connection that is opened meanwhile is never forwarded, as if its SYN were
// lost. Otherwise the heal would deliver every abandoned dial at once.
type Proxy struct {
	Table *Table
	// ValidatorIndex is the validator that listens at BackendAddress.
	ValidatorIndex int
	BackendAddress string
	// DialerIndexes maps a TLS server name to the validator that sends it. Other
	// dialers, such as followers, are never partitioned.
	DialerIndexes map[string]int
	// Delay is added in each direction between two validators, except to the ClientHello.
	Delay time.Duration
}

// Serve forwards connections until ctx ends, then closes them and listener.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) {
	var group sync.WaitGroup
	defer group.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			group.Go(func() { p.forwardConnection(ctx, connection) })
		}
	}
}

func (p *Proxy) forwardConnection(ctx context.Context, inbound net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = inbound.Close() })
	connectTimer := time.AfterFunc(connectTimeout, cancel)
	defer connectTimer.Stop()

	serverName, hello := readServerName(inbound)
	dialerIndex, isValidator := p.DialerIndexes[serverName]
	if !isValidator {
		dialerIndex = p.ValidatorIndex
	}
	if !p.Table.canConnect(dialerIndex, p.ValidatorIndex) {
		_, _ = io.Copy(io.Discard, inbound)
		return
	}
	// A paused backend neither answers nor closes, and its peers keep redialing. So a dial
	// that is abandoned after its ClientHello releases both sockets without the backend.
	var abandonmentWatcher sync.WaitGroup
	afterHello := bufio.NewReader(inbound)
	abandonmentWatcher.Go(func() {
		if _, err := afterHello.Peek(1); err != nil {
			cancel()
		}
	})
	backend, err := new(net.Dialer).DialContext(ctx, "tcp", p.BackendAddress)
	if err != nil {
		return
	}
	connectTimer.Stop()
	context.AfterFunc(ctx, func() { _ = backend.Close() })
	if _, err := io.Copy(backend, hello); err != nil {
		return
	}

	delay := p.Delay
	if dialerIndex == p.ValidatorIndex {
		delay = 0
	}
	var group sync.WaitGroup
	group.Go(func() {
		abandonmentWatcher.Wait()
		copyStream(backend, newDelayedReader(ctx, afterHello, delay), func() error { return p.Table.waitUntilConnected(ctx, dialerIndex, p.ValidatorIndex) })
	})
	copyStream(inbound, newDelayedReader(ctx, backend, delay), func() error { return p.Table.waitUntilConnected(ctx, p.ValidatorIndex, dialerIndex) })
	group.Wait()
}

// copyStream forwards one direction, including its end. The half-close lets the
// opposite direction deliver what is still in transit.
func copyStream(destination net.Conn, source io.Reader, waitForLink func() error) {
	buffer := make([]byte, copyBufferSize)
	for {
		size, readErr := source.Read(buffer)
		if waitForLink() != nil {
			return
		}
		if _, writeErr := destination.Write(buffer[:size]); readErr != nil || writeErr != nil {
			if connection, isTCP := destination.(*net.TCPConn); isTCP {
				_ = connection.CloseWrite()
			}
			return
		}
	}
}

// readServerName lets crypto/tls parse the ClientHello, and returns its server
// name, which is empty for any other input, and the bytes that were consumed.
func readServerName(connection net.Conn) (serverName string, consumed io.Reader) {
	recorder := &readRecorder{Conn: connection}
	// The handshake always fails: the callback aborts it after the ClientHello.
	_ = tls.Server(recorder, &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			serverName = hello.ServerName
			return nil, errors.ErrUnsupported
		},
	}).HandshakeContext(context.Background())
	return serverName, &recorder.consumed
}

// readRecorder records what is read, and discards the alert that is written.
type readRecorder struct {
	net.Conn
	consumed bytes.Buffer
}

func (r *readRecorder) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer)
	r.consumed.Write(buffer[:size])
	return size, err
}

func (*readRecorder) Write(buffer []byte) (int, error) { return len(buffer), nil }
