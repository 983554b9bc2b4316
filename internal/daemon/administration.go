package daemon

import (
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"nerova.example/ledger/internal/node"
)

// serveAdministration serves profiles and metrics on admin.sock in the home
// directory, to the node's own user. A failure does not keep the node from voting.
func serveAdministration(options node.Options, running *node.Node) (stop func()) {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.Handle("/metrics", promhttp.HandlerFor(running.GetMetrics(), promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() {
		listener, err := listenOnSocket(filepath.Join(options.Home, "admin.sock"))
		if err == nil {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Warn("the administrative socket is unavailable", "error", err)
		}
	}()
	return func() { _ = server.Close() }
}

// listenOnSocket replaces a socket that a crash left behind. The lock on the
// data directory guarantees that no running node owns it.
func listenOnSocket(path string) (net.Listener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
