package laneplane

import (
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func (l *blockLimit) getLaneUnits() int {
	if release.Fault == "small-blocks" {
		return l.getUnits()
	}
	return l.getLaneUnitsWithoutFault()
}

func (l *blockLimit) getUnits() int {
	if release.Fault == "small-blocks" {
		return 25
	}
	return l.getUnitsWithoutFault()
}

func (p *Plane) CloseBlock(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List {
	if release.Fault == "empty-turn" && now >= cutoffAt && p.current.closing == nil {
		p.current.closing = &closingBlock{timeMs: wallTimeMs}
	}
	return p.CloseBlockWithoutFault(now, cutoffAt, wallTimeMs)
}

// PublishUnchecked sends transactions to every validator as a lane of their own, and returns the contents that name it.
func (p *Plane) PublishUnchecked(transactions protocol.Transactions) (wire.Contents, effect.List) {
	// The lane lacks its first batch, so that no correct proposer selects it.
	layout := p.layouts[0]
	position := wire.Position{Lane: wire.LaneID{Term: layout.Term(), Owner: uint16(p.Current.SelfIndex()), Nonce: uint32(p.Current.Height())}, Sequence: 2}
	batch := wire.NewBatch(wire.BatchHeader{Position: position, Previous: protocol.Hash{1}, Relays: layout.ListFirstRelays()}, wire.PackList(sigverify.AttachHints(transactions...), broadcast.FormatPacked))
	hash := batch.ComputeHash(p.config.Genesis)
	batch.Signature = p.config.Key.(*protocol.PrivateKey).Sign(hash)
	// Beyond an owner's first few lanes, a validator stores a batch only after the proposal that names it.
	resend := effect.Run{Work: func() error { time.Sleep(50 * time.Millisecond); return nil }, Done: func(time.Duration) effect.List {
		return effect.SendTo(batch, p.Current.OtherKeys()...)
	}}
	return wire.Contents{Ranges: wire.Ranges{{Position: position, Count: 1, Tip: hash}}}, append(effect.SendTo(batch, p.Current.OtherKeys()...), resend)
}
