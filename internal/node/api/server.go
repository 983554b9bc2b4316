package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// Server serves the API of one node.
type Server struct {
	limits        Limits
	mux           *http.ServeMux
	publicMux     http.ServeMux
	service       *service
	httpServer    *http.Server
	reloader      *reloader
	authenticator *authenticator
	connections   *connectionLimiter
	publicMemory  account
	errorWriter   *connect.ErrorWriter
	// ctx is the parent of every request's context. Shutdown cancels it.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// handlerMutex is read-locked by each running handler.
	handlerMutex sync.RWMutex
}

// service implements nerovav1connect.LedgerServiceHandler.
type service struct {
	backend     Backend
	limits      Limits
	logger      *slog.Logger
	genesisHash string
	// statements is nil unless the node keeps the index.
	statements StatementReader
	// heartbeatRecipientCount is the number of streams whose next heartbeat is scheduled.
	heartbeatRecipientCount atomic.Int64
}

// NewServer returns a server with the default limits.
func NewServer(backend Backend, settings config.API, logger *slog.Logger) (*Server, error) {
	failureRate, err := credentials.ReadDefaultFailureRate()
	if err != nil {
		return nil, err
	}
	limits := NewDefaultLimits()
	limits.FailureRate = failureRate
	return NewServerWithLimits(backend, settings, limits, logger)
}

// NewSuccessor returns the server that replaces s when the node repairs its data directory. As in
// a reload, an invalid file is no error: the valid tokens apply, and the certificate of s stays in use.
func (s *Server) NewSuccessor(backend Backend) (*Server, error) {
	return newServer(backend, s.reloader.settings, s.limits, s.reloader.logger, s)
}

// NewServerWithLimits returns a server. It reads the files that settings names.
func NewServerWithLimits(backend Backend, settings config.API, limits Limits, logger *slog.Logger) (*Server, error) {
	return newServer(backend, settings, limits, logger, nil)
}

func newServer(backend Backend, settings config.API, limits Limits, logger *slog.Logger, predecessor *Server) (*Server, error) {
	s := &Server{limits: limits, mux: http.NewServeMux(), connections: newConnectionLimiter(limits, logger), errorWriter: connect.NewErrorWriter()}
	s.publicMemory.budget = &budget{getCapacity: func() int { return publicMemorySize }}
	memory := &budget{getCapacity: func() int { return limits.MaxMemorySize }}
	cpu := newCPULimiters(limits)
	createQuota := func() *quota {
		memory.addClient()
		s.connections.authenticated.addClient()
		return newQuota(limits, memory, &s.connections.authenticated, cpu)
	}
	s.httpServer = s.newHTTPServer(logger)
	var err error
	if s.authenticator, err = newAuthenticator(settings.TokensFile, createQuota, logger); err != nil && predecessor == nil {
		return nil, err
	}
	s.reloader = &reloader{settings: settings, authenticator: s.authenticator, logger: logger}
	if predecessor != nil {
		s.reloader.certificate.Store(predecessor.reloader.certificate.Load())
	}
	if err := s.reloader.loadCertificate(); err != nil && predecessor == nil {
		return nil, err
	}
	if s.reloader.hasTLS() {
		s.httpServer.TLSConfig = &tls.Config{GetCertificate: s.reloader.getCertificate, MinVersion: tls.VersionTLS13}
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	genesisHash := backend.GetGenesis().Header.ComputeHash().String()
	s.service = &service{backend: backend, limits: limits, logger: logger, genesisHash: genesisHash}
	s.registerServices(s.service)
	return s, nil
}

func (s *Server) newHTTPServer(logger *slog.Logger) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: http.HandlerFunc(s.serveRequest), Protocols: &protocols, ConnContext: attachConnection, ConnState: s.connections.recordState,
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ReadHeaderTimeout: s.limits.ReadTimeout, ReadTimeout: s.limits.ReadTimeout,
		IdleTimeout: idleConnectionTimeout, MaxHeaderBytes: maxHeaderSize,
		// Anyone can cause a handshake error, so these must not fill the log.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: maxFrameSize,
			MaxReceiveBufferPerConnection: receiveWindowSize, MaxReceiveBufferPerStream: receiveWindowSize,
			SendPingTimeout: pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: s.limits.WriteTimeout,
		},
	}
}

func (s *service) listHandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestSize),
		// Hashes and signatures do not compress.
		connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(deferringProtobufCodec{}), connect.WithCodec(deferringJSONCodec{"json"}), connect.WithCodec(deferringJSONCodec{"json; charset=utf-8"}),
		connect.WithRecover(s.reportPanic), connect.WithInterceptors(decodingErrorInterceptor{}),
	)
}

func (s *Server) registerServices(handler *service) {
	options := handler.listHandlerOptions()
	s.mux.Handle(nerovav1connect.NewLedgerServiceHandler(handler, options, connect.WithInterceptors(connect.UnaryInterceptorFunc(handler.chargeUnaryReplies))))
	reflector := grpcreflect.NewStaticReflector(nerovav1connect.LedgerServiceName)
	// A reply of these services repeats its request, and no budget is charged for it.
	options = connect.WithHandlerOptions(options, connect.WithReadMaxBytes(maxPublicRequestSize))
	s.mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
}

// ReloadCredentials reads the certificate and the tokens file, as Serve does every second.
func (s *Server) ReloadCredentials() { s.reloader.reloadFiles() }

// Mux accepts further handlers, such as metrics. They share the API's
// authentication and limits; routes has the scope of each path.
func (s *Server) Mux() *http.ServeMux { return s.mux }

// PublicMux accepts handlers of GET requests that need no token. They must be
// cheap and must disclose no ledger data.
func (s *Server) PublicMux() *http.ServeMux { return &s.publicMux }

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	address, isTCP := listener.Addr().(*net.TCPAddr)
	if isTCP && !address.IP.IsLoopback() && (!s.reloader.hasTLS() || !s.authenticator.requiresToken()) {
		err := fmt.Errorf("API address %s is not loopback: set api.tls_certificate, api.tls_key and api.tokens_file", address)
		return errors.Join(err, listener.Close())
	}
	listener = limitedListener{listener, s.connections}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go periodic.RunTask(ctx, reloadInterval, s.ReloadCredentials)
	var err error
	if s.reloader.hasTLS() {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown sends the outcomes that are already delivered, ends every call with
// "unavailable" and closes the connections, forcibly once ctx ends. After it
// returns, the server makes no call to the Backend.
func (s *Server) Shutdown(ctx context.Context) error {
	s.cancel(protocol.NewRefusal(protocol.RefusalUnavailable, "node is shutting down"))
	err := s.httpServer.Shutdown(ctx)
	if err != nil {
		err = s.httpServer.Close()
	}
	s.handlerMutex.Lock()
	defer s.handlerMutex.Unlock()
	return err
}
