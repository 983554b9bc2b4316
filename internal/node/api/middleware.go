package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// briefTimeout bounds a public request or a refusal for which publicMemory is too small.
const briefTimeout = 100 * time.Millisecond

// maxDiscardedSize bounds the input of a refused call that is read. It must also cover an oversized request.
const maxDiscardedSize = 4 * maxRequestSize

// serveRequest applies authentication and limits before any of the body is read.
func (s *Server) serveRequest(w http.ResponseWriter, request *http.Request) {
	s.handlerMutex.RLock()
	defer s.handlerMutex.RUnlock()
	writer := newDeadlineWriter(w, request, s.limits.WriteTimeout)
	caller, err := s.authenticator.authenticate(request)
	if err == nil {
		err = s.connections.claimConnection(request.Context(), &caller.quota.connections)
	}
	if _, pattern := s.publicMux.Handler(request); pattern != "" {
		s.servePublic(writer, request, s.servePublicRoute)
		return
	}
	if err == nil {
		err = s.serveCall(writer, request, caller)
	}
	if err != nil {
		s.servePublic(writer, request, func(w http.ResponseWriter, request *http.Request) { s.writeRefusal(w, request, err) })
	}
}

// serveCall returns an error, without a response, if it refuses the call.
func (s *Server) serveCall(writer *deadlineWriter, request *http.Request, caller *credential) error {
	memory := &caller.quota.memory
	c := &call{
		credential: caller, route: findRoute(request.URL.Path), isGRPC: hasContentType(request, "application/grpc"),
		isJSON:  strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json"),
		request: allocation{account: memory}, reply: allocation{account: memory},
	}
	c.debt, c.readClass = caller.selectDebt(c.route), c.route.readClass
	if err := cmp.Or(caller.checkScopes(c.route.scopes), caller.checkPath(request.URL.Path)); err != nil {
		return err
	} else if s.ctx.Err() != nil {
		return newRefusalError(protocol.NewRefusal(protocol.RefusalUnavailable, "node is shutting down"))
	}
	overhead := allocation{account: memory}
	if err := overhead.resize(callSize + c.route.reservedSize); err != nil {
		return err
	}
	defer overhead.release()
	defer c.finishCall()

	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(caller.validity, func() { cancel(context.Cause(caller.validity)) })()
	c.abort, request = cancel, request.WithContext(context.WithValue(ctx, callKey{}, c))
	body := newMeteredBody(request, c)
	request.Body = body
	if err := c.waitForCPU(request); err != nil {
		return s.service.convertError(ctx, err)
	}
	if request.URL.Path == nerovav1connect.LedgerServiceSettleProcedure && request.ProtoMajor == 2 {
		// A Settle stream may be idle. Only closing the body interrupts its read.
		_ = writer.controller.SetReadDeadline(time.Time{}) // HTTP/2 never fails this call.
		defer context.AfterFunc(ctx, func() { _ = body.Close() })()
	}
	s.mux.ServeHTTP(writer, request)
	writer.finishResponse()
	return nil
}

// waitForCPU waits until the client's share of CPU time admits the call, and charges the input that arrives meanwhile.
func (c *call) waitForCPU(request *http.Request) (err error) {
	switch {
	case !c.route.isRequestStream:
		request.Body, err = bufferBody(request.Body, messagePrefixSize+maxRequestSize+1)
	case c.route.isSettlement && c.debt.getDelay() == 0:
		return nil
	default:
		err = c.request.resize(receiveWindowSize)
		defer c.request.release()
	}
	if err != nil {
		return err
	}
	if c.route.isSettlement {
		return waitForDelay(request.Context(), c.debt.getDelay())
	}
	ctx, cancel := limitCPUWait(request.Context())
	defer cancel()
	return c.getReadShare().cpu.waitAndCharge(ctx, callCost)
}

// servePublic runs a handler whose memory no client pays for. Refusing it would
// let anyone fail the probes, so it gets less time if memory is short.
func (s *Server) servePublic(writer *deadlineWriter, request *http.Request, handle http.HandlerFunc) {
	if s.publicMemory.acquire(callSize, fullShare) {
		defer s.publicMemory.release(callSize)
	} else {
		ctx, cancel := context.WithTimeout(request.Context(), briefTimeout)
		defer cancel()
		_ = writer.controller.SetReadDeadline(time.Now().Add(briefTimeout)) // The next read reports a closed connection.
		writer.timeout, request = briefTimeout, request.WithContext(ctx)
	}
	handle(writer, request)
	writer.finishResponse()
}

func (s *Server) servePublicRoute(w http.ResponseWriter, request *http.Request) {
	buffered := *request
	var err error
	if buffered.Body, err = bufferBody(request.Body, messagePrefixSize+maxPublicRequestSize+1); err != nil {
		s.writeRefusal(w, request, err)
		return
	}
	s.publicMux.ServeHTTP(w, &buffered)
}

func (s *Server) writeRefusal(w http.ResponseWriter, request *http.Request, err error) {
	// Closing an HTTP/1.1 connection with unread input would reset it before the client reads the refusal.
	if request.ProtoMajor == 1 && request.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
	}
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		// A client that ignores the retry delay would repeat the call at once.
		_ = request.Body.Close() // It only discards input.
		_ = waitForDelay(request.Context(), overloadRetryDelay)
	}
	_ = s.errorWriter.Write(w, request, err) // A failure means that the client is gone.
}
