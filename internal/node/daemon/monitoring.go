package daemon

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/dashboard"
	"nerova.example/ledger/internal/node/monitoring"
)

// registerMonitoring adds the probes, the metrics and the dashboard to the API
// server, and returns the metrics handler for the administrative socket.
func registerMonitoring(options node.Options, running service, server *api.Server) http.Handler {
	sources := dashboard.Config{Sampler: monitoring.NewSampler(running), EvidencePath: config.EvidencePath(options.Home)}
	gatherers := []prometheus.Gatherer{server.GetMetrics()}
	if running, isNode := running.(*node.Node); isNode {
		sources.Ledger, gatherers = running, append(gatherers, running.GetMetrics())
	}
	metrics := monitoring.NewMetricsHandler(sources.Sampler, gatherers...)
	server.Mux().Handle("GET /metrics", metrics)
	monitoring.RegisterProbes(server.PublicMux(), sources.Sampler)
	server.EnableHealth(func(ctx context.Context) bool {
		sample, err := sources.Sampler.ReadSample(ctx)
		return err == nil && sample.IsReady()
	})
	dashboard.Register(server.PublicMux(), server.Mux(), sources)
	return metrics
}
