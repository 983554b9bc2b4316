package conservation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// entry is a state entry that a transaction names.
type entry struct {
	// kind may be 0 for an entry that holds no amount.
	kind  protocol.KeyKind
	asset protocol.AssetID
	// readNumber is 1 plus an index in readAmounts, or 0.
	readNumber uint32
}

// balanceSheet sums the changes to the entries that a list of transactions names.
type balanceSheet struct {
	// entries is indexed by keys.
	keys        *hashset.Set
	entries     []entry
	readAmounts []protocol.Amount
	// lastIndex is the last result of findIndex. hasSignersPrefix is set if any key has that prefix.
	lastIndex        uint32
	hasSignersPrefix bool
	// surpluses holds the change of each asset's balances, less that of its supply.
	surpluses map[protocol.AssetID]*total
	// unrelatedWrites lists the written keys that no transaction names or that were never read.
	unrelatedWrites []protocol.Hash
	err             error
}

// namedEntries lists, with repetitions, the entries that consecutive transactions name.
type namedEntries struct {
	// entries parallels keys.
	keys    []protocol.Hash
	entries []entry
	err     error
}

// partSize transactions outweigh starting a goroutine.
const partSize = 2048

func newBalanceSheet(transactions protocol.Transactions) *balanceSheet {
	groups := slices.Collect(slices.Chunk(transactions, partSize))
	parts := make([]namedEntries, len(groups))
	_ = parallel.ForEachRange(len(parts), 1, func(start, end int) error {
		for index := start; index < end; index++ {
			parts[index].nameTransactions(groups[index])
		}
		return nil
	})
	keyCount := 0
	for _, part := range parts {
		keyCount += len(part.keys)
	}
	sheet := &balanceSheet{keys: hashset.New(keyCount), entries: make([]entry, 0, keyCount), surpluses: map[protocol.AssetID]*total{}}
	for _, part := range parts {
		sheet.err = cmp.Or(part.err, sheet.err)
		for position, index := range sheet.keys.InsertAll(part.keys) {
			if int(index) == len(sheet.entries) {
				sheet.entries = append(sheet.entries, part.entries[position])
				sheet.hasSignersPrefix = sheet.hasSignersPrefix || protocol.HasSignersPrefix(&part.keys[position])
			}
		}
	}
	sheet.readAmounts = make([]protocol.Amount, 0, len(sheet.entries))
	return sheet
}

func (s *namedEntries) nameTransactions(transactions protocol.Transactions) {
	keyCount := 2 * len(transactions)
	if transactions[0].Format().Version >= record.Version {
		keyCount += len(transactions)
	}
	var decoder payment.Decoder
	var keyList protocol.KeyList
	keyList.Grow(keyCount)
	s.entries = make([]entry, 0, keyCount)
	for index, signer := range transactions.SignerAddresses() {
		decoded, err := decoder.DecodePayload(transactions[index].Format(), transactions[index].Payload(), signer)
		if err != nil {
			s.err = err
		}
		s.nameEntries(&keyList, &decoded)
		if transactions[index].Format().Version >= record.Version && err == nil {
			s.nameRecordEntries(&keyList, transactions[index], &decoded)
		}
	}
	s.keys = keyList.ComputeKeys()
}

// nameEntries appends an entry, and adds its key, for everything that decoded may write.
func (s *namedEntries) nameEntries(keys *protocol.KeyList, decoded *payment.Payment) {
	if decoded.Hold != nil {
		s.nameHoldEntries(keys, decoded)
		return
	}
	for _, leg := range decoded.Legs {
		s.nameAmount(keys, leg.From, leg.Asset)
		s.nameAmount(keys, leg.To, leg.Asset)
	}
	if restriction := decoded.Restriction; restriction != nil && restriction.Holder != nil {
		s.nameAmount(keys, restriction.Holder, restriction.Asset)
	}
	if decoded.NewSigners != nil {
		keys.AddSignersKey(&decoded.Account)
		s.entries = append(s.entries, entry{kind: protocol.KeySigners})
	}
	if !decoded.Key.IsZero() && decoded.ID == "" {
		keyed.AddStateKey(keys, &decoded.Account, decoded.Key)
		s.entries = append(s.entries, entry{kind: protocol.KeyIdempotencyRange})
	}
}

// nameHoldEntries counts the held amount as a balance. It follows the order of the writes, which findIndex prefers.
func (s *namedEntries) nameHoldEntries(keys *protocol.KeyList, decoded *payment.Payment) {
	held := decoded.Hold
	s.nameAmount(keys, &held.Payer, held.Asset)
	keys.AddHeldKey(&held.Payer, held.Asset)
	(&hold.DeadlineEntry{DeadlineMs: held.DeadlineMs, Payer: held.Payer, Series: decoded.Key.Series}).AddKey(keys)
	record.AddStateKey(keys, &held.Payer, decoded.Key.Series)
	s.entries = append(s.entries, entry{kind: protocol.KeyBalance, asset: held.Asset}, entry{}, entry{})
	if decoded.Kind == payment.KindSettle {
		s.nameAmount(keys, &held.Payee, held.Asset)
	}
}

// nameRecordEntries names what only a format of version 6 may write. None of it holds money.
func (s *namedEntries) nameRecordEntries(keys *protocol.KeyList, transaction *protocol.Transaction, decoded *payment.Payment) {
	switch {
	case decoded.Hold != nil: // nameHoldEntries has named its record.
	case decoded.Original != nil:
		record.AddStateKey(keys, &decoded.Account, decoded.Key.Series)
		record.AddStateKey(keys, decoded.Legs[0].To, record.DeriveKey(decoded.Original.ID).Series)
	case decoded.ID != "":
		record.AddStateKey(keys, &decoded.Account, decoded.Key.Series)
	case !decoded.Key.IsZero() && decoded.Kind == "settlement":
		for _, leg := range decoded.Legs {
			keyed.AddStateKey(keys, leg.From, decoded.Key)
		}
	case decoded.Migration != nil:
		record.AddFlagsKey(keys, &decoded.Account)
		for _, series := range decoded.Migration.PaidSeries {
			keyed.AddStateKey(keys, &decoded.Account, protocol.IdempotencyKey{Series: series})
		}
	case decoded.Kind == "prune":
		for _, locator := range record.ReadPrune(codec.NewReader(transaction.Payload())).Records {
			keys.AddComputedKey(locator.StateKey())
		}
	}
	if transaction.Format().Kind == account.KindDelegated {
		for _, delegate := range record.ListDelegates(transaction, nil) {
			record.AddFlagsKey(keys, &delegate)
		}
	}
	for len(s.entries) < keys.Len() {
		s.entries = append(s.entries, entry{})
	}
}

// nameAmount names one side of a leg: a balance, or the supply if address is nil.
func (s *namedEntries) nameAmount(keys *protocol.KeyList, address *protocol.Address, asset protocol.AssetID) {
	if address == nil {
		keys.AddSupplyKey(asset)
		s.entries = append(s.entries, entry{kind: protocol.KeySupply, asset: asset})
	} else {
		keys.AddBalanceKey(address, asset)
		s.entries = append(s.entries, entry{kind: protocol.KeyBalance, asset: asset})
	}
}

// findIndex rarely needs the hash table, because reads and writes mostly follow the order of the transactions.
func (s *balanceSheet) findIndex(key *protocol.Hash) (index uint32, isNamed bool) {
	if keys := s.keys.Hashes(); int(s.lastIndex)+1 < len(keys) && keys[s.lastIndex+1] == *key {
		index, isNamed = s.lastIndex+1, true
	} else if s.hasSignersPrefix || !protocol.HasSignersPrefix(key) {
		index, isNamed = s.keys.FindIndex(key)
	}
	if isNamed {
		s.lastIndex = index
	}
	return index, isNamed
}

func (s *balanceSheet) recordRead(key *protocol.Hash, value []byte) {
	if index, isNamed := s.findIndex(key); isNamed {
		entry := &s.entries[index]
		s.readAmounts = append(s.readAmounts, s.decodeAmount(entry.kind, value))
		entry.readNumber = uint32(len(s.readAmounts))
	}
}

func (s *balanceSheet) recordWrite(key *protocol.Hash, value []byte) {
	index, isNamed := s.findIndex(key)
	if !isNamed || s.entries[index].readNumber == 0 {
		s.unrelatedWrites = append(s.unrelatedWrites, *key)
		return
	}
	entry := s.entries[index]
	before, after, surplus := &s.readAmounts[entry.readNumber-1], s.decodeAmount(entry.kind, value), s.surpluses[entry.asset]
	if surplus == nil {
		surplus = new(total)
		s.surpluses[entry.asset] = surplus
	}
	if entry.kind == protocol.KeySupply {
		surplus.addDifference(*before, after)
	} else {
		surplus.addDifference(after, *before)
	}
	*before = after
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
	for _, asset := range slices.Sorted(maps.Keys(s.surpluses)) {
		if surplus := *s.surpluses[asset]; surplus.carry < 0 {
			return fmt.Errorf("execution destroys units of asset %d: its balances change by less than its supply", asset)
		} else if surplus != (total{}) {
			return fmt.Errorf("execution creates units of asset %d: its balances change by more than its supply", asset)
		}
	}
	return s.err
}
