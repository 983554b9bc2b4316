package trie_test

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func streamEntries(entries []trie.Entry) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

// The example trie has a large entry under each of the prefixes 00 and 1, and
// exampleEntry under 01.
var (
	exampleEntry    = trie.Entry{Key: protocol.Hash{0x40}, Value: []byte("value")}
	exampleLeaf     = trie.List{}.Append(exampleEntry)
	exampleEntries  = []trie.Entry{{Value: make([]byte, 4000)}, exampleEntry, {Key: protocol.Hash{0x80}, Value: make([]byte, 4000)}}
	exampleRoot, _  = trie.ComputeRoot(streamEntries(exampleEntries))
	exampleSiblings = []protocol.Hash{
		trie.ComputeLeafHash(trie.List{}.Append(exampleEntries[2])),
		trie.ComputeLeafHash(trie.List{}.Append(exampleEntries[0])),
	}
	exampleProof = &trie.Proof{Siblings: exampleSiblings, Leaf: exampleLeaf}
	exampleChunk = &trie.Chunk{Prefix: trie.NewPrefix(exampleEntry.Key, 2), Siblings: exampleSiblings, Entries: exampleLeaf}
)

func verifyEncodedProof(encoded []byte) error {
	proof, err := codec.Decode(encoded, trie.ReadProof)
	if err == nil {
		_, err = proof.Verify(exampleRoot, exampleEntry.Key)
	}
	return err
}

func verifyEncodedChunk(encoded []byte) error {
	chunk, err := codec.Decode(encoded, trie.ReadChunk)
	if err != nil {
		return err
	}
	return chunk.Verify(exampleRoot)
}

func TestProofShowsValueOrAbsenceOnlyOnItsPath(t *testing.T) {
	value, err := exampleProof.Verify(exampleRoot, exampleEntry.Key)
	require.NoError(t, err)
	require.Equal(t, exampleEntry.Value, value)
	value, err = exampleProof.Verify(exampleRoot, protocol.Hash{0x41})
	require.NoError(t, err)
	require.Nil(t, value)
	_, err = exampleProof.Verify(exampleRoot, exampleEntries[0].Key)
	require.ErrorIs(t, err, trie.ErrInvalidProof)
	_, err = (&trie.Proof{Siblings: make([]protocol.Hash, trie.KeyBitCount+1)}).Verify(exampleRoot, protocol.Hash{})
	require.ErrorIs(t, err, trie.ErrInvalidProof)
}

func TestEveryBitFlipInvalidatesProofAndChunk(t *testing.T) {
	for original, verify := range map[codec.Encoder]func([]byte) error{exampleProof: verifyEncodedProof, exampleChunk: verifyEncodedChunk} {
		encoded := codec.Encode(original)
		require.NoError(t, verify(encoded))
		for bitIndex := range 8 * len(encoded) {
			changed := bytes.Clone(encoded)
			changed[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.Error(t, verify(changed), "%T, bit %d", original, bitIndex)
		}
	}
}

func TestValidateRefusesNonCanonicalLists(t *testing.T) {
	key := make(trie.List, protocol.HashSize)
	for name, list := range map[string]trie.List{
		"duplicate key":      slices.Concat(exampleLeaf, exampleLeaf),
		"decreasing keys":    slices.Clone(exampleLeaf).Append(exampleEntries[0]),
		"empty value":        slices.Concat(key, trie.List{0}),
		"non-minimal length": slices.Concat(key, trie.List{0x81, 0, 7}),
		"oversized value":    trie.List{}.Append(trie.Entry{Value: make([]byte, trie.MaxValueSize+1)}),
		"truncated key":      key[:5],
		"missing length":     key,
		"truncated value":    slices.Concat(key, trie.List{2, 7}),
	} {
		require.ErrorIs(t, list.Validate(), codec.ErrMalformed, name)
	}
}

func TestStreamedRootEqualsRecursiveHash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOfDistinct(rapid.Uint16(), rapid.ID).Draw(t, "numbers")
		slices.Sort(numbers)
		var list trie.List
		for _, number := range numbers {
			value := make([]byte, rapid.SampledFrom([]int{16, 1966, 1967, 30_000}).Draw(t, "valueSize"))
			list = list.Append(trie.Entry{Key: protocol.Hash{0: byte(number >> 8), 31: byte(number)}, Value: value})
		}
		require.NoError(t, list.Validate())
		root, err := trie.ComputeRoot(streamEntries(slices.Collect(list.All())))
		require.NoError(t, err)
		require.Equal(t, trie.ComputeSubtreeHash(list, 0), root)
	})
}

func TestComputeRootRefusesInvalidStreams(t *testing.T) {
	_, err := trie.ComputeRoot(streamEntries([]trie.Entry{exampleEntry, exampleEntry}))
	require.ErrorContains(t, err, "expected unique keys")
	_, err = trie.ComputeRoot(streamEntries([]trie.Entry{{}}))
	require.ErrorContains(t, err, "has 0 bytes")
	_, err = trie.ComputeRoot(func(yield func(trie.Entry, error) bool) { yield(trie.Entry{}, errors.ErrUnsupported) })
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func FuzzProof(f *testing.F) {
	valid := codec.Encode(exampleProof)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.Equal(t, bytes.Equal(valid, encoded), verifyEncodedProof(encoded) == nil, "a key has exactly one proof")
	})
}

func FuzzChunk(f *testing.F) {
	f.Add(codec.Encode(exampleChunk))
	var contents trie.List
	for _, entry := range exampleEntries {
		contents = contents.Append(entry)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if chunk, err := codec.Decode(encoded, trie.ReadChunk); err == nil && chunk.Verify(exampleRoot) == nil {
			_, expected, _ := contents.Partition(chunk.Prefix)
			require.Equal(t, expected, chunk.Entries)
		}
	})
}
