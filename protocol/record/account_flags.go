package record

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// AccountFlags is the state value at ComputeFlagsKey. A flag is never cleared.
type AccountFlags uint8

// The flags. Values are frozen.
const (
	// FlagMigrated means that the account has migrated; see also protocol.PaymentPolicy.HasOnlyRecords.
	FlagMigrated AccountFlags = 1 << iota
	// FlagDelegate means that the key from which the address is derived has signed for another account.
	FlagDelegate
)

// DecodeAccountFlags decodes the state value at ComputeFlagsKey, which is nil if absent.
func DecodeAccountFlags(value []byte) (AccountFlags, error) {
	if value == nil {
		return 0, nil
	}
	if len(value) != 1 || value[0] == 0 || AccountFlags(value[0]) > FlagMigrated|FlagDelegate {
		return 0, fmt.Errorf("%w: account flags are %x, expected one byte from 1 to %d", codec.ErrMalformed, value, FlagMigrated|FlagDelegate)
	}
	return AccountFlags(value[0]), nil
}

// ComputeFlagsKey returns the state key of the AccountFlags of address.
func ComputeFlagsKey(address protocol.Address) protocol.Hash {
	return protocol.ComputeStateKey(protocol.KeyAccountFlags, address[:])
}

// AddFlagsKey adds ComputeFlagsKey(address) to keys.
func AddFlagsKey(keys *protocol.KeyList, address *protocol.Address) {
	keys.AddKey(protocol.KeyAccountFlags, address[:])
}

// ListDelegates returns the distinct addresses of the signers of transaction that are none of its accounts.
func ListDelegates(transaction *protocol.Transaction, accounts []protocol.Address) (delegates []protocol.Address) {
	for index := range transaction.SignerCount() {
		if address := transaction.Signer(index).Address(); !slices.Contains(accounts, address) && !slices.Contains(delegates, address) {
			delegates = append(delegates, address)
		}
	}
	return delegates
}
