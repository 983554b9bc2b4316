package monitoring

import (
	"fmt"
	"net/http"
)

// RegisterProbes adds /healthz and /readyz. They need no token, so they disclose
// nothing but the node's mode.
func RegisterProbes(mux *http.ServeMux, sampler *Sampler) {
	// A restart does not help a node that is behind, cut off or diverged, so such a node is healthy.
	mux.Handle("GET /healthz", newProbe(sampler, func(*Sample) bool { return true }))
	mux.Handle("GET /readyz", newProbe(sampler, (*Sample).IsReady))
}

func newProbe(sampler *Sampler, isPassing func(*Sample) bool) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		switch sample, err := sampler.ReadSample(request.Context()); {
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case !isPassing(sample):
			http.Error(w, "not ready: "+string(sample.Mode), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ok:", sample.Mode)
		}
	}
}
