package rules

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Effect is one transaction's write outside the system state. Before is nil if
// the key was absent. Signals and governance have no effects.
type Effect struct {
	Key           protocol.Hash
	Before, After []byte
}

// ComputeEffectsDigest hashes each key with the nonzero differences between
// the 16-byte words of After and Before. Hashing differences instead of values
// keeps one divergent transaction from changing the digests of all later
// transactions on the same account.
func ComputeEffectsDigest(effects []Effect) protocol.EffectsDigest {
	return hashEffects(new(codec.Writer), effects)
}

// hashEffects overwrites w, which lets a loop reuse one buffer.
func hashEffects(w *codec.Writer, effects []Effect) protocol.EffectsDigest {
	*w = (*w)[:0]
	for _, effect := range effects {
		effect.Key.EncodeTo(w)
		for offset := 0; offset < max(len(effect.Before), len(effect.After)); offset += protocol.AmountSize {
			if difference, _ := readWord(effect.After, offset).Sub(readWord(effect.Before, offset)); !difference.IsZero() {
				w.Uint8(uint8(1 + offset/protocol.AmountSize))
				difference.EncodeTo(w)
			}
		}
		w.Uint8(0)
	}
	hash := protocol.ComputeHash(protocol.DomainEffects, *w)
	return protocol.EffectsDigest(hash[:])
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
		if keyIndex := slices.Index(instruction.AppendKeys(nil), key); keyIndex >= 0 {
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

// ComputeKey returns the state key of the balance.
func (a Account) ComputeKey() protocol.Hash { return protocol.ComputeBalanceKey(a.Address, a.Asset) }

func (a Account) String() string { return fmt.Sprintf("balance of %s in asset %d", a.Address, a.Asset) }
