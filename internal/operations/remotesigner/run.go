package remotesigner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// readTimeout bounds a TLS handshake and the receipt of one request.
const readTimeout = 5 * time.Second

// Options selects the signer that Run serves.
type Options struct {
	Home string
	// LoadKey resolves Settings.Key. An external program must end with ctx.
	LoadKey func(ctx context.Context, source string) (protocol.Signer, error)
	Logger  *slog.Logger
}

// Run serves the authorized nodes until ctx ends or the key fails.
func Run(ctx context.Context, options Options) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	home := options.Home
	settings, err := LoadSettings(home)
	if err != nil {
		return err
	}
	document, err := genesis.Load(config.GenesisPath(home))
	if err != nil {
		return fmt.Errorf("%w; see 'nerova genesis install'", err)
	}
	tlsKey, err := keyfile.Load(getTLSKeyPath(home))
	if err != nil {
		return err
	}
	key, err := loadKey(ctx, options, settings)
	if err != nil {
		return err
	}
	s, err := openServer(vfs.OS, home, settings, &watchedKey{key, stop}, document.Hash(), options.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.custody.signer.Close()) }()
	listener, err := listen(home, settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for nodes: %w", err)
	}
	closeServer, err := s.serveNodes(listener, tlsKey, stop)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer closeServer()
	if settings.MetricsAddress != "" {
		metricsListener, err := net.Listen("tcp", settings.MetricsAddress)
		if err != nil {
			return fmt.Errorf("listen on metrics_address: %w", err)
		}
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
		defer s.serveHTTP(metricsListener, mux, stop)()
	}
	s.logger.Info("signer started", "address", settings.ListenAddress, "public_key", key.PublicKey(), "is_revoked", IsRevoked(home))
	errorLog := rate.Sometimes{Interval: failureLogInterval}
	periodic.RunTask(ctx, signer.MaintenanceInterval, func() {
		if err := errors.Join(s.custody.signer.Maintain(), s.reloadNodes(home)); errors.Is(err, signer.ErrReadableAgain) {
			stop(err)
		} else if err != nil {
			errorLog.Do(func() { s.logger.Error("cannot maintain the signer", "error", err) })
		}
	})
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

func loadKey(ctx context.Context, options Options, settings Settings) (protocol.Signer, error) {
	source, err := settings.GetKeySource(options.Home)
	if err != nil {
		return nil, err
	}
	key, err := options.LoadKey(ctx, source)
	if err == nil && key.PublicKey() != settings.PublicKey {
		return nil, fmt.Errorf("key %s has public key %s, but %s names %s", source, key.PublicKey(), getSettingsPath(options.Home), settings.PublicKey)
	}
	return key, err
}

func openServer(files vfs.FS, home string, settings Settings, key *watchedKey, genesis protocol.Hash, logger *slog.Logger) (*server, error) {
	opened, err := signer.OpenForVoting(files, config.SignerDirectory(home), settings.getMarkPath(home), key, genesis)
	if err != nil {
		return nil, fmt.Errorf("open the signing record: %w", err)
	}
	opened.LogFindings(logger)
	s := &server{
		key: key, genesis: genesis, shared: signer.NewShared(opened, rand.Uint64()), metrics: newMetrics(opened.GetState),
		logger: logger, refusalLog: rate.Sometimes{Interval: time.Second},
	}
	s.setNodes(settings.Nodes)
	if s.custody, err = loadCustody(files, home, opened); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return s, nil
}

func (s *server) setNodes(nodes []Node) {
	s.nodes.Store(&nodes)
	s.metrics.addNodes(nodes)
}

// reloadNodes keeps the previous nodes after an error.
func (s *server) reloadNodes(home string) error {
	settings, err := LoadSettings(home)
	if err == nil {
		s.setNodes(settings.Nodes)
	}
	return err
}

func listen(home, address string) (net.Listener, error) {
	address, err := resolveAddress(home, address)
	if err != nil {
		return nil, err
	}
	network, target := splitAddress(address)
	if network == "tcp" {
		return net.Listen(network, target)
	}
	// A process that was killed leaves its socket. One that answers belongs to another signer.
	if connection, err := net.Dial(network, target); err == nil {
		return nil, errors.Join(fmt.Errorf("another process listens on %s", address), connection.Close())
	} else if info, err := os.Lstat(target); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(target) // Listen reports a failure.
	}
	listener, err := net.Listen(network, target)
	if err != nil {
		return nil, err
	}
	// A node runs as another user. TLS authenticates it.
	if err := os.Chmod(target, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (s *server) serveNodes(listener net.Listener, tlsKey *protocol.PrivateKey, stop context.CancelCauseFunc) (closeServer func(), _ error) {
	certificate, err := transport.CreateCertificate(tlsKey)
	if err != nil {
		return nil, err
	}
	settings := transport.NewTLSConfig(certificate, protocol.PublicKey{})
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := s.findNode(&state)
		return err
	}
	return s.serveHTTP(tls.NewListener(listener, settings), s.newHandler(), stop), nil
}

func (s *server) serveHTTP(listener net.Listener, handler http.Handler, stop context.CancelCauseFunc) (closeServer func()) {
	httpServer := &http.Server{
		Handler: handler, ReadTimeout: readTimeout, IdleTimeout: -1, MaxHeaderBytes: 4 << 10,
		ErrorLog: log.New(&connectionLog{s.logger, rate.Sometimes{Interval: failureLogInterval}}, "", 0),
	}
	go func() {
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			stop(err)
		}
	}()
	return func() { _ = httpServer.Close() }
}

// connectionLog limits the rate of net/http's messages, which any client can cause.
type connectionLog struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func (l *connectionLog) Write(message []byte) (int, error) {
	l.limiter.Do(func() { l.logger.Warn("refused a connection", "error", strings.TrimSpace(string(message))) })
	return len(message), nil
}
