package rules

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// StateChange is one transaction's write outside the system state. Before is nil if
// the key was absent, and After if it is deleted. Signals and governance have none.
type StateChange struct {
	Key           protocol.Hash
	Before, After []byte
}

// ComputeEffectsDigest hashes each key with the nonzero differences between
// the 16-byte words of After and Before. Hashing differences instead of values
// keeps one divergent transaction from changing the digests of all later
// transactions on the same account.
func ComputeEffectsDigest(changes []StateChange) protocol.EffectsDigest {
	var w codec.Writer
	for _, change := range changes {
		encodeStateChange(&w, &change.Key, change.Before, change.After)
	}
	hash := protocol.ComputeHash(protocol.DomainEffects, w)
	return protocol.EffectsDigest(hash[:])
}

func encodeStateChange(w *codec.Writer, key *protocol.Hash, before, after []byte) {
	w.Fixed(key[:])
	for offset := 0; offset < max(len(before), len(after)); offset += protocol.AmountSize {
		if difference, _ := readWord(after, offset).Sub(readWord(before, offset)); !difference.IsZero() {
			w.Uint8(uint8(1 + offset/protocol.AmountSize))
			difference.EncodeTo(w)
		}
	}
	w.Uint8(0)
}

// readWord returns the 16 bytes at offset of value padded with zeros.
func readWord(value []byte, offset int) protocol.Amount {
	if offset+protocol.AmountSize <= len(value) {
		return protocol.NewAmountFromBytes([protocol.AmountSize]byte(value[offset:]))
	}
	var word [protocol.AmountSize]byte
	copy(word[:], value[min(offset, len(value)):])
	return protocol.NewAmountFromBytes(word)
}

// DescribeKey names a key that the transaction accesses, for divergence reports.
func (r *Registry) DescribeKey(system *System, transaction *protocol.Transaction, key protocol.Hash) string {
	if instruction, refusal := r.decodeInstruction(system, transaction); refusal == nil {
		if keyIndex := slices.Index(ListKeys(instruction), key); keyIndex >= 0 {
			return instruction.DescribeKey(keyIndex)
		}
	}
	return "state key " + key.String()
}

// Account identifies the balance of one address in one asset.
type Account struct {
	Address protocol.Address
	Asset   protocol.AssetID
}

// AddKey adds the state key of the balance.
func (a *Account) AddKey(keys *protocol.KeyList) { keys.AddBalanceKey(&a.Address, a.Asset) }

func (a *Account) String() string {
	return fmt.Sprintf("balance of %s in asset %d", a.Address, a.Asset)
}
