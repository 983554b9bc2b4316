package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"nerova.example/ledger/internal/platform/netaddress"
	"nerova.example/ledger/protocol"
)

const (
	// The limit of unauthenticated inbound connections is handshakesPerPeer
	// for each admitted peer, plus extraHandshakeCount.
	extraHandshakeCount = 256
	// acceptRetryDelay follows an error such as running out of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

func (t *Transport) getMaxHandshakeCount() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.peers)*handshakesPerPeer + extraHandshakeCount
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.refusalLog.Do(func() { t.logger.Warn("accepting a peer connection failed", "error", err) })
			time.Sleep(acceptRetryDelay)
			continue
		}
		ctx, cancel := context.WithCancelCause(t.ctx)
		remove := t.handshakes.add(netaddress.ComputeSource(conn.RemoteAddr().String()), cancel, t.getMaxHandshakeCount())
		t.goroutines.Go(func() {
			err := t.admitConnection(ctx, conn)
			cancel(err)
			remove()
			if err != nil {
				t.logRefusal(conn.RemoteAddr(), context.Cause(ctx))
			}
		})
	}
}

// logRefusal omits connections that the dialer abandoned, as overlapping dials do.
func (t *Transport) logRefusal(address net.Addr, err error) {
	if t.ctx.Err() == nil && !isClosedByPeer(err) && !errors.Is(err, errOfferDeclined) && !errors.Is(err, errPeerLacksParked) {
		t.refusalLog.Do(func() { t.logger.Warn("refused a peer connection", "address", address, "error", err) })
	}
}

// admitConnection passes conn to a candidate. Until then, canceling ctx closes it.
func (t *Transport) admitConnection(ctx context.Context, conn net.Conn) error {
	keepOpen := closeOnCancel(ctx, conn)
	p, accepted, err := t.authenticateDialer(conn)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err == nil && p == nil {
		return t.receiveOffer(accepted)
	}
	if err != nil || !keepOpen() {
		return context.Cause(ctx)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.inboundSource = netaddress.ComputeSource(conn.RemoteAddr().String())
	c := t.findOrStartInboundCandidate(p, accepted.remotePreface.sessionID)
	closeOnCancel(c.ctx, conn)
	if err := c.addConnection(accepted.remotePreface.lane, accepted); err != nil {
		c.cancel(err)
	}
	return nil
}

// authenticateDialer returns no peer for an offer of transitions.
func (t *Transport) authenticateDialer(conn net.Conn) (*peerState, *connection, error) {
	buffered, err := newSocket(conn, t.getTimeScale())
	if err != nil {
		return nil, nil, err
	}
	// After a pause the backlog holds thousands of abandoned connections, each
	// with a readable ClientHello that would cost a key exchange and a signature.
	if buffered.getStatus().isClosedByPeer {
		return nil, nil, io.EOF
	}
	var p *peerState
	selectConfig := func(clientHello *tls.ClientHelloInfo) (*tls.Config, error) {
		key, err := parseServerName(clientHello.ServerName)
		if err != nil {
			return nil, err
		}
		if isOffer(clientHello) {
			if !t.allowOffer() {
				return nil, errOfferDeclined
			}
			config := NewTLSConfig(t.certificate, key)
			config.NextProtos = []string{offerProtocol}
			return config, nil
		}
		if p = t.recordClientHello(key); p == nil {
			return nil, fmt.Errorf("key %s is neither a validator nor a configured peer", key)
		}
		return t.newSessionTLSConfig(p), nil
	}
	config := &tls.Config{GetConfigForClient: selectConfig, SessionTicketsDisabled: true}
	accepted := &connection{socket: buffered, tls: tls.Server(buffered, config)}
	if err := accepted.tls.Handshake(); err != nil {
		return nil, nil, err
	} else if p == nil {
		return nil, accepted, nil
	}
	if err := t.exchangePrefaces(p, accepted, randomID{}, 0, t.getOfferedCapabilities()); err != nil {
		return nil, nil, fmt.Errorf("key %s: %w", p.key, err)
	}
	return p, accepted, nil
}

// recordClientHello returns the peer that the dialer claims to be, or nil.
func (t *Transport) recordClientHello(key protocol.PublicKey) *peerState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[key]
	if p != nil {
		t.postponeDialIfStopped(p)
	}
	return p
}

// findOrStartInboundCandidate requires t.mutex.
func (t *Transport) findOrStartInboundCandidate(p *peerState, sessionID randomID) *candidate {
	for _, c := range p.candidates {
		if !c.isOutbound && c.sessionID == sessionID {
			return c
		}
	}
	c := t.startCandidate(p, sessionID, false)
	c.markAuthenticated()
	return c
}
