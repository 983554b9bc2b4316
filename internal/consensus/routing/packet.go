package routing

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// deriveProcessKey returns a key that is as secret as key, and as unique as nonce.
func deriveProcessKey(key votingkey.Key, nonce uint64) *ecdh.PrivateKey {
	seed := votingkey.GetSecret(key)
	scalar := protocol.ComputeHash(protocol.DomainProcessKey, binary.BigEndian.AppendUint64(seed[:], nonce))
	derived, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		panic(fmt.Sprintf("routing: X25519 rejects a scalar of %d bytes: %v", len(scalar), err))
	}
	return derived
}

// deriveSharedKey sets other.sharedKey, unless other has advertised no valid process key.
func (r *Router) deriveSharedKey(other *node) (isValid bool) {
	if other.sharedKey != nil || other.state == nil {
		return len(other.sharedKey) > 0
	}
	other.sharedKey = []byte{}
	remote, err := ecdh.X25519().NewPublicKey(other.state.ProcessKey[:])
	if err != nil {
		return false
	}
	secret, err := r.processKey.ECDH(remote)
	if err != nil {
		return false
	}
	key := sha256.Sum256(append(secret, r.config.Genesis[:]...))
	other.sharedKey = key[:]
	return true
}

// computeTag covers both identities in order, so a packet is valid in one direction only.
func computeTag(sharedKey []byte, origin, destination *node, packet wire.TunnelPacket, payloadHash protocol.Hash) protocol.Hash {
	packet.Payload, packet.Tag = nil, payloadHash
	mac := hmac.New(sha256.New, sharedKey)
	mac.Write(slices.Concat(origin.key[:], destination.key[:], []byte{byte(packet.Lane)}, codec.Encode(packet)))
	return protocol.Hash(mac.Sum(nil))
}

// RouteMessage sends message through relays to those of recipients whose link is missing.
// The caller also sends it on every session, which may recover or still work in this direction.
func (r *Router) RouteMessage(message wire.Message, recipients ...protocol.PublicKey) (effects effect.List) {
	var encoded *encodedMessage
	for _, key := range recipients {
		other := r.byKey[key]
		if other == nil || other.route == nil || !r.getTunnelCapabilities(other).Contains(message.Kind().Capability()) {
			continue
		}
		// Link states change at different times, so a validator that has failed seems reachable for a while.
		if !other.isTunnelOpen && message.Kind() != wire.KindEcho {
			continue
		}
		if encoded == nil {
			encoded = encodeMessage(message)
		}
		other.loss.sentCount++
		path := []wire.NodeID{r.self.id}
		for _, relay := range other.route {
			path = append(path, relay.id)
		}
		effects.Add(r.sendPacket(other.route[0], other, append(path, other.id), encoded)...)
	}
	return effects
}

// encodedMessage is shared by the packets of one message.
type encodedMessage struct {
	kind    wire.Kind
	payload []byte
	hash    protocol.Hash
}

func encodeMessage(message wire.Message) *encodedMessage {
	payload := codec.Encode(message)
	return &encodedMessage{kind: message.Kind(), payload: payload, hash: sha256.Sum256(payload)}
}

func (r *Router) sendPacket(firstRelay, destination *node, path []wire.NodeID, message *encodedMessage) effect.List {
	if !r.deriveSharedKey(destination) {
		return nil
	}
	r.packetSequence++
	packet := wire.TunnelPacket{Path: path, Sequence: r.packetSequence, PayloadKind: message.kind, Payload: message.payload, Lane: message.kind.Lane()}
	packet.Tag = computeTag(destination.sharedKey, r.self, destination, packet, message.hash)
	return effect.SendTo(packet, firstRelay.key)
}

func (r *Router) handlePacket(now time.Duration, sender *node, packet wire.TunnelPacket) effect.List {
	// Only the first occurrence of this node counts, so no packet passes it twice.
	switch position := slices.Index(packet.Path, r.self.id); {
	case position < 1 || packet.Path[position-1] != sender.id:
		return nil
	case position < len(packet.Path)-1:
		return r.relayPacket(now, sender, packet, position)
	default:
		return r.openPacket(now, sender, packet)
	}
}

func (r *Router) openPacket(now time.Duration, lastRelay *node, packet wire.TunnelPacket) effect.List {
	origin := r.membersByID[packet.Path[0]]
	if origin == nil || !r.deriveSharedKey(origin) {
		return nil
	}
	if expected := computeTag(origin.sharedKey, origin, r.self, packet, sha256.Sum256(packet.Payload)); !hmac.Equal(expected[:], packet.Tag[:]) {
		r.config.Logger.Debug("rejected a packet with an invalid tag", "peer", lastRelay.key, "origin", origin.key)
		return nil
	}
	message, err := wire.Decode(packet.PayloadKind, packet.Payload)
	if err != nil || packet.PayloadKind.Lane() != packet.Lane {
		r.config.Logger.Debug("ignored a relayed message", "origin", origin.key, "kind", packet.PayloadKind, "lane", packet.Lane, "error", err)
		return nil
	}
	echo, isEcho := message.(wire.Echo)
	// A reply takes another path than the origin's other messages, and its nonce prevents a replay.
	if echo.IsReply {
		return r.handleEchoReply(now, origin, echo)
	}
	if packet.Sequence <= origin.receivedSequences[packet.Lane] {
		return nil
	}
	origin.receivedSequences[packet.Lane] = packet.Sequence
	origin.receivedCount++
	effects := r.recordTunnelInput(now, origin)
	if isEcho {
		path := slices.Clone(packet.Path)
		slices.Reverse(path)
		reply := wire.Echo{IsReply: true, Nonce: echo.Nonce, WallTimeMs: r.config.Environment.WallTimeMs(), ReceivedCount: origin.receivedCount}
		effects.Add(r.sendPacket(lastRelay, origin, path, encodeMessage(reply))...)
	} else if origin.hasSession || origin.isTunnelOpen {
		effects.Add(Delivered{From: origin.key, Message: message})
	}
	return effects
}
