package transport

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// countingExchange transfers more than maxHandshakeBytes, and counts the complete offers.
type countingExchange struct {
	isNeeded      atomic.Bool
	receivedCount atomic.Int64
}

func (*countingExchange) CanOfferTransitions() bool { return true }

func (e *countingExchange) NeedsTransitions() bool { return e.isNeeded.Load() }

func (*countingExchange) SendTransitions(stream io.ReadWriter) error {
	_, err := io.CopyN(io.Discard, stream, 1)
	if err == nil {
		_, err = stream.Write(make([]byte, 2*maxHandshakeBytes))
	}
	return err
}

func (e *countingExchange) ReceiveTransitions(stream io.ReadWriter) error {
	if _, err := stream.Write([]byte{0}); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, stream, 2*maxHandshakeBytes)
	if err == nil {
		e.receivedCount.Add(1)
	}
	return err
}

func TestRefusedDialerOffersTransitionsWithoutASession(t *testing.T) {
	t.Parallel()
	exchange := &countingExchange{}
	setExchange := func(config *Config) { config.Transitions = exchange }
	dialer, listener := startNode(t, setExchange), startNode(t, setExchange)
	listener.SetPeers(nil)
	require.Error(t, dialer.sendOffer(newPeerState(t.Context(), listener.publicKey), listener.asPeer().Address))
	require.Zero(t, exchange.receivedCount.Load())

	exchange.isNeeded.Store(true)
	dialer.SetPeers([]Peer{listener.asPeer()})
	waitUntil(t, func() bool { return exchange.receivedCount.Load() > 0 })
	require.Empty(t, listener.getChanges(dialer.publicKey))
	require.Zero(t, listener.countCandidates())
}
