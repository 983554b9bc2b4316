package transport

const (
	// largeNetworkPeerCount is the least number of peers that cannot all exchange messages within the usual timeouts.
	largeNetworkPeerCount = 200
	// peersPerTimeScale is the number of dialed peers that lengthen a tick of a large network by tickInterval.
	peersPerTimeScale = largeNetworkPeerCount / 2
)

// ComputeNetworkScale returns the factor for the timeouts of a node that exchanges
// messages with peerCount others. A network is large if that factor exceeds 1.
func ComputeNetworkScale(peerCount int) int { return 1 + peerCount/largeNetworkPeerCount }

// computeTimeScale returns the factor by which ticks, and so pings, redials and
// timeouts, slow down. It keeps their total rate independent of the network's
// size. At a fixed rate per peer, a saturated machine delays pongs and
// handshakes, and the resulting redials keep it saturated.
// journal/large-networks.md has the measurements.
func computeTimeScale(dialedPeerCount int) int { return max(1, dialedPeerCount/peersPerTimeScale) }

func (t *Transport) getOfferedCapabilities() Capabilities {
	if t.getTimeScale() > 1 {
		return t.capabilities | capabilityMultiplexing
	}
	return t.capabilities
}

func (t *Transport) getTimeScale() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.timeScale
}
