package node

import (
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/protocol"
)

// The labels of nerova_overload_refusals_total, which docs/monitoring.md explains.
const (
	limitMemory  = "memory"
	limitMempool = "mempool"
)

var laneLimitNames = [wire.LaneLimitCount]string{
	wire.LimitNone: "origin", wire.LimitWindow: "window", wire.LimitOwner: "owner", wire.LimitQueueing: "queueing", wire.LimitBlock: "block", wire.LimitRamp: "ramp",
}

func (n *Node) countOverloadRefusals(submissions []submission) {
	refusedCount := 0
	for index := range submissions {
		if refusal := submissions[index].Refusal; refusal != nil && refusal.Code == protocol.RefusalOverloaded && refusal.Message == overloadedMessage {
			refusedCount++
		}
	}
	if refusedCount > 0 {
		n.CountPoolRefusals(refusedCount)
	}
}

// CountPoolRefusals attributes refusedCount refusals to what currently limits the mempool.
func (n *Node) CountPoolRefusals(refusedCount int) {
	limit := limitMempool
	if memorybudget.IsExceeded() {
		limit = limitMemory
	} else if n.metrics.lanes.BacklogUnits.Load() > 0 {
		limit = laneLimitNames[n.metrics.lanes.Limit.Load()]
	}
	n.metrics.overloadRefusals.WithLabelValues(limit).Add(float64(refusedCount))
}
