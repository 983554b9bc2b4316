package peers

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// AdvanceHeartbeat sends a heartbeat every MaxSilence while collectors carry this node's votes, which then
// neither test its links nor carry its acknowledgements. Its cost does not depend on the block interval.
// canSign means that the restart handshake is complete, and no fence covers the current height.
func (p *Prober) AdvanceHeartbeat(now time.Duration, canSign bool) (effects effect.List) {
	v := p.table.current
	// One more heartbeat follows a change to direct votes, the first of which may be a block interval away.
	if p.isHeartbeatNeeded = p.isHeartbeatNeeded || v.RelaysFirstRound(); !p.isHeartbeatNeeded {
		return nil
	}
	if now < p.nextHeartbeatAt {
		return effect.WakeAt(p.nextHeartbeatAt)
	}
	// The first interval is arbitrary, so that validators that begin at the same height do not all send at once.
	interval := MaxSilence
	if p.nextHeartbeatAt == 0 || now > p.nextHeartbeatAt+MaxSilence {
		interval = time.Duration(p.baseNonce % uint64(MaxSilence))
	}
	p.nextHeartbeatAt, p.isHeartbeatNeeded = now+interval, v.RelaysFirstRound()

	headHeight := p.table.getHeadHeight()
	var messages []wire.Heartbeat
	recipients := map[wire.Heartbeat][]protocol.PublicKey{}
	for _, other := range v.members {
		if other == p.table.self || !other.Supports(wire.CapabilityHeartbeats) {
			continue
		}
		message := wire.Heartbeat{Height: headHeight}
		if canSign && p.ownHeight <= headHeight {
			message.AcknowledgedHeight = other.receivedVoteHeight
		}
		if recipients[message] == nil {
			messages = append(messages, message)
		}
		recipients[message] = append(recipients[message], other.key)
	}
	for _, message := range messages {
		effects.Send(message, recipients[message]...)
	}
	return append(effects, effect.Wake{At: p.nextHeartbeatAt})
}

// HandleHeartbeat takes a heartbeat from the session or the tunnel of sender.
//
// It proves as much as the answer to a Hello. No vote of this key at AcknowledgedHeight existed before the time that
// PreparePrevote recorded for that height, and a collector cannot forge one. A correct sender therefore wrote the heartbeat
// after that time, and had no block above Height when it did. Only the local monotonic clock dates the answer, it counts
// only once the head has reached Height, and updateProof still needs a quorum. A collector that withholds or delays
// votes makes the proof older, until a Hello renews it.
func (p *Prober) HandleHeartbeat(now time.Duration, sender *Peer, heartbeat wire.Heartbeat) effect.List {
	effects := p.table.raiseHeight(sender, heartbeat.Height)
	if heartbeat.Height > p.table.getHeadHeight()+1 {
		effects.Add(effect.Wake{At: now}) // This node may have to download blocks.
	}
	if sentAt, found := p.findPrevoteTime(heartbeat.AcknowledgedHeight); found {
		effects.Add(p.recordAnswer(now, sender, probeAnswer{height: heartbeat.Height, confirmedAt: sentAt})...)
	}
	return effects
}
