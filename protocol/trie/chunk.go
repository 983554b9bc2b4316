package trie

import (
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// MaxChunkSize bounds the encoded entries of a Chunk.
const MaxChunkSize = 3 << 20

// Chunk is the unit of a snapshot: every entry of one subtree, with the hashes
// that connect it to the state root.
type Chunk struct {
	Prefix Prefix
	// Siblings are the hashes beside the path to Prefix, from the root downward.
	Siblings []protocol.Hash
	Entries  List
}

// ReadChunk decodes a Chunk.
func ReadChunk(r *codec.Reader) *Chunk {
	return &Chunk{Prefix: ReadPrefix(r), Siblings: readSiblings(r), Entries: r.Bytes(MaxChunkSize)}
}

// EncodeTo implements codec.Encoder.
func (c *Chunk) EncodeTo(w *codec.Writer) {
	c.Prefix.EncodeTo(w)
	codec.WriteList(w, c.Siblings)
	w.Bytes(c.Entries)
}

// Verify checks that the state with the given root has exactly the chunk's
// entries under the chunk's prefix.
func (c *Chunk) Verify(root protocol.Hash) error {
	_, err := c.VerifyPartial(root, nil)
	return err
}

func (c *Chunk) validate() error {
	if len(c.Siblings) != c.Prefix.Depth {
		return fmt.Errorf("%w: chunk at depth %d has %d siblings", ErrInvalidProof, c.Prefix.Depth, len(c.Siblings))
	}
	if err := c.Entries.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if _, inside, _ := c.Entries.Partition(c.Prefix); len(inside) != len(c.Entries) {
		return fmt.Errorf("%w: chunk has a key outside its prefix %s", ErrInvalidProof, c.Prefix)
	}
	return nil
}
