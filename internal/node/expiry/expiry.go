// Package expiry selects the due holds that a validator releases.
//
// The deadline entries of the state form shards, each in the order of its deadlines. For a term of a few seconds, each
// shard has two pseudorandom validators, and both submit its oldest due holds. Their transactions are identical, so a block
// has each only once. A shard is thus delayed only while both are faulty, and nobody needs to detect a fault.
// No result of a block depends on this package. journal/holds.md compares the alternatives.
package expiry

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

const (
	// windowSize bounds the unreleased holds of a shard that have been submitted. A later one follows only once the
	// committed state lacks an earlier one, so MaxPerBlock holds for any number of validators and any block interval.
	windowSize = 128
	// MaxPerBlock bounds the holds that correct validators release in one block.
	MaxPerBlock = windowSize * protocol.DeadlineShardCount

	termMs = 5000
	// retryDelayMs is the block time, beyond one block interval, after which a transaction counts as lost.
	retryDelayMs = 2000
	// expiryStepMs is how long the validators derive the same expiry for the transaction of an overdue hold.
	expiryStepMs = 60_000
)

// getSigningKey returns a key that everyone knows. An expiry needs no authority, only the envelope needs a signature. One key
// makes the transactions of all validators identical, and spares the signer of the voting key a request for each hold.
var getSigningKey = sync.OnceValue(func() *protocol.PrivateKey {
	return protocol.NewKeyFromSeed([32]byte([]byte("nerova public key for expiry 006")))
})

// State is the committed state after one block.
type State struct {
	Genesis                 protocol.Hash
	TimeMs, BlockIntervalMs uint64
	// ValidatorIndex is that of this node among ValidatorCount.
	ValidatorIndex, ValidatorCount int
	Reader                         rules.StateReader
	// ListEntries iterates in key order over the entries under prefix.
	ListEntries func(prefix trie.Prefix) iter.Seq2[trie.Entry, error]
}

func (s *State) ownsShard(shard int) bool {
	// The output of PCG is the same in every release.
	random, count := rand.NewPCG(s.TimeMs/termMs, uint64(shard)), uint64(s.ValidatorCount)
	first := random.Uint64() % count
	second := (first + 1 + random.Uint64()%max(1, count-1)) % count
	return uint64(s.ValidatorIndex) == first || uint64(s.ValidatorIndex) == second
}

// predictNextTimeMs returns a time that the next block rarely precedes. No later block can settle a
// hold with an earlier deadline, so the first block after a deadline can already release the funds.
func (s *State) predictNextTimeMs() uint64 { return s.TimeMs + max(1, s.BlockIntervalMs*9/10) }

// listDueEntries returns the oldest due entries of shard.
func (s *State) listDueEntries(shard int) (entries []hold.DeadlineEntry, _ error) {
	for stored, err := range s.ListEntries(hold.NewShardPrefix(shard)) {
		if err != nil || len(entries) == windowSize || protocol.ReadKeyDeadlineMs(&stored.Key) >= s.predictNextTimeMs() {
			return entries, err
		}
		if entry, isDeadline := hold.DecodeDeadlineEntry(stored); isDeadline {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// Expirer is one validator's record of its recent submissions. The zero value is ready to use.
type Expirer struct {
	// submittedAtMs has a block time for each due entry of the validator's shards.
	submittedAtMs map[hold.DeadlineEntry]uint64
}

// BuildTransactions returns the expiries to submit after the block of state. Call it once for each block.
func (e *Expirer) BuildTransactions(state State) ([][]byte, error) {
	previous := e.submittedAtMs
	e.submittedAtMs = map[hold.DeadlineEntry]uint64{}
	var selected []hold.DeadlineEntry
	var recordKeys protocol.KeyList
	for shard := range protocol.DeadlineShardCount {
		if !state.ownsShard(shard) {
			continue
		}
		entries, err := state.listDueEntries(shard)
		if err != nil {
			return nil, fmt.Errorf("read the deadlines of shard %d: %w", shard, err)
		}
		for _, entry := range entries {
			// If a block came earlier than predicted, it may have failed the transaction.
			if timeMs, isSubmitted := previous[entry]; isSubmitted && state.TimeMs > entry.DeadlineMs && state.TimeMs < timeMs+state.BlockIntervalMs+retryDelayMs {
				e.submittedAtMs[entry] = timeMs
				continue
			}
			e.submittedAtMs[entry], selected = state.TimeMs, append(selected, entry)
			record.AddStateKey(&recordKeys, &entry.Payer, entry.Series)
		}
	}
	if len(selected) == 0 {
		return nil, nil
	}
	values, err := state.Reader.GetMany(recordKeys.ComputeKeys())
	if err != nil {
		return nil, fmt.Errorf("read the records of %d due holds: %w", len(selected), err)
	}
	transactions := make([][]byte, len(selected))
	for index, entry := range selected {
		_, isRetry := previous[entry]
		if transactions[index], err = state.signExpiry(entry.Payer, values[index], isRetry); err != nil {
			return nil, fmt.Errorf("hold of %s with deadline %d: %w", entry.Payer, entry.DeadlineMs, err)
		}
	}
	return transactions, nil
}

// signExpiry gives a retry a random nonce, because anyone can use up the predictable ID by submitting it just before the deadline.
func (s *State) signExpiry(payer protocol.Address, recordValue []byte, isRetry bool) ([]byte, error) {
	stored, err := record.Decode(recordValue)
	if err != nil {
		return nil, err
	}
	var operation hold.Expire
	if operation.Hold, err = hold.DecodeContents(payer, stored.HoldContents); err != nil {
		return nil, err
	}
	var nonce uint64
	if isRetry {
		nonce = rand.Uint64()
	}
	overdueMs := s.TimeMs - min(s.TimeMs, operation.Hold.DeadlineMs)
	expiryMs, key := operation.ComputeMinExpiryMs()+overdueMs/expiryStepMs*expiryStepMs, getSigningKey()
	transaction, err := protocol.NewBody(s.Genesis, expiryMs, nonce, operation, key.PublicKey()).Sign(key)
	if err != nil {
		return nil, err
	}
	return transaction.Bytes(), nil
}
