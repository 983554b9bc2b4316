package main

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// drainTime follows the load of each variant. A transfer that is not committed by then counts as infinite.
const drainTime = 2500 * time.Millisecond

// workload is evenly spaced transfers at each of validatorCount validators, rate per second in all.
type workload struct {
	validatorCount, rate int
	duration             time.Duration
}

// countArrivals returns how many transfers one validator has received by now.
func (w workload) countArrivals(now time.Duration) uint32 {
	return uint32(min(now, w.duration) / w.computeArrival(0))
}

func (w workload) computeArrival(sequence uint32) time.Duration {
	return time.Duration(sequence+1) * (time.Second * time.Duration(w.validatorCount) / time.Duration(w.rate))
}

// validator runs the variants one after another on the ledger's transport. A message's kind is the index of its variant.
type validator struct {
	index, variantIndex int
	key                 *protocol.PrivateKey
	keys                []protocol.PublicKey
	transport           *transport.Transport
	inboxes             []chan *message
}

func deriveKey(index int) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, "validator", index)))
}

func (e *experiment) runValidator(index int, listener net.Listener) (results []result, err error) {
	v := &validator{index: index, key: deriveKey(index)}
	var peers []transport.Peer
	for other, address := range e.addresses {
		if v.keys = append(v.keys, deriveKey(other).PublicKey()); other != index {
			peers = append(peers, transport.Peer{PublicKey: v.keys[other], Address: address})
		}
	}
	for range e.variants {
		v.inboxes = append(v.inboxes, make(chan *message, 1<<14))
	}
	v.transport, err = transport.New(transport.Config{Key: v.key, Genesis: protocol.Hash{1}, Listener: listener, Logger: slog.New(slog.DiscardHandler), Handler: v})
	if err != nil {
		return nil, err
	}
	defer v.transport.Close()
	v.transport.SetPeers(peers)
	for variantIndex, selected := range e.variants {
		startTime := e.startTime.Add(time.Duration(variantIndex) * (e.duration + drainTime))
		time.Sleep(time.Until(startTime))
		if v.variantIndex = variantIndex; index < selected.countLive(e.validatorCount) {
			results = append(results, v.runReplica(newReplica(selected, e.workload, v, index, startTime)))
		}
	}
	return results, nil
}

func (v *validator) runReplica(r *replica) result {
	for timer := time.NewTimer(0); time.Since(r.startTime) < r.duration+drainTime; {
		select {
		case m := <-v.inboxes[v.variantIndex]:
			r.handleMessage(time.Since(r.startTime), m)
		case <-timer.C:
		}
		timer.Reset(time.Until(r.startTime.Add(r.advance(time.Since(r.startTime)))))
	}
	r.result.Duration = r.duration + drainTime
	return r.result
}

func (v *validator) sendMessage(m *message, recipientIndexes ...int) {
	lane := transport.LaneConsensus
	if m.messageType >= typeBlock {
		lane = transport.LaneBulk
	}
	if m.senderIndex = v.index; m.messageType != typeForward {
		m.signature = v.key.Sign(m.computeDigest())
	}
	payload := codec.Encode(m)
	for _, index := range recipientIndexes {
		if index == v.index {
			v.inboxes[v.variantIndex] <- m
		} else {
			v.transport.Send(v.keys[index], lane, uint8(v.variantIndex), payload)
		}
	}
}

func (v *validator) getLink(peerIndex int) (roundTrip, clockOffset time.Duration) {
	info, _ := v.transport.GetPeerInfo(v.keys[peerIndex])
	return info.RoundTrip, info.ClockOffset
}

// HandleMessage implements transport.Handler.
func (v *validator) HandleMessage(from protocol.PublicKey, _ transport.Lane, kind uint8, payload []byte) {
	m, err := decodeMessage(slices.Index(v.keys, from), payload)
	if err == nil && (m.messageType == typeForward || from.VerifyAsValidator(m.computeDigest(), m.signature)) {
		v.inboxes[kind] <- m
	}
}

// HandlePeerChange implements transport.Handler.
func (*validator) HandlePeerChange(protocol.PublicKey, bool) {}

// HandleDuplicateKey implements transport.Handler.
func (*validator) HandleDuplicateKey(protocol.PublicKey) {}
