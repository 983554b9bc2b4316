package dissemination

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
)

// ChooseFormat returns the smallest format that every connected validator of view reads and verifies fast.
// One that connects later and cannot read a segment pulls the block once it has a certificate.
func ChooseFormat(view *peers.View) broadcast.Format {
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

// SendForward packs message for recipient, whose segments have format. It splits a
// message that is too large for the network, and its last part then holds the other fields.
func SendForward(recipient *peers.Peer, format broadcast.Format, message wire.Forward) (effects effect.List) {
	sendPart := func(part wire.Forward) {
		if recipient.Supports(wire.CapabilityPacking) {
			part.Packed = max(format, broadcast.FormatPackedWithHints).EncodePayload(part.Transactions).Data
		}
		effects.Send(part, recipient.Key())
	}
	for parts := SplitBySize(message.Transactions, broadcast.MaxSegmentSize); len(parts) > 1; parts = parts[1:] {
		sendPart(wire.Forward{Height: message.Height, Transactions: parts[0]})
		message.Transactions = parts[1]
	}
	sendPart(message)
	return effects
}

// SplitBySize cuts transactions into runs whose encodings have at most maxSize bytes.
func SplitBySize(transactions sigverify.HintedList, maxSize int) []sigverify.HintedList {
	var runs []sigverify.HintedList
	start, size := 0, 4
	for index, transaction := range transactions {
		encodedSize := transaction.ComputeSize()
		if size += encodedSize; size > maxSize {
			runs = append(runs, transactions[start:index])
			start, size = index, 4+encodedSize
		}
	}
	if start < len(transactions) {
		runs = append(runs, transactions[start:])
	}
	return runs
}
