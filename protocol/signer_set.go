package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// SignerSet is the authority over an account from protocol version 4: any Threshold
// of Keys. The zero value stands for the key from which the address is derived.
type SignerSet struct {
	Threshold uint8 `json:"threshold"`
	// Keys are in strictly ascending order.
	Keys []PublicKey `json:"keys"`
}

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// NewSignerSet returns a valid set. keys may be in any order.
func NewSignerSet(threshold int, keys ...PublicKey) (SignerSet, error) {
	if err := checkThreshold(threshold, len(keys)); err != nil {
		return SignerSet{}, err
	}
	set := SignerSet{Threshold: uint8(threshold), Keys: slices.SortedFunc(slices.Values(keys), compareKeys)}
	return set, set.Validate()
}

func checkThreshold(threshold, keyCount int) error {
	if keyCount < 1 || keyCount > MaxSigners {
		return fmt.Errorf("signer set has %d keys, expected 1 to %d", keyCount, MaxSigners)
	} else if threshold < 1 || threshold > keyCount {
		return fmt.Errorf("threshold is %d, expected 1 to the key count %d", threshold, keyCount)
	}
	return nil
}

func (s SignerSet) checkStructure() error {
	for index := 1; index < len(s.Keys); index++ {
		if compareKeys(s.Keys[index-1], s.Keys[index]) >= 0 {
			return fmt.Errorf("key %s is repeated or not in ascending order", s.Keys[index])
		}
	}
	return checkThreshold(int(s.Threshold), len(s.Keys))
}

// Validate checks the structure and each key. The rules check only the structure, because
// a key costs a scalar multiplication and a weak one harms only the account that names it.
func (s SignerSet) Validate() error {
	for _, key := range s.Keys {
		if err := key.Validate(); err != nil {
			return err
		}
	}
	return s.checkStructure()
}

// IsDefault reports whether the account has never set its signers.
func (s SignerSet) IsDefault() bool { return len(s.Keys) == 0 }

// HasMember reports whether key is one of the signers of account, whose set is s.
func (s SignerSet) HasMember(account Address, key PublicKey) bool {
	return slices.Contains(s.Keys, key) || s.IsDefault() && key.Address() == account
}

// Authorizes reports whether signers may act for account, whose set is s.
func (s SignerSet) Authorizes(account Address, signers []PublicKey) bool {
	if s.IsDefault() {
		return slices.ContainsFunc(signers, func(signer PublicKey) bool { return s.HasMember(account, signer) })
	}
	signedCount := 0
	for _, key := range s.Keys {
		if slices.Contains(signers, key) {
			signedCount++
		}
	}
	return signedCount >= int(s.Threshold)
}

func (s SignerSet) String() string {
	if s.IsDefault() {
		return "its original key"
	}
	return fmt.Sprintf("%d of the keys %s", s.Threshold, s.ListChecksummedKeys())
}

// ListChecksummedKeys returns Keys in the form to show to people.
func (s SignerSet) ListChecksummedKeys() (keys []ChecksummedKey) {
	for _, key := range s.Keys {
		keys = append(keys, ChecksummedKey(key))
	}
	return keys
}

// EncodeTo implements codec.Encoder.
func (s SignerSet) EncodeTo(w *codec.Writer) {
	w.Uint8(s.Threshold)
	writeSigners(w, s.Keys)
}

// ReadSignerSet decodes a SignerSet other than the default.
func ReadSignerSet(r *codec.Reader) SignerSet {
	set := SignerSet{Threshold: r.Uint8(), Keys: readSigners(r)}
	if err := set.checkStructure(); err != nil {
		r.Failf("%v", err)
	}
	return set
}

// DecodeSignerSet decodes the state value at ComputeSignersKey, which is nil for the default.
func DecodeSignerSet(value []byte) (SignerSet, error) {
	if value == nil {
		return SignerSet{}, nil
	}
	return codec.Decode(value, ReadSignerSet)
}

// SignersKeyPrefix starts the state key of every SignerSet. The sets thus share one small
// subtree, and finding that an account has none reads no page among the balances.
const SignersKeyPrefix = "\xff\xff\xff\xff"

// ComputeSignersKey returns the state key of an account's SignerSet.
func ComputeSignersKey(account Address) Hash { return ComputeStateKey(KeySigners, account[:]) }

// HasSignersPrefix reports whether key starts with SignersKeyPrefix, as one in 2^32 other keys does too.
func HasSignersPrefix(key *Hash) bool { return string(key[:len(SignersKeyPrefix)]) == SignersKeyPrefix }
