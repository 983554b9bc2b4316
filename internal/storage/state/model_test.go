package state

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// model is a naive state that shares no hashing or encoding code with the store.
type model map[protocol.Hash][]byte

func (m model) applyWrites(writes []trie.Entry) {
	for _, write := range writes {
		if m[write.Key] = write.Value; write.Value == nil {
			delete(m, write.Key)
		}
	}
}

func (m model) listEntries() []trie.Entry {
	var entries []trie.Entry
	for key, value := range m {
		entries = append(entries, trie.Entry{Key: key, Value: value})
	}
	slices.SortFunc(entries, trie.CompareEntries)
	return entries
}

func (m model) streamEntries() iter.Seq2[trie.Entry, error] {
	return entryfile.IterateSlice(m.listEntries())
}

func (m model) computeRoot() protocol.Hash { return hashNaively(m.listEntries(), 0) }

func hashNaively(entries []trie.Entry, depth int) protocol.Hash {
	var encoded []byte
	for _, entry := range entries {
		encoded = binary.AppendUvarint(append(encoded, entry.Key[:]...), uint64(len(entry.Value)))
		if encoded = append(encoded, entry.Value...); len(encoded) > 4000 {
			break
		}
	}
	if len(entries) <= 1 || len(encoded) <= 4000 {
		preimage := []byte{byte(protocol.DomainStateLeaf)}
		for stripe := range slices.Chunk(encoded, 500) {
			hash := sha256.Sum256(append([]byte{byte(protocol.DomainStateStripe)}, stripe...))
			preimage = append(preimage, hash[:]...)
		}
		return sha256.Sum256(preimage)
	}
	middle := 0
	for middle < len(entries) && entries[middle].Key[depth/8]&(0x80>>(depth%8)) == 0 {
		middle++
	}
	left, right := hashNaively(entries[:middle], depth+1), hashNaively(entries[middle:], depth+1)
	return sha256.Sum256(slices.Concat([]byte{byte(protocol.DomainStateNode)}, left[:], right[:]))
}

// generator draws writes that force splits, merges, long shared prefixes and
// values of several pages.
type generator struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newGenerator(seed uint64) generator {
	source := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, seed)))
	return generator{rand.New(source), source}
}

func (g generator) drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = g.source.Read(data)
	return data
}

func (g generator) drawKey() protocol.Hash { return protocol.Hash(g.drawBytes(protocol.HashSize)) }

func (g generator) drawValue() []byte {
	// Two values of 1,966 bytes, or one of 3,966, fill a leaf exactly.
	sizes := []int{1, 16, 16, 16, 32, 32, 127, 128, 700, 1966, 1966, 1967, 3966, 3967, 4062, 4063, 9000}
	return g.drawBytes(sizes[g.IntN(len(sizes))])
}

func (g generator) drawWrites(contents model, maxCount int) []trie.Entry {
	existing, writes := contents.listEntries(), model{}
	deletionPercent := []int{0, 0, 5, 5, 50, 97}[g.IntN(6)]
	for _, entry := range existing {
		if g.IntN(100) < deletionPercent {
			writes[entry.Key] = nil
		}
	}
	for range g.IntN(maxCount + 1) {
		key := g.drawKey()
		if len(existing) > 0 && g.IntN(3) == 0 {
			if key = existing[g.IntN(len(existing))].Key; g.IntN(8) == 0 {
				key[g.IntN(len(key))] ^= 1 << g.IntN(8)
			}
		}
		if writes[key] = nil; g.IntN(20) > 0 {
			writes[key] = g.drawValue()
		}
	}
	entries := writes.listEntries()
	g.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return entries
}

// drawBalanceWrites changes a few bytes of up to count values, and extends or adds some.
func (g generator) drawBalanceWrites(contents model, count int) []trie.Entry {
	existing, writes := contents.listEntries(), model{}
	for range count {
		entry := existing[g.IntN(len(existing))]
		value := slices.Clone(entry.Value)
		switch g.IntN(20) {
		case 0:
			entry.Key = g.drawKey()
		case 1, 2, 3, 4, 5:
			value = append(value, make([]byte, 16)...)
		}
		copy(value[g.IntN(len(value)):], g.drawBytes(g.IntN(5)))
		writes[entry.Key] = value
	}
	return writes.listEntries()
}

// requireContents compares the root, the entries and the values and proofs of
// the keys of probes with the model.
func requireContents(t require.TestingT, expected model, view *View, probes []trie.Entry) {
	require.Equal(t, expected.computeRoot(), view.Root())
	var expectedList, actualList trie.List
	for _, entry := range expected.listEntries() {
		expectedList = expectedList.Append(entry)
	}
	for entry, err := range view.Entries(trie.Prefix{}) {
		require.NoError(t, err)
		actualList = actualList.Append(entry)
	}
	require.Equal(t, []byte(expectedList), []byte(actualList))

	keys := make([]protocol.Hash, len(probes))
	for index, probe := range probes {
		keys[index] = probe.Key
	}
	view.Prefetch(keys[:len(keys)/2])
	values, err := view.GetMany(keys)
	require.NoError(t, err)
	for index, key := range keys {
		require.Equal(t, expected[key], values[index])
	}
	for _, key := range keys[:min(len(keys), 10)] {
		value, err := view.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected[key], value)
		proof, err := view.Prove(key)
		require.NoError(t, err)
		value, err = proof.Verify(view.Root(), key)
		require.NoError(t, err)
		require.Equal(t, expected[key], value)
	}
	requireNoPins(t, view.store)
}

func commitWrites(store *Store, writes []trie.Entry) error {
	view := store.AcquireView()
	update, err := view.Stage(writes)
	view.Release()
	if err != nil {
		return err
	}
	return store.Commit(update)
}

func requireNoPins(t require.TestingT, store *Store) {
	require.Zero(t, store.pages.leaves.pinnedCount)
	require.Zero(t, store.pages.branches.pinnedCount)
}

// countSeeds keeps a third of count under -short, which runs with the race detector.
func countSeeds(count uint64) uint64 {
	if testing.Short() {
		return count / 3
	}
	return count
}
