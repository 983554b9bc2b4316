package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"nerova.example/ledger/internal/nodeinfo"
)

var partnerStates = []nodeinfo.PartnerState{
	nodeinfo.PartnerNone, nodeinfo.PartnerActive, nodeinfo.PartnerReady, nodeinfo.PartnerLagging, nodeinfo.PartnerMissing, nodeinfo.PartnerUnknown,
}

// writePair takes nil for a node with an embedded signer.
func (w gaugeWriter) writePair(pair *nodeinfo.Pair) {
	if pair == nil {
		pair = &nodeinfo.Pair{IsActive: true, Partner: nodeinfo.Partner{State: nodeinfo.PartnerNone}}
	}
	w.writeGauge("nerova_active_node", "0 if this node is a standby, and otherwise 1.", convertBool(pair.IsActive), nil)
	for _, state := range partnerStates {
		w.writeGauge("nerova_partner", "1 for the state of the other node of this node's signer.", convertBool(pair.Partner.State == state), prometheus.Labels{"state": string(state)})
	}
}
