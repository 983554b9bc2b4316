// Package retention finds the payment records whose retention has ended.
//
// The validators' cursors are spaced evenly on the ring of state keys, and block time moves them all
// at one speed. Each key is thus passed once in a cycle, each validator reads only its share of the
// state, and the keys of a validator that is down are passed by its neighbor one cycle later.
// No result of a block depends on this package. journal/payment-records.md compares the alternatives.
package retention

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const (
	// cyclesPerRetention makes a record outlast its retention by a quarter on average.
	cyclesPerRetention = 2
	// sliceSize is about what one read of the state covers.
	sliceSize = 256 << 10
	// maxSlicesPerCall bounds the reads to 8 MiB, which matters only for a short retention on a large state.
	maxSlicesPerCall = 32
	// maxPendingMs is the longest wait for a full transaction.
	maxPendingMs = 60_000
)

// State is the committed state after one block.
type State struct {
	TimeMs uint64
	Policy protocol.PaymentPolicy
	// ValidatorIndex is that of this node among ValidatorCount.
	ValidatorIndex, ValidatorCount int
	// Size is the approximate number of bytes of all entries.
	Size int64
	// ListEntries iterates in key order over the entries under prefix.
	ListEntries func(prefix trie.Prefix) iter.Seq2[trie.Entry, error]
}

func (s *State) computeCycleMs() uint64 { return s.Policy.GetRetentionMs() / cyclesPerRetention }

// computeTarget returns where this validator's cursor belongs, as the first 8 bytes of a key.
func (s *State) computeTarget() uint64 {
	cycleMs := s.computeCycleMs()
	revolutionMs := cycleMs * uint64(s.ValidatorCount)
	target, _ := bits.Div64((s.TimeMs+cycleMs*uint64(s.ValidatorIndex))%revolutionMs, 0, revolutionMs)
	return target
}

// Sweeper is one validator's cursor. The zero value is ready to use.
type Sweeper struct {
	cursor    uint64
	hasCursor bool
	// pending are the expired records since block time pendingSinceMs.
	pending        []record.Locator
	pendingSinceMs uint64
}

// Advance reads the keys that the cursor has passed by the time of state, and returns the
// operations to submit. A lost operation only leaves its records to the next cycle.
func (s *Sweeper) Advance(state State) ([]record.Prune, error) {
	target := state.computeTarget()
	// After a start, a halt or a change of the validators or the retention, the gap is left to the next cycle.
	if maxLag := math.MaxUint64 / uint64(max(2, state.ValidatorCount)); !s.hasCursor || target-s.cursor > maxLag {
		s.cursor, s.hasCursor = target, true
	}
	// A share has at least 8 slices.
	depth := max(bits.Len(uint(state.ValidatorCount))+3, bits.Len64(uint64(state.Size/sliceSize)))
	for range maxSlicesPerCall {
		sliceEnd := (s.cursor | math.MaxUint64>>depth) + 1
		if target-s.cursor < sliceEnd-s.cursor {
			break
		}
		var key protocol.Hash
		binary.BigEndian.PutUint64(key[:], s.cursor)
		s.cursor = sliceEnd
		if err := s.collectExpired(&state, trie.NewPrefix(key, depth)); err != nil {
			return nil, err
		}
	}
	return s.takeOperations(&state), nil
}

func (s *Sweeper) collectExpired(state *State, prefix trie.Prefix) error {
	for entry, err := range state.ListEntries(prefix) {
		if err != nil {
			return err
		}
		// The last slice ends with the deadlines of holds and the flags and signers of all accounts, among which three records in 2^32 stay.
		if protocol.IsAccountSettingsKey(&entry.Key) {
			return nil
		}
		locator, isRecord := record.FindLocator(&entry.Key)
		if !isRecord {
			continue
		}
		stored, err := record.Decode(entry.Value)
		if err != nil {
			return err
		}
		if lastMs, isPrunable := stored.FindLastRetainedMs(state.Policy); isPrunable && lastMs < state.TimeMs {
			if len(s.pending) == 0 {
				s.pendingSinceMs = state.TimeMs
			}
			s.pending = append(s.pending, locator)
		}
	}
	return nil
}

// takeOperations leaves an incomplete list pending for a while, because each transaction costs a signature.
func (s *Sweeper) takeOperations(state *State) (operations []record.Prune) {
	isDue := state.TimeMs-s.pendingSinceMs >= min(maxPendingMs, state.computeCycleMs()/8)
	for len(s.pending) >= record.MaxListSize || isDue && len(s.pending) > 0 {
		count := min(len(s.pending), record.MaxListSize)
		// The cursor wraps around, and may repeat a slice after a jump.
		sorted := slices.SortedFunc(slices.Values(s.pending[:count]), func(a, b record.Locator) int { return bytes.Compare(a[:], b[:]) })
		operations, s.pending = append(operations, record.Prune{Records: slices.Compact(sorted)}), s.pending[count:]
		s.pendingSinceMs = state.TimeMs
	}
	return operations
}
