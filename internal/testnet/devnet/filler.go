package devnet

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// maxFillerCount is 4.9 TB of entries, which a state store can hold at its lowest fill.
const maxFillerCount = 100_000_000_000

// fillerGenerator generates balances of one unit of asset 0 under keys for which
// no address is known. The gaps between keys are exponential, so the keys are
// distributed like sorted hashes although nothing is hashed, sorted or stored.
type fillerGenerator struct {
	random *rand.Rand
	// entry is valid while remainingCount, which includes it, is positive.
	entry          trie.Entry
	remainingCount uint64
}

func newFillerGenerator(count uint64) *fillerGenerator {
	generator := &fillerGenerator{random: rand.New(rand.NewPCG(count, 0)), remainingCount: count + 1}
	generator.entry.Value = codec.Encode(protocol.NewAmount(1))
	generator.advanceKey()
	return generator
}

func (g *fillerGenerator) advanceKey() {
	key := g.entry.Key[:]
	keyHead := binary.BigEndian.Uint64(key)
	spareKeyHeadCount := math.MaxUint64 - keyHead - g.remainingCount
	gapShare := min(g.random.ExpFloat64()/float64(g.remainingCount), 0.5)
	binary.BigEndian.PutUint64(key, keyHead+1+uint64(gapShare*float64(spareKeyHeadCount)))
	for offset := 8; offset < len(key); offset += 8 {
		binary.BigEndian.PutUint64(key[offset:], g.random.Uint64())
	}
	g.remainingCount--
}

// mergeFiller interleaves fillerCount filler balances with sorted entries.
func mergeFiller(fillerCount uint64, entries iter.Seq2[trie.Entry, error]) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		filler := newFillerGenerator(fillerCount)
		for entry, err := range entries {
			for ; err == nil && filler.remainingCount > 0 && trie.CompareEntries(filler.entry, entry) <= 0; filler.advanceKey() {
				if !yield(filler.entry, nil) {
					return
				}
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		for filler.remainingCount > 0 && yield(filler.entry, nil) {
			filler.advanceKey()
		}
	}
}

// ageStates upgrades the format of a state only if genesis has a protocol version that does.
func (n *Network) ageStates() error {
	for _, v := range n.validators {
		n.logf("aging the state of validator %d", v.index)
		if err := state.Age(vfs.OS, config.StateDirectory(v.home), n.Genesis.Checkpoint().Header.Version >= chain.StateFormatVersion); err != nil {
			return fmt.Errorf("age the state of validator %d: %w", v.index, err)
		}
	}
	return nil
}
