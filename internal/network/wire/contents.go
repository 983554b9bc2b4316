package wire

import (
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Contents names the payload of a new block: the concatenation of Segments without the Excluded positions. It is not signed.
type Contents struct {
	Segments []protocol.Hash
	Excluded Bitmap
}

// IsEmpty reports whether the contents name no transaction, not even an excluded one.
func (c Contents) IsEmpty() bool { return len(c.Segments) == 0 }

func writeContents(w *codec.Writer, contents Contents) {
	codec.WriteList(w, contents.Segments)
	w.Bytes(contents.Excluded)
}

func readContents(r *codec.Reader) Contents {
	return Contents{Segments: codec.ReadList(r, broadcast.MaxSegments, protocol.HashSize, protocol.ReadHash), Excluded: readBitmap(r)}
}
