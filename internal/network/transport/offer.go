package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"
)

const (
	// offerProtocol is the ALPN name of a connection that carries only a TransitionExchange, and never becomes a session.
	offerProtocol = "nerova-transitions/1"
	// maxOffersPerSecond limits the accepted offers, which anyone can make. Each ends at the handshake timeout.
	maxOffersPerSecond = 2
	offerTimeout       = 10 * time.Second
)

var errOfferDeclined = errors.New("declined an offer of transitions")

// TransitionExchange proves later validator sets to a peer that is too far behind to admit this node.
// Its methods are called concurrently, and may call SetPeers.
type TransitionExchange interface {
	// CanOfferTransitions reports whether SendTransitions could make a peer admit this node.
	CanOfferTransitions() bool
	// NeedsTransitions reports whether this node accepts offers.
	NeedsTransitions() bool
	// SendTransitions runs on a connection to an admitted and authenticated peer.
	SendTransitions(stream io.ReadWriter) error
	// ReceiveTransitions runs on a connection from an untrusted key.
	ReceiveTransitions(stream io.ReadWriter) error
}

// offerTransitions follows a dial of address at which p refused the local key. One offer to p runs at a time.
func (t *Transport) offerTransitions(p *peerState, address string) {
	if t.transitions == nil || !t.transitions.CanOfferTransitions() || p.isOfferRunning.Swap(true) {
		return
	}
	defer p.isOfferRunning.Store(false)
	if err := t.sendOffer(p, address); err != nil {
		t.logger.Debug("an offer of transitions failed", "peer", p.key, "error", err)
	}
}

func (t *Transport) sendOffer(p *peerState, address string) error {
	ctx, cancel := context.WithTimeout(p.ctx, offerTimeout)
	defer cancel()
	config := NewTLSConfig(t.certificate, p.key)
	config.ServerName, config.NextProtos = ServerNameForDialer(t.publicKey), []string{offerProtocol}
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	closeOnCancel(ctx, conn)
	stream := tls.Client(conn, config)
	if err := stream.Handshake(); err != nil {
		return err
	} else if stream.ConnectionState().NegotiatedProtocol != offerProtocol {
		return errOfferDeclined
	}
	return t.transitions.SendTransitions(stream)
}

func isOffer(clientHello *tls.ClientHelloInfo) bool {
	return slices.Contains(clientHello.SupportedProtos, offerProtocol)
}

func (t *Transport) allowOffer() bool {
	return t.transitions != nil && t.transitions.NeedsTransitions() && t.offerLimiter.Allow()
}

// receiveOffer lifts maxHandshakeBytes, because one transition of a large set exceeds it.
func (t *Transport) receiveOffer(accepted *connection) error {
	accepted.socket.isAuthenticated = true
	return t.transitions.ReceiveTransitions(accepted.tls)
}
