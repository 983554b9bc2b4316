package lanes

import (
	"maps"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A relay is slow if its acknowledgement takes slowRelayDelay more than a round trip and twice
	// the median delay. Its whole group then waits for each batch of its turn, so owners skip it for slowRelayDuration.
	slowRelayDelay    = 100 * time.Millisecond
	slowRelayDuration = 3 * time.Second
)

// relayTracker holds the relays that an owner has found slow, or that have stopped without notice.
type relayTracker struct {
	slowUntil map[protocol.PublicKey]time.Duration
	// checked is the last sequence whose acknowledgements have all arrived or been found overdue.
	checked uint32
}

func (t *relayTracker) markSlow(now time.Duration, relay protocol.PublicKey) {
	if t.slowUntil == nil {
		t.slowUntil = map[protocol.PublicKey]time.Duration{}
	}
	maps.DeleteFunc(t.slowUntil, func(_ protocol.PublicKey, until time.Duration) bool { return until <= now })
	t.slowUntil[relay] = now + slowRelayDuration
}

func (o *owner) getSlowRelayDelay() time.Duration { return slowRelayDelay + 2*o.pacer.getDelay() }

// handleAcknowledgement counts one sample from each relay of a batch.
func (o *owner) handleAcknowledgement(now time.Duration, sender protocol.PublicKey, message wire.BatchAcknowledgement) {
	held := o.lane.findBatch(wire.BatchRequest{Position: message.Position})
	if held == nil {
		return
	}
	if index := slices.Index(held.awaitedRelays, sender); index >= 0 {
		held.awaitedRelays = slices.Delete(held.awaitedRelays, index, index+1)
		linkDelay := now - held.arrivedAt - o.store.config.Peers.GetRoundTrip(sender) - estimateJitter(o.store.window.roundTrip)
		if linkDelay > o.getSlowRelayDelay() {
			o.relays.markSlow(now, sender)
		}
		o.pacer.recordDelay(max(linkDelay, time.Duration(message.BacklogMs)*time.Millisecond))
	}
}

// chooseRelays returns those of the next batch, after it has looked for overdue acknowledgements.
func (o *owner) chooseRelays(now time.Duration) []uint16 {
	peers, isChecked := o.store.config.Peers, true
	for sequence := o.relays.checked + 1; sequence <= o.sequence; sequence++ {
		if held := o.lane.findBatch(wire.BatchRequest{Position: o.lane.getPosition(sequence)}); held != nil {
			for _, relay := range held.awaitedRelays {
				if now > held.arrivedAt+peers.GetRoundTrip(relay)+o.getSlowRelayDelay() {
					o.relays.markSlow(now, relay)
				} else {
					isChecked = false
				}
			}
		}
		if isChecked {
			o.relays.checked = sequence
		}
	}
	isSlow := func(key protocol.PublicKey) bool { return now < o.relays.slowUntil[key] || peers.IsLagging(key) }
	return o.lane.ownership.layout.chooseRelays(o.lane.id.Owner, o.sequence+1, peers, isSlow)
}
