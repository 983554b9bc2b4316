package api

import (
	"context"
	"net/http"
	"time"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

type callKey struct{}

// callState is what serveRequest attaches to the context of a call.
type callState struct {
	*credential
	abort context.CancelCauseFunc
}

// abortCall ends the call of ctx with cause.
func abortCall(ctx context.Context, cause error) { ctx.Value(callKey{}).(callState).abort(cause) }

// getQuota returns the quota of the client that made the request of ctx.
func getQuota(ctx context.Context) *quota { return ctx.Value(callKey{}).(callState).quota }

// serveRequest applies authentication and limits before any of the body is read.
func (s *Server) serveRequest(w http.ResponseWriter, request *http.Request) {
	s.handlerMutex.RLock()
	defer s.handlerMutex.RUnlock()
	writer := &deadlineWriter{ResponseWriter: w, controller: http.NewResponseController(w), timeout: s.limits.WriteTimeout}
	if _, pattern := s.publicMux.Handler(request); pattern != "" {
		s.publicMux.ServeHTTP(writer, request)
		return
	}
	caller, err := s.admitRequest(request)
	if err != nil {
		_ = s.errorWriter.Write(writer, request, err) // A failure means that the client is gone.
		return
	}
	defer caller.quota.requests.release(1)

	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(caller.validity, func() { cancel(context.Cause(caller.validity)) })()
	if request.URL.Path == nerovav1connect.LedgerServiceSettleProcedure && request.ProtoMajor == 2 {
		// A Settle stream may be idle. Only closing the body interrupts its read.
		_ = writer.controller.SetReadDeadline(time.Time{}) // HTTP/2 never fails this call.
		defer context.AfterFunc(ctx, func() { _ = request.Body.Close() })()
	}
	s.mux.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, callKey{}, callState{caller, cancel})))
}

func (s *Server) admitRequest(request *http.Request) (*credential, error) {
	caller, err := s.authenticator.authenticate(request)
	if err == nil {
		err = caller.checkScopes(findRoute(request.URL.Path).scopes)
	}
	switch {
	case err != nil:
		return nil, err
	case s.ctx.Err() != nil:
		return nil, newRefusalError(protocol.NewRefusal(protocol.RefusalUnavailable, "node is shutting down"))
	case !claimConnection(request.Context(), &caller.quota.connections):
		return nil, newRefusalError(newOverloadRefusal(s.limits.MaxConnections, "connections"))
	case caller.quota.requests.acquire(1) == 0:
		return nil, newRefusalError(newOverloadRefusal(s.limits.MaxRequests, "concurrent requests"))
	case !caller.quota.waitForRate(request):
		caller.quota.requests.release(1)
		return nil, newRefusalError(newOverloadRefusal(s.limits.RequestsPerSecond, "requests per second, or the lower one for reads at a busy node"))
	default:
		return caller, nil
	}
}

// deadlineWriter bounds the time to send each message of a response, but not
// the time between messages. Setting a deadline fails only on a closed
// connection, which the next write reports.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	timeout    time.Duration
	isArmed    bool
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if !w.isArmed {
		w.isArmed = true
		_ = w.controller.SetWriteDeadline(time.Now().Add(w.timeout))
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *deadlineWriter) Flush() {
	if w.controller.Flush() == nil {
		w.isArmed = false
		_ = w.controller.SetWriteDeadline(time.Time{})
	}
}

// Unwrap supports http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
