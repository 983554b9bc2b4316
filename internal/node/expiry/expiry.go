// Package expiry selects the due holds that a validator releases.
//
// The deadline entries of the state form shards, each in the order of its deadlines. For a term of a second, each shard
// has some pseudorandom validators, and all of them submit its oldest due holds. Their transactions are identical, also in
// the next term, so the chain has each only once. A shard is thus delayed only while all are faulty, and nobody needs to detect a fault.
// No result of a block depends on this package. journal/holds.md compares the alternatives.
package expiry

import (
	"fmt"
	"iter"
	"math/rand/v2"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const (
	// windowSize is each shard's part of MaxPerBlock.
	windowSize = 128
	// MaxPerBlock bounds the holds that correct validators submit on one state. A later one follows only once
	// the committed state lacks an earlier one, so the bound needs neither the number of validators nor the block interval.
	MaxPerBlock = windowSize * protocol.DeadlineShardCount

	termMs = 1000
	// minOwnerCount lets one validator fail unnoticed. A shard has more owners while the copies of all validators stay below copiesPerMs.
	minOwnerCount, copiesPerMs = 2, 2
)

// State is the committed state after one block.
type State struct {
	Genesis, BlockHash      protocol.Hash
	TimeMs, BlockIntervalMs uint64
	// ValidatorIndex is that of this node among ValidatorCount.
	ValidatorIndex, ValidatorCount int
	Reader                         rules.StateReader
	// ListEntries iterates in key order over the entries under prefix.
	ListEntries func(prefix trie.Prefix) iter.Seq2[trie.Entry, error]
	// IsExecuted reports whether a block has the transaction.
	IsExecuted func(protocol.TransactionID) (bool, error)
}

// countOwners returns more than the tolerated number of faulty validators, unless the copies of dueCount transactions would be too many.
func (s *State) countOwners(dueCount int) int {
	return max(minOwnerCount, min((s.ValidatorCount-1)/3+1, copiesPerMs*int(s.BlockIntervalMs)/max(1, dueCount)))
}

func (s *State) ownsShard(shard, ownerCount int) bool {
	// The output of PCG is the same in every release.
	random, ranks := rand.NewPCG(s.TimeMs/termMs, uint64(shard)), make([]uint64, s.ValidatorCount)
	for index := range ranks {
		ranks[index] = random.Uint64()
	}
	lowerCount := 0
	for _, rank := range ranks {
		if rank < ranks[s.ValidatorIndex] {
			lowerCount++
		}
	}
	return lowerCount < ownerCount
}

// predictNextTimeMs returns a time that the next block rarely precedes. No later block can settle a
// hold with an earlier deadline, so the first block after a deadline can already release the funds.
func (s *State) predictNextTimeMs() uint64 { return s.TimeMs + max(1, s.BlockIntervalMs*9/10) }

// listDueEntries returns the oldest due entries of shard.
func (s *State) listDueEntries(shard, maxCount int) (entries []hold.DeadlineEntry, _ error) {
	for stored, err := range s.ListEntries(hold.NewShardPrefix(shard)) {
		if err != nil {
			return nil, fmt.Errorf("read the deadlines of shard %d: %w", shard, err)
		} else if len(entries) == maxCount || protocol.ReadKeyDeadlineMs(&stored.Key) >= s.predictNextTimeMs() {
			break
		} else if entry, isDeadline := hold.DecodeDeadlineEntry(stored); isDeadline {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// listWindows returns at most MaxPerBlock due entries, by shard. The full shards divide what the others
// leave unused. A payer could otherwise delay the holds of others by choosing IDs that fall into one shard.
func (s *State) listWindows() (windows [protocol.DeadlineShardCount][]hold.DeadlineEntry, dueCount int, err error) {
	var fullShards []int
	for shard := range windows {
		if windows[shard], err = s.listDueEntries(shard, windowSize); err != nil {
			return windows, 0, err
		}
		if dueCount += len(windows[shard]); len(windows[shard]) == windowSize {
			fullShards = append(fullShards, shard)
		}
	}
	for position, shard := range fullShards {
		if addedCount := (MaxPerBlock - dueCount) / (len(fullShards) - position); addedCount > 0 {
			if windows[shard], err = s.listDueEntries(shard, windowSize+addedCount); err != nil {
				return windows, 0, err
			}
			dueCount += len(windows[shard]) - windowSize
		}
	}
	return windows, dueCount, nil
}

// dueHold is what a validator remembers about an entry of a window, whoever owns its shard.
type dueHold struct {
	// firstSeenMs is the block time from which the validators derive the same transaction.
	firstSeenMs uint64
	// submittedAtMs is the block time of this validator's last submission, or 0.
	submittedAtMs uint64
}

// Expirer is one validator's record of the due holds. The zero value is ready to use.
type Expirer struct {
	holds map[hold.DeadlineEntry]dueHold
}

// BuildTransactions returns the expiries to submit after the block of state. Call it once for each block.
func (e *Expirer) BuildTransactions(state State) (protocol.Transactions, error) {
	windows, dueCount, err := state.listWindows()
	if err != nil {
		return nil, err
	}
	previous := e.holds
	e.holds = make(map[hold.DeadlineEntry]dueHold, dueCount)
	var selected []hold.DeadlineEntry
	var recordKeys protocol.KeyList
	for shard, window := range windows {
		isOwner := len(window) > 0 && state.ownsShard(shard, state.countOwners(dueCount))
		for _, entry := range window {
			due := previous[entry]
			if state.TimeMs > due.firstSeenMs+maxReuseMs {
				due = dueHold{firstSeenMs: state.TimeMs}
			}
			// A block that is not after the deadline may have failed the transaction.
			if isOwner && (due.submittedAtMs/termMs != state.TimeMs/termMs || state.TimeMs <= entry.DeadlineMs) {
				due.submittedAtMs, selected = state.TimeMs, append(selected, entry)
				record.AddStateKey(&recordKeys, &entry.Payer, entry.Series)
			}
			e.holds[entry] = due
		}
	}
	if len(selected) == 0 {
		return nil, nil
	}
	values, err := state.Reader.GetMany(recordKeys.ComputeKeys())
	if err != nil {
		return nil, fmt.Errorf("read the records of %d due holds: %w", len(selected), err)
	}
	transactions := make(protocol.Transactions, len(selected))
	for index, entry := range selected {
		if transactions[index], err = state.signExpiry(entry.Payer, values[index], e.holds[entry].firstSeenMs); err != nil {
			return nil, fmt.Errorf("hold of %s with deadline %d: %w", entry.Payer, entry.DeadlineMs, err)
		}
	}
	return transactions, nil
}
