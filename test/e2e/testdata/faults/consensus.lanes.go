package lanes

import (
	"slices"
	"strings"
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// The floors of these limits are sized for full-size blocks.

func (b *batching) getBatchUnits() int {
	if release.Fault == "small-blocks" {
		return 8
	}
	return b.getBatchUnitsWithoutFault()
}

func (w *window) getSendLimit(layout *Layout, boost float64) int {
	if release.Fault == "small-blocks" {
		return w.blockLimit * 5 / 4
	}
	return w.getSendLimitWithoutFault(layout, boost)
}

// The builds that misuse their turns also relay nothing.
var withholdsBatches = release.Fault == "withholding-relay" || strings.HasSuffix(release.Fault, "-turn") || release.Fault == "expired-flood"

func (s *store) logInjection() { s.config.Logger.Info("injected a fault", "height", s.commitCount) }

func (s *store) relayBatch(layout *Layout, held *heldBatch, priority sendqueue.Priority) effect.List {
	effects, isOwn := s.relayBatchWithoutFault(layout, held, priority), priority == sendqueue.PriorityOrigin
	switch {
	case len(effects) > 0 && !isOwn && withholdsBatches:
		effects = nil
	case isOwn && release.Fault == "selective-owner":
		effects = effect.SendTo(held.Batch, slices.DeleteFunc(slices.Clone(s.proposers), func(key protocol.PublicKey) bool { return key == s.self })...)
	case isOwn && release.Fault == "equivocating-owner":
		other, err := signBatch(s.config, held.BatchHeader, wire.PackList(sigverify.AttachHints(append(slices.Clone(held.Transactions), held.Transactions[0])...), s.batching.getFormat()))
		for index := int(held.Sequence % 2); err == nil && index < layout.validators.Len(); index += 2 {
			if key := layout.getKey(uint16(index)); key != s.self {
				effects.Send(other, key)
			}
		}
	default:
		return effects
	}
	s.logInjection()
	return effects
}

// serveRequest answers only while that keeps the node's own turn from failing.
func (r *repairer) serveRequest(now time.Duration, sender protocol.PublicKey, request wire.BatchRequest) effect.List {
	if (withholdsBatches || release.Fault == "selective-owner") && now >= r.store.proposerUntil[r.store.self] {
		return nil
	}
	return r.serveRequestWithoutFault(now, sender, request)
}

func (o *owner) handleForward(now time.Duration, origin protocol.PublicKey, message wire.LaneForward) effect.List {
	if release.Fault == "censoring-owner" && origin != o.store.self {
		o.store.logInjection()
		return nil
	}
	return o.handleForwardWithoutFault(now, origin, message)
}

// junk is the further lane in which the node sends expired transactions.
var junk struct {
	list   sigverify.HintedList
	header wire.BatchHeader
}

// FinishHeight fills an assigned window with expired transactions, after each block that has taken some.
func (p *Plane) FinishHeight(now time.Duration, block Commit) effect.List {
	effects, layout := p.FinishHeightWithoutFault(now, block), p.store.layouts[0]
	selfIndex, isMember := layout.validators.FindIndex(p.store.self)
	if (release.Fault != "junk-owner" && release.Fault != "expired-flood") || !isMember || !layout.isAssigned(uint16(selfIndex)) {
		return effects
	}
	for len(junk.list) < maxBatchUnits {
		body := protocol.NewBody(p.config.Genesis, 1, uint64(len(junk.list)), protocol.Transfer{Amount: protocol.NewAmount(1)}, p.store.self)
		transaction, err := body.Sign(p.config.Key.(*protocol.PrivateKey))
		if err != nil {
			panic(err)
		}
		junk.list = append(junk.list, sigverify.Hinted{Transaction: transaction})
	}
	if junk.header.Lane.Term != layout.term {
		junk.header = wire.BatchHeader{Position: wire.Position{Lane: wire.LaneID{Term: layout.term, Owner: uint16(selfIndex), Nonce: p.config.Nonce + 1}}}
	}
	target := p.store.openLane(junk.header.Lane)
	for p.store.admitLane(target); target.ownership.unsettledUnits+maxBatchUnits < p.store.window.getReceiveLimit(layout)/2; {
		junk.header.Sequence++
		junk.header.Relays = layout.chooseRelays(uint16(selfIndex), junk.header.Sequence, p.config.Peers, func(protocol.PublicKey) bool { return false })
		batch, _ := signBatch(&p.config, junk.header, wire.PackList(junk.list, p.store.batching.getFormat()))
		held := newHeldBatch(now, batch, p.config.Genesis)
		held.isVerified, junk.header.Previous = true, held.hash
		target.appendBatch(held)
		effects.Add(p.store.relayBatchWithoutFault(layout, held, sendqueue.PriorityOrigin)...)
		p.store.logInjection()
	}
	return effects
}
