// Package model is the checker's reference ledger. It shares the formats of
// package protocol with the node, and no execution code: every operation is a
// list of postings, netted in arbitrary-precision integers.
package model

import (
	"bytes"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/cespare/xxhash/v2"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// word is a big-endian 128-bit integer.
type word [protocol.AmountSize]byte

// frozenCellSize is two words and the byte 1.
const frozenCellSize = 2*protocol.AmountSize + 1

// cell is a balance or a supply.
type cell struct {
	amount, debits word
	// wordCount is 0 if the cell is absent, 1 without debits and 2 with them.
	wordCount uint8
	isFrozen  bool
}

// openingBalance identifies its key by a prefix, which saves a third of the memory.
type openingBalance struct{ keyPrefix, amount word }

// Asset is an asset at genesis.
type Asset struct {
	Issuer protocol.Address
	Supply protocol.Amount
}

// Digest is an order-independent checksum of all balances and supplies, with
// which a model and a state on different machines are compared. It detects
// defects, not forgery.
type Digest uint64

// systemKeys are the only other keys whose values can be one or two words long.
var systemKeys = func() (keys []protocol.Hash) {
	for kind := protocol.KeyRules; kind <= protocol.KeyProposalIDs; kind++ {
		keys = append(keys, protocol.ComputeSystemKey(kind))
	}
	return append(keys, protocol.ComputeSystemKey(protocol.KeyPausedAssets))
}()

// ComputeEntryDigest returns the term that a state entry adds to a Digest, which
// is 0 unless the entry is a signer set, an entry of payment records, a balance, a supply or a key range of the same size.
// A scan of a state cannot tell the last three apart, because their keys are hashes.
func ComputeEntryDigest(key protocol.Hash, value []byte) Digest {
	hasCellSize := len(value) == protocol.AmountSize || len(value) == 2*protocol.AmountSize || len(value) == frozenCellSize
	if !hasCellSize && !protocol.HasSignersPrefix(&key) && !isRecordsEntry(key, value) || slices.Contains(systemKeys, key) {
		return 0
	}
	input := make([]byte, 0, protocol.HashSize+frozenCellSize)
	return Digest(xxhash.Sum64(append(append(input, key[:]...), value...)))
}

func (c cell) computeDigest(key protocol.Hash) Digest {
	value := [frozenCellSize]byte{frozenCellSize - 1: 1}
	copy(value[:], c.amount[:])
	copy(value[protocol.AmountSize:], c.debits[:])
	if c.isFrozen {
		return ComputeEntryDigest(key, value[:])
	}
	return ComputeEntryDigest(key, value[:c.wordCount*protocol.AmountSize])
}

// Ledger holds every balance, supply, key range, payment record and signer set in memory.
type Ledger struct {
	assets       []Asset
	opening      []openingBalance
	written      map[protocol.Hash]cell
	keyRanges    map[protocol.Hash]keyRange
	signerSets   map[protocol.Address]protocol.SignerSet
	pausedAssets map[protocol.AssetID]bool
	records      map[locator]paymentRecord
	accountFlags map[protocol.Address]byte
	policy       paymentPolicy
	digest       Digest
	// governance is nil until NewGovernance.
	governance *Governance
}

// NewLedger returns the ledger at genesis. balances must be sorted by key.
// fillerBalances, which may be nil, count toward the supply and the digest, but
// are not retained, so no transaction may use them.
func NewLedger(assets []Asset, balances, fillerBalances iter.Seq2[trie.Entry, error]) (*Ledger, error) {
	l := &Ledger{
		assets: assets, written: map[protocol.Hash]cell{}, keyRanges: map[protocol.Hash]keyRange{},
		signerSets: map[protocol.Address]protocol.SignerSet{}, pausedAssets: map[protocol.AssetID]bool{},
		records: map[locator]paymentRecord{}, accountFlags: map[protocol.Address]byte{}, policy: paymentPolicy{retentionMs: defaultRetentionMs},
	}
	var totalSupply, totalBalance big.Int
	for index, asset := range assets {
		supply := asset.Supply.BigInt()
		totalSupply.Add(&totalSupply, supply)
		l.replaceCell(protocol.ComputeSupplyKey(protocol.AssetID(index)), cell{}, cell{amount: truncateToWord(supply), wordCount: 1})
	}
	err := l.addBalances(balances, &totalBalance, true)
	if err == nil && fillerBalances != nil {
		err = l.addBalances(fillerBalances, &totalBalance, false)
	}
	if err != nil {
		return nil, err
	}
	if totalBalance.Cmp(&totalSupply) != 0 {
		return nil, fmt.Errorf("opening balances sum to %s, expected the total genesis supply %s", &totalBalance, &totalSupply)
	}
	return l, nil
}

func (l *Ledger) addBalances(balances iter.Seq2[trie.Entry, error], total *big.Int, shouldRetain bool) error {
	var amount big.Int
	for entry, err := range balances {
		if err != nil {
			return fmt.Errorf("read opening balances: %w", err)
		}
		if len(entry.Value) != protocol.AmountSize {
			return fmt.Errorf("opening balance %s has %d bytes, expected %d", entry.Key, len(entry.Value), protocol.AmountSize)
		}
		if shouldRetain {
			l.opening = append(l.opening, openingBalance{keyPrefix: word(entry.Key[:]), amount: word(entry.Value)})
		}
		l.digest += ComputeEntryDigest(entry.Key, entry.Value)
		total.Add(total, amount.SetBytes(entry.Value))
	}
	return nil
}

// Digest returns the digest of the current state.
func (l *Ledger) Digest() Digest { return l.digest }

// GetAmount returns the balance or supply at key.
func (l *Ledger) GetAmount(key protocol.Hash) protocol.Amount {
	return protocol.NewAmountFromBytes(l.getCell(key).amount)
}

func (l *Ledger) getCell(key protocol.Hash) cell {
	if written, found := l.written[key]; found {
		return written
	}
	index, found := slices.BinarySearchFunc(l.opening, word(key[:]), func(balance openingBalance, prefix word) int {
		return bytes.Compare(balance.keyPrefix[:], prefix[:])
	})
	if !found {
		return cell{}
	}
	return cell{amount: l.opening[index].amount, wordCount: 1}
}

func (l *Ledger) replaceCell(key protocol.Hash, before, after cell) {
	l.written[key] = after
	l.digest += after.computeDigest(key) - before.computeDigest(key)
}

// truncateToWord returns a non-negative value below 2^256 modulo 2^128.
func truncateToWord(value *big.Int) word {
	var encoded [2 * protocol.AmountSize]byte
	return word(value.FillBytes(encoded[:])[protocol.AmountSize:])
}
