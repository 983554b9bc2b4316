package main

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	valueSize      = 16
	maxAmount      = 100_000_000
	openingBalance = 1_000_000 * maxAmount
	// groupSize accounts share one interval of the key space. Keys are random within
	// it, so leaves vary as with hashed keys, yet sorting needs only one group.
	groupSize = 5000
)

// deriveKey returns the key of an account. An index from accountCount onward gives
// a key that the initial state lacks.
func deriveKey(index, accountCount uint64) (key protocol.Hash) {
	random := rand.NewPCG(index, index)
	for offset := 0; offset < len(key); offset += 8 {
		binary.BigEndian.PutUint64(key[offset:], random.Uint64())
	}
	if index < accountCount {
		head, _ := bits.Div64(index/groupSize, random.Uint64(), (accountCount+groupSize-1)/groupSize)
		binary.BigEndian.PutUint64(key[:], head)
	}
	return key
}

// generateEntries streams the initial state in key order.
func generateEntries(accountCount uint64, reportProgress func(entryCount uint64)) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		value := binary.BigEndian.AppendUint64(make([]byte, valueSize-8), openingBalance)
		var group []trie.Entry
		for start := uint64(0); start < accountCount; start += groupSize {
			reportProgress(start)
			group = group[:0]
			for index := start; index < min(start+groupSize, accountCount); index++ {
				group = append(group, trie.Entry{Key: deriveKey(index, accountCount), Value: value})
			}
			slices.SortFunc(group, trie.CompareEntries)
			for _, entry := range group {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// transferGenerator draws the account indexes of one transfer.
type transferGenerator func(random *rand.Rand, accountCount uint64) [2]uint64

func findTransferGenerator(traffic string) (transferGenerator, error) {
	switch traffic {
	case "uniform":
		return func(random *rand.Rand, accountCount uint64) [2]uint64 {
			return [2]uint64{random.Uint64N(accountCount), random.Uint64N(accountCount)}
		}, nil
	case "zipf":
		return func(random *rand.Rand, accountCount uint64) [2]uint64 {
			return [2]uint64{drawZipfAccount(random, accountCount), drawZipfAccount(random, accountCount)}
		}, nil
	case "create":
		return func(random *rand.Rand, accountCount uint64) [2]uint64 {
			return [2]uint64{random.Uint64N(accountCount), random.Uint64() | 1<<63}
		}, nil
	}
	return nil, fmt.Errorf("-traffic is %q, expected uniform, zipf or create", traffic)
}

// drawZipfAccount draws a rank with probability near 1/rank, and scatters the ranks
// over the key space so that popular accounts share no leaf.
func drawZipfAccount(random *rand.Rand, accountCount uint64) uint64 {
	rank := uint64(math.Pow(float64(accountCount), random.Float64()))
	return rand.NewPCG(rank, rank).Uint64() % accountCount
}

// generateBlockKeys returns the distinct keys of the block at height.
func generateBlockKeys(c *configuration, height uint64) (keys []protocol.Hash) {
	random := rand.New(rand.NewPCG(c.seed, height))
	isListed := make(map[uint64]bool, 2*c.transferCount)
	for range c.transferCount {
		for _, index := range c.drawTransfer(random, c.accountCount) {
			if !isListed[index] {
				isListed[index], keys = true, append(keys, deriveKey(index, c.accountCount))
			}
		}
	}
	return keys
}

// buildWrites changes balances as transfers do from protocol version 2: a value
// grows to an amount and cumulative debits, and every other key is a sender's.
func buildWrites(keys []protocol.Hash, values [][]byte) []trie.Entry {
	writes, newValues := make([]trie.Entry, len(keys)), make([][2 * valueSize]byte, len(keys))
	for index, key := range keys {
		value, amount := newValues[index][:], 1+binary.BigEndian.Uint64(key[8:])%maxAmount
		copy(value, values[index])
		balance, debits := value[valueSize-8:], value[2*valueSize-8:]
		if index%2 == 0 && amount <= binary.BigEndian.Uint64(balance) {
			binary.BigEndian.PutUint64(debits, binary.BigEndian.Uint64(debits)+amount)
			amount = -amount
		}
		binary.BigEndian.PutUint64(balance, binary.BigEndian.Uint64(balance)+amount)
		writes[index] = trie.Entry{Key: key, Value: value}
	}
	return writes
}
