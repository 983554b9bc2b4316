package daemon

import (
	"errors"
	"net/http"
	"net/http/pprof"
	"time"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/operations/adminsocket"
)

// serveAdministration serves profiles, metrics, timelines, backup and repair on admin.sock,
// to the node's own user. A failure does not keep the node from voting.
func serveAdministration(options node.Options, running service, metrics http.Handler) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/metrics", metrics)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	registerStorageWarnings(mux, running)
	if running, isNode := running.(*node.Node); isNode {
		registerMaintenance(mux, running)
		registerBackup(mux, running)
		registerPromotion(mux, running)
		registerReplay(mux, running)
		registerTimelines(mux, running)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() {
		listener, err := adminsocket.Listen(options.Home)
		if err == nil {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Warn("the administrative socket is unavailable", "error", err)
		}
	}()
	return func() { _ = server.Close() }
}
