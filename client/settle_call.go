package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// streamGracePeriod is how long a stream's first response may take before the node
	// is pinged, and again after the node has answered the ping.
	streamGracePeriod = 400 * time.Millisecond
	// interruptionPingTimeout is too short for a node to restart.
	interruptionPingTimeout = time.Second
)

// settleCall carries the messages of a Settle stream until its context ends.
type settleCall interface {
	Send(*nerovav1.SettleRequest) error
	Receive() (*nerovav1.SettleResponse, error)
}

// duplexCall is a Settle stream over HTTP/2.
type duplexCall struct {
	*connect.BidiStreamForClientSimple[nerovav1.SettleRequest, nerovav1.SettleResponse]
	cancel context.CancelFunc
	// opened is closed once firstResponse or err is set.
	opened        chan struct{}
	firstResponse *nerovav1.SettleResponse
	err           error
}

func startDuplexCall(ctx context.Context, e *endpoint) *duplexCall {
	call := &duplexCall{opened: make(chan struct{})}
	ctx, call.cancel = context.WithCancel(ctx)
	go func() {
		defer close(call.opened)
		if call.BidiStreamForClientSimple, call.err = e.service.Settle(ctx); call.err == nil {
			// net/http waits for the request's body, and closes the response's by itself.
			context.AfterFunc(ctx, func() { _ = call.CloseRequest() })
			call.firstResponse, call.err = call.BidiStreamForClientSimple.Receive()
		}
	}()
	return call
}

// waitUntilOpen returns false with a nil error if the first response is still outstanding.
func (c *duplexCall) waitUntilOpen(timeout time.Duration) (isOpen bool, err error) {
	select {
	case <-c.opened:
		return c.err == nil, c.err
	case <-time.After(timeout):
		return false, nil
	}
}

// Receive implements settleCall.
func (c *duplexCall) Receive() (response *nerovav1.SettleResponse, _ error) {
	if response, c.firstResponse = c.firstResponse, nil; response == nil {
		response, c.err = c.BidiStreamForClientSimple.Receive()
	}
	return response, c.err
}

// openCall returns a stream if the path to the node carries one. A proxy that speaks
// HTTP/1.1 or buffers requests fails or stalls a stream, but passes a unary call.
func (s *settleStream) openCall(ctx context.Context) (settleCall, error) {
	if s.endpoint.interruptsStreams.Swap(false) {
		return startPollingCall(ctx, s), nil
	}
	call := startDuplexCall(ctx, s.endpoint)
	isOpen, err := call.waitUntilOpen(streamGracePeriod)
	if isOpen || findRefusal(err) != nil {
		return call, err
	}
	pingedAt := time.Now()
	if _, err := s.pingNode(ctx); err != nil {
		return nil, err
	}
	timeout := streamGracePeriod + min(time.Since(pingedAt), time.Second)
	if isOpen, err = call.waitUntilOpen(timeout); err != nil {
		// The node may have started between the stream and the ping.
		call = startDuplexCall(ctx, s.endpoint)
		isOpen, err = call.waitUntilOpen(timeout)
	}
	if isOpen || findRefusal(err) != nil {
		return call, err
	}
	call.cancel()
	return startPollingCall(ctx, s), nil
}

// detectInterruption notes a stream that broke although its node is up. A proxy
// that limits the size or the duration of a request would break the next one too.
func (s *settleStream) detectInterruption(ctx context.Context, call settleCall) {
	if duplex, isDuplex := call.(*duplexCall); isDuplex && duplex.err != nil && findRefusal(duplex.err) == nil {
		ctx, cancel := context.WithTimeout(ctx, interruptionPingTimeout)
		defer cancel()
		_, err := s.pingNode(ctx)
		s.endpoint.interruptsStreams.Store(err == nil)
	}
}

// pingNode makes a unary call that every release answers in every mode.
func (s *settleStream) pingNode(ctx context.Context) (genesisHash protocol.Hash, err error) {
	response, err := callWithTimeout(ctx, s.dispatcher.config, s.endpoint.service.GetGenesis, &nerovav1.GetGenesisRequest{})
	if err != nil {
		return genesisHash, err
	}
	genesis, err := codec.Decode(response.GetCheckpoint(), protocol.ReadCheckpoint)
	return genesis.Header.ComputeHash(), err
}
