package segments

import (
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// ListQueued returns the transactions of the current height that are in no segment yet.
func (p *Plane) ListQueued() protocol.Transactions {
	b := p.builder
	b.current.selectTransactions(protocol.MaxBlockTransactions, protocol.MaxBlockTransactions)
	sendable, origins := b.current.takeSendable()
	releaseUnverified(sendable, origins)
	queued, _ := sendable.Unzip()
	return queued
}

// PublishUnchecked disseminates transactions as one segment of round 0, and returns the contents that name it.
func (p *Plane) PublishUnchecked(transactions protocol.Transactions) (wire.Contents, effect.List) {
	b := p.builder
	sent, effects := b.store.publishSegment(b.current.view.Height(), 0, sigverify.AttachHints(transactions...), false)
	encoding := effects[0].(effect.Run)
	if err := encoding.Work(); err != nil {
		panic(err)
	}
	shards := encoding.Done(0)
	return wire.Contents{Segments: []protocol.Hash{sent.id}}, shards
}
