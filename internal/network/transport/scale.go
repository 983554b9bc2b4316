package transport

// peersPerTimeScale is the number of dialed peers that lengthen a tick by
// tickInterval, from twice this number on.
const peersPerTimeScale = 100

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
