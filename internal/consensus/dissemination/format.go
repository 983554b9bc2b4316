package dissemination

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
)

// chooseFormat returns the smallest format that every connected validator of view reads and verifies fast.
// One that connects later and cannot read a segment pulls the block once it has a certificate.
func chooseFormat(view *peers.View) broadcast.Format {
	format := broadcast.FormatPacked
	for index := range view.Len() {
		switch validator := view.At(index); {
		case !validator.IsConnected():
		case !validator.Supports(wire.CapabilityPacking):
			return broadcast.FormatPlain
		case !validator.Supports(wire.CapabilityNoHints):
			format = broadcast.FormatPackedWithHints
		}
	}
	return format
}
