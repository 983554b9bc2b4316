package wire

import (
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Contents names the payload of a new block: the concatenation of Segments or of Ranges, without
// the Excluded positions. It is not signed. A message with Ranges has a kind of its own.
type Contents struct {
	Segments []protocol.Hash
	Ranges   Ranges
	Excluded Bitmap
}

// IsEmpty reports whether the contents name no transaction, not even an excluded one.
func (c Contents) IsEmpty() bool { return len(c.Segments) == 0 && len(c.Ranges) == 0 }

func (c Contents) hasRanges() bool { return len(c.Ranges) > 0 }

func writeContents(w *codec.Writer, contents Contents, usesRanges bool) {
	if usesRanges {
		codec.WriteList(w, contents.Ranges)
	} else {
		codec.WriteList(w, contents.Segments)
	}
	w.Bytes(contents.Excluded)
}

func readContents(r *codec.Reader, usesRanges bool) Contents {
	if usesRanges {
		return Contents{Ranges: readRanges(r), Excluded: readBitmap(r)}
	}
	return Contents{Segments: codec.ReadList(r, broadcast.MaxSegments, protocol.HashSize, protocol.ReadHash), Excluded: readBitmap(r)}
}

// defineByContents defines kind, which is the one with ranges if usesRanges. It rejects
// a message that belongs to the other kind, so that each has one encoding.
func defineByContents[M Message](kind Kind, usesRanges bool, read func(r *codec.Reader, usesRanges bool) M) definition {
	return definition{transport.LaneConsensus, func(r *codec.Reader) Message {
		message := read(r, usesRanges)
		if message.Kind() != kind {
			r.Failf("message of kind %d has no range", kind)
		}
		return message
	}}
}
