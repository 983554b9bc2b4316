// Package httpapi serves a gateway.Service over HTTP. openapi.yaml describes its routes.
package httpapi

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/iso20022"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/periodic"
)

const (
	// maxBodyMemory bounds the bodies of all requests in progress.
	maxBodyMemory = 512 << 20
	// maxUnsentEventCount bounds the pages being written. It has room for a default page of every reader.
	maxUnsentEventCount = 1 << 20
	maxHeaderSize       = 64 << 10
	// maxStreamsPerConnection is no higher because net/http scans every open stream for each frame that it sends.
	maxStreamsPerConnection = 1000
	readHeaderTimeout       = 10 * time.Second
	transferTimeout         = time.Minute
	idleTimeout             = 2 * time.Minute
	// reservedDescriptorCount keeps the clients' connections from blocking those to the nodes, the external keys and the reload of the tokens.
	reservedDescriptorCount = 1024
	// drainTimeout is how long the requests in progress may take at shutdown. They then end with an unknown outcome.
	drainTimeout = 10 * time.Second
)

// Config describes a Server.
type Config struct {
	Service *gateway.Service
	// Identifiers maps the IBANs and BICs of ISO 20022 messages. Without it, those are refused.
	Identifiers *iso20022.Accounts
	// TokensPath is a tokens file, as a node has. It is required.
	TokensPath string
	// CertificatePath and KeyPath enable TLS, which any address but loopback requires.
	CertificatePath, KeyPath string
	Logger                   *slog.Logger
}

// route is one operation of openapi.yaml.
type route struct {
	method, path string
	// scopes are those of which a token needs one. A route without any is public.
	scopes credentials.Scopes
	// parameters lists the names of the query's parameters. Any other is refused.
	parameters  []string
	maxBodySize int64
	// handle returns an error only before it has written anything. The context of its request has the token's limit to accounts.
	handle func(http.ResponseWriter, *request) error
}

// request is an authorized request whose query and body are within the limits of its route.
type request struct {
	*http.Request
	query url.Values
	body  []byte
}

// readScopes are those of a read: a token that can submit can also read.
const readScopes = credentials.ScopeRead | credentials.ScopeSubmit

// Server serves one gateway.Service.
type Server struct {
	service       *gateway.Service
	logger        *slog.Logger
	credentials   *credentialFiles
	mux           http.ServeMux
	bodyMemory    *semaphore.Weighted
	unsentEvents  *semaphore.Weighted
	identifiers   *iso20022.Accounts
	messageMemory *semaphore.Weighted
	refusals      *prometheus.CounterVec
	// draining ends when the shutdown begins.
	draining   context.Context
	startDrain context.CancelFunc
}

// NewServer reads the files that config names.
func NewServer(config Config) (*Server, error) {
	s := &Server{service: config.Service, logger: config.Logger, bodyMemory: semaphore.NewWeighted(maxBodyMemory)}
	s.identifiers, s.messageMemory = config.Identifiers, semaphore.NewWeighted(maxMessageMemory)
	s.unsentEvents = semaphore.NewWeighted(maxUnsentEventCount)
	s.credentials = &credentialFiles{config: config}
	if err := s.credentials.loadFiles(); err != nil {
		return nil, err
	}
	s.draining, s.startDrain = context.WithCancel(context.Background())
	s.refusals = promauto.With(s.service.GetRegistry()).NewCounterVec(prometheus.CounterOpts{
		Name: "nerova_gateway_refused_requests_total", Help: "HTTP requests that got an error, by its code.",
	}, []string{"code"})
	s.credentials.registerMetrics(s.service.GetRegistry())
	methodsByPath := map[string][]string{}
	for _, r := range s.listRoutes() {
		s.mux.Handle(r.method+" "+r.path, s.newHandler(r))
		methodsByPath[r.path] = append(methodsByPath[r.path], r.method)
	}
	for path, methods := range methodsByPath {
		s.mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", strings.Join(methods, ", "))
			writeJSON(w, http.StatusMethodNotAllowed, errorResponse{gateway.NewError(gateway.CodeInvalidRequest, "the method is %.20q, expected one of %s", r.Method, methods)})
		})
	}
	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.writeError(w, gateway.NewError(gateway.CodeInvalidRequest, "there is no path %.200q; see /openapi.yaml", r.URL.Path))
	})
	return s, nil
}

func (s *Server) listRoutes() []route {
	return slices.Concat(s.listWriteRoutes(), s.listReadRoutes(), s.listMessageRoutes(), s.listOperatorRoutes())
}

func (s *Server) newHandler(r route) http.HandlerFunc {
	return func(w http.ResponseWriter, received *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if err := s.serveRoute(w, received, r); err != nil {
			s.writeError(w, err)
		}
	}
}

func (s *Server) serveRoute(w http.ResponseWriter, received *http.Request, r route) (err error) {
	if r.scopes != 0 {
		grant, err := s.credentials.authorize(received, r.scopes)
		if err != nil {
			return err
		}
		markAuthenticated(received.Context())
		if !grant.Accounts.IsZero() {
			received = received.WithContext(gateway.WithAccountLimit(received.Context(), grant.Accounts))
		}
	}
	parsed := &request{Request: received}
	if parsed.query, err = parseQuery(received.URL.RawQuery, r.parameters); err != nil {
		return err
	}
	if r.maxBodySize > 0 {
		if parsed.body, err = s.readBody(received, r.maxBodySize); err != nil {
			return err
		}
		defer s.bodyMemory.Release(int64(len(parsed.body)))
	}
	return r.handle(w, parsed)
}

// parseQuery refuses an unknown or repeated parameter, whose silent omission would change the answer.
func parseQuery(text string, names []string) (url.Values, error) {
	if text == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, gateway.NewError(gateway.CodeInvalidRequest, "the query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) {
			return nil, gateway.NewError(gateway.CodeInvalidRequest, "the query has the parameter %.80q, expected only %q", name, names)
		} else if len(values) > 1 {
			return nil, gateway.NewError(gateway.CodeInvalidRequest, "the query has the parameter %s %d times, expected once", name, len(values))
		}
	}
	return query, nil
}

// readBody charges the result's length to s.bodyMemory.
func (s *Server) readBody(received *http.Request, maxSize int64) ([]byte, error) {
	size := received.ContentLength
	if size < 0 {
		size = maxSize
	} else if size > maxSize {
		return nil, gateway.NewError(gateway.CodeTooLarge, "the body has %d bytes, maximum is %d", size, maxSize)
	}
	if !s.bodyMemory.TryAcquire(size) {
		return nil, gateway.NewError(gateway.CodeOverloaded, "the requests in progress have the maximum of %d bytes", maxBodyMemory)
	}
	body, err := io.ReadAll(io.LimitReader(received.Body, size+1))
	if err != nil {
		body, err = nil, gateway.NewError(gateway.CodeInvalidRequest, "read the body: %v", err)
	} else if int64(len(body)) > size {
		body, err = nil, gateway.NewError(gateway.CodeTooLarge, "the body exceeds the maximum of %d bytes", maxSize)
	}
	s.bodyMemory.Release(size - int64(len(body)))
	return body, err
}

type errorResponse struct {
	Error *gateway.Error `json:"error"`
}

var httpStatusesByCode = map[gateway.Code]int{
	gateway.CodeInvalidRequest: http.StatusBadRequest, gateway.CodeUnknownAccount: http.StatusBadRequest, gateway.CodeUnknownAsset: http.StatusBadRequest,
	gateway.CodeNotActive: http.StatusBadRequest, gateway.CodeNotFound: http.StatusNotFound, gateway.CodePruned: http.StatusGone,
	gateway.CodeTooLarge: http.StatusRequestEntityTooLarge, gateway.CodeUnauthenticated: http.StatusUnauthorized, gateway.CodePermissionDenied: http.StatusForbidden,
	gateway.CodeOverloaded: http.StatusTooManyRequests, gateway.CodeUnavailable: http.StatusServiceUnavailable,
}

func (s *Server) writeError(w http.ResponseWriter, err error) {
	refusal := gateway.ConvertError(err)
	s.refusals.WithLabelValues(string(refusal.Code)).Inc()
	switch refusal.Code {
	case gateway.CodeUnauthenticated:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case gateway.CodeOverloaded, gateway.CodeUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, httpStatusesByCode[refusal.Code], errorResponse{refusal})
}

// writeBody ignores a failed write: the client repeats its request.
func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	extendWriteDeadline(w)
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func extendWriteDeadline(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout)) // It fails only on a closed connection.
}

// Listen returns the listener for Serve. Without TLS, it refuses any address but loopback.
func (s *Server) Listen(hostPort string) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", hostPort)
	if err != nil {
		return nil, err
	} else if !address.IP.IsLoopback() && !s.credentials.hasTLS() {
		return nil, fmt.Errorf("address %s is not loopback, and so needs a TLS certificate and its key", hostPort)
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return nil, err
	}
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	return newLimitedListener(listener, max(descriptorCount/2, descriptorCount-reservedDescriptorCount)), nil
}

// Serve accepts connections until ctx ends, and then answers the requests in progress. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.startDrain()
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	go periodic.RunTask(requestContext, reloadInterval, s.credentials.reloadFiles)
	server, served := s.newHTTPServer(requestContext), make(chan error, 1)
	defer server.Close()
	go func() {
		if s.credentials.hasTLS() {
			served <- server.ServeTLS(listener, "", "")
		} else {
			served <- server.Serve(listener)
		}
	}()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	s.startDrain()
	defer time.AfterFunc(drainTimeout, cancelRequests).Stop()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout+2*time.Second)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		s.logger.Warn("closing connections whose clients have not read their answers", "error", err)
	}
	return nil
}

func (s *Server) newHTTPServer(requestContext context.Context) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: &s.mux, Protocols: &protocols, BaseContext: func(net.Listener) context.Context { return requestContext },
		ConnContext:       attachConnection,
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: transferTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		TLSConfig: &tls.Config{GetCertificate: s.credentials.getCertificate, MinVersion: tls.VersionTLS13},
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection},
		// Anyone can cause a handshake error, so these must not fill the log.
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}
