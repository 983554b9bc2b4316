package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"nerova.example/ledger/protocol"
)

// refusalCounter is here rather than in the node, because entries above a
// client's limits never reach the node.
var refusalCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "nerova_refusals_total", Help: "Submitted or awaited transactions that were refused.",
}, []string{"code"})

func init() {
	// rate() misses the first increase of a series that did not start at zero.
	refusalCounter.WithLabelValues(string(protocol.RefusalOverloaded))
	refusalCounter.WithLabelValues(string(protocol.RefusalUnavailable))
}
