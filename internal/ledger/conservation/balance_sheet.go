package conservation

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// entry is a state entry that a transaction names.
type entry struct {
	kind              protocol.KeyKind
	isRead, isWritten bool
	asset             protocol.AssetID
	before, after     protocol.Amount
}

// balanceSheet holds the old and new amount of every entry that a list of transactions names.
type balanceSheet struct {
	// entries is indexed by keys.
	keys    *hashset.Set
	entries []entry
	// unrelatedWrites lists the written keys that no transaction names or that were never read.
	unrelatedWrites []protocol.Hash
	err             error
}

type namedKey struct {
	key   protocol.Hash
	kind  protocol.KeyKind
	asset protocol.AssetID
}

func newBalanceSheet(transactions protocol.Transactions) *balanceSheet {
	sheet := &balanceSheet{}
	namedKeys := make([]namedKey, 0, 3*len(transactions))
	for _, transaction := range transactions {
		decoded, err := payment.Decode(transaction.Body())
		if err != nil {
			sheet.err = err
		}
		for _, leg := range decoded.Legs {
			namedKeys = append(namedKeys, nameKey(leg.From, leg.Asset), nameKey(leg.To, leg.Asset))
		}
		if restriction := decoded.Restriction; restriction != nil && restriction.Holder != nil {
			namedKeys = append(namedKeys, nameKey(restriction.Holder, restriction.Asset))
		}
		if decoded.NewSigners != nil {
			namedKeys = append(namedKeys, namedKey{key: protocol.ComputeSignersKey(decoded.Account), kind: protocol.KeySigners})
		}
		if !decoded.Key.IsZero() {
			namedKeys = append(namedKeys, namedKey{key: keyed.ComputeStateKey(decoded.Account, decoded.Key), kind: protocol.KeyIdempotencyRange})
		}
	}
	sheet.keys, sheet.entries = hashset.New(len(namedKeys)), make([]entry, 0, len(namedKeys))
	for index, named := range namedKeys {
		if _, isAdded := sheet.keys.Insert(&namedKeys[index].key); isAdded {
			sheet.entries = append(sheet.entries, entry{kind: named.kind, asset: named.asset})
		}
	}
	return sheet
}

// nameKey returns one side of a leg: a balance, or the supply if address is nil.
func nameKey(address *protocol.Address, asset protocol.AssetID) namedKey {
	if address == nil {
		return namedKey{key: protocol.ComputeSupplyKey(asset), kind: protocol.KeySupply, asset: asset}
	}
	return namedKey{key: protocol.ComputeBalanceKey(*address, asset), kind: protocol.KeyBalance, asset: asset}
}

func (s *balanceSheet) recordRead(key *protocol.Hash, value []byte) {
	if index, isNamed := s.keys.FindIndex(key); isNamed {
		entry := &s.entries[index]
		entry.isRead, entry.before = true, s.decodeAmount(entry.kind, value)
	}
}

func (s *balanceSheet) recordWrite(key *protocol.Hash, value []byte) {
	if index, isNamed := s.keys.FindIndex(key); isNamed && s.entries[index].isRead {
		entry := &s.entries[index]
		entry.isWritten, entry.after = true, s.decodeAmount(entry.kind, value)
	} else {
		s.unrelatedWrites = append(s.unrelatedWrites, *key)
	}
}

func (s *balanceSheet) decodeAmount(kind protocol.KeyKind, value []byte) protocol.Amount {
	if kind != protocol.KeyBalance && kind != protocol.KeySupply {
		return protocol.Amount{}
	}
	amount, err := protocol.DecodeBalance(value)
	if err != nil {
		s.err = err
	}
	return amount
}

// total is the exact integer low + carry * 2^128.
type total struct {
	low   protocol.Amount
	carry int
}

func (t *total) addDifference(added, subtracted protocol.Amount) {
	var isInRange bool
	if t.low, isInRange = t.low.Add(added); !isInRange {
		t.carry++
	}
	if t.low, isInRange = t.low.Sub(subtracted); !isInRange {
		t.carry--
	}
}

// checkTotals returns an error unless each asset's balances changed by as much as its supply.
func (s *balanceSheet) checkTotals() error {
	if len(s.unrelatedWrites) > 0 {
		return errors.Join(s.err, fmt.Errorf("execution writes state key %s, which none of its transactions reads", s.unrelatedWrites[0]))
	}
	surpluses := map[protocol.AssetID]*total{}
	for _, entry := range s.entries {
		if !entry.isWritten {
			continue
		}
		surplus := surpluses[entry.asset]
		if surplus == nil {
			surplus = new(total)
			surpluses[entry.asset] = surplus
		}
		if entry.kind == protocol.KeySupply {
			surplus.addDifference(entry.before, entry.after)
		} else {
			surplus.addDifference(entry.after, entry.before)
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(surpluses)) {
		if surplus := *surpluses[asset]; surplus.carry < 0 {
			return fmt.Errorf("execution destroys units of asset %d: its balances change by less than its supply", asset)
		} else if surplus != (total{}) {
			return fmt.Errorf("execution creates units of asset %d: its balances change by more than its supply", asset)
		}
	}
	return s.err
}
