package genesis

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Balance is an opening balance.
type Balance struct {
	Address protocol.Address
	Asset   protocol.AssetID
	Amount  protocol.Amount
}

// NewBalanceEntry returns the state entry of an opening balance. It holds only
// the amount in every protocol version, because later fields are added on write.
func NewBalanceEntry(address protocol.Address, asset protocol.AssetID, amount protocol.Amount) trie.Entry {
	return trie.Entry{Key: protocol.ComputeBalanceKey(address, asset), Value: codec.Encode(amount)}
}

// Seal validates the document and sets StateRoot. computeRoot returns the root
// of systemEntries merged with the opening balances, which must sum to each
// asset's Supply.
func (d *Document) Seal(computeRoot func(systemEntries []trie.Entry) (protocol.Hash, error)) (err error) {
	if err := d.Validate(); err != nil {
		return err
	}
	d.StateRoot, err = computeRoot(d.SystemEntries())
	return err
}

// SealBalances is Seal for balances that fit in memory. It also sets each
// asset's Supply, and returns the whole state at height 0.
func (d *Document) SealBalances(balances []Balance) (state rules.MemoryState, err error) {
	if err := d.setSupplies(balances); err != nil {
		return nil, err
	}
	err = d.Seal(func(entries []trie.Entry) (protocol.Hash, error) {
		for _, balance := range balances {
			entries = append(entries, NewBalanceEntry(balance.Address, balance.Asset, balance.Amount))
		}
		if state = state.ApplyWrites(entries); len(state) != len(entries) {
			return protocol.Hash{}, errors.New("two opening balances have the same address and asset")
		}
		return state.ComputeRoot(), nil
	})
	return state, err
}

func (d *Document) setSupplies(balances []Balance) error {
	for index := range d.Assets {
		d.Assets[index].Supply = protocol.Amount{}
	}
	for index, balance := range balances {
		if uint64(balance.Asset) >= uint64(len(d.Assets)) {
			return fmt.Errorf("opening balance %d has undefined asset %d", index, balance.Asset)
		}
		asset := &d.Assets[balance.Asset]
		var ok bool
		if asset.Supply, ok = asset.Supply.Add(balance.Amount); !ok {
			return fmt.Errorf("supply of asset %s exceeds 128 bits at opening balance %d", asset.Code, index)
		}
	}
	return nil
}
