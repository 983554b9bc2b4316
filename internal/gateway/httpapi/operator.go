package httpapi

import (
	_ "embed" // for openAPIDocument
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/operations/credentials"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// listOperatorRoutes returns the routes that disclose no ledger data.
func (s *Server) listOperatorRoutes() []route {
	writeOK := func(w http.ResponseWriter, _ *request) error {
		writeBody(w, http.StatusOK, "text/plain", []byte("ok\n"))
		return nil
	}
	metrics := promhttp.HandlerFor(s.service.GetRegistry(), promhttp.HandlerOpts{})
	return []route{
		{method: http.MethodGet, path: "/healthz", handle: writeOK},
		{method: http.MethodGet, path: "/readyz", handle: func(w http.ResponseWriter, r *request) error {
			// The cause names the nodes, so only the log has it.
			if s.draining.Err() != nil || s.service.CheckReadiness() != nil {
				return gateway.NewError(gateway.CodeUnavailable, "the gateway has verified no recent block, or is shutting down")
			}
			return writeOK(w, r)
		}},
		{method: http.MethodGet, path: "/metrics", scopes: credentials.ScopeMonitor, handle: func(w http.ResponseWriter, r *request) error {
			metrics.ServeHTTP(w, r.Request)
			return nil
		}},
		{method: http.MethodGet, path: "/openapi.yaml", handle: func(w http.ResponseWriter, _ *request) error {
			writeBody(w, http.StatusOK, "application/yaml", openAPIDocument)
			return nil
		}},
	}
}
