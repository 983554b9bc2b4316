package protocol

import (
	"encoding/binary"
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

// KeyKind is the first byte of the preimage of a state key.
type KeyKind uint8

// The kinds of state keys. Values are frozen. From KeyRules to KeyProposalIDs,
// each kind has a single entry, at ComputeSystemKey.
const (
	KeyBalance        KeyKind = 1
	KeySupply         KeyKind = 2
	KeyAsset          KeyKind = 3
	KeySignal         KeyKind = 4
	KeyProposal       KeyKind = 5
	KeyRules          KeyKind = 6
	KeySchedule       KeyKind = 7
	KeyParameters     KeyKind = 8
	KeyValidators     KeyKind = 9
	KeyNextValidators KeyKind = 10
	KeyAssetCount     KeyKind = 11
	KeyProposalIDs    KeyKind = 12
	// KeyIdempotencyRange and KeySigners exist from protocol version 4.
	KeyIdempotencyRange KeyKind = 13
	KeySigners          KeyKind = 14
	// KeyPausedAssets has at most one entry, an AssetSet at ComputeSystemKey, from protocol version 4.
	KeyPausedAssets KeyKind = 15
	// KeyProposerRecord has at most one entry, at ComputeSystemKey, from protocol version 4.
	KeyProposerRecord KeyKind = 20
	// KeyGovernanceAccounts has at most one entry, at ComputeSystemKey, from protocol version 5.
	KeyGovernanceAccounts KeyKind = 21
	// KeyAccountFlags exists from protocol version 6.
	KeyAccountFlags KeyKind = 22
	// KeyPaymentPolicy has at most one entry, at ComputeSystemKey, from protocol version 6.
	KeyPaymentPolicy KeyKind = 23
	// KeyHoldDeadline exists from protocol version 6.
	KeyHoldDeadline KeyKind = 24
)

// accountFlagsKeyPrefix starts every key of KeyAccountFlags. Each payment with an ID reads
// one, and a subtree of their own stays cached where pages among the balances would not.
const accountFlagsKeyPrefix = "\xff\xff\xff\xfe"

// IsAccountSettingsKey reports whether key lies at the end of the state, among the deadlines of holds and the flags and signers of all accounts.
func IsAccountSettingsKey(key *Hash) bool {
	return string(key[:len(DeadlineKeyPrefix)]) >= DeadlineKeyPrefix
}

// RecordKeySuffix ends the state key of every payment record, from protocol version 6. Any
// other key ends with 16 bytes of a hash, so a scan recognizes records, and pruning deletes no balance.
const RecordKeySuffix = "payment record\x00\x06"

// keyPreimage is a KeyKind followed by an identifier.
type keyPreimage struct {
	bytes [63]byte
	size  uint8
	// isRecord replaces the end of the key by RecordKeySuffix, and isHeld by heldKeySuffix.
	isRecord, isHeld bool
}

func (p *keyPreimage) encode(kind KeyKind, identifier [][]byte) {
	p.bytes[0], p.size = byte(kind), 1
	for _, part := range identifier {
		p.size += uint8(copy(p.bytes[p.size:][:len(part)], part))
	}
}

func (p *keyPreimage) getBytes() []byte { return p.bytes[:p.size] }

// convertToKey turns the hash of the preimage into its key.
func (p *keyPreimage) convertToKey(hash *Hash) {
	switch kind := KeyKind(p.bytes[0]); {
	case kind == KeySigners:
		copy(hash[:], SignersKeyPrefix)
	case kind == KeyAccountFlags:
		copy(hash[:], accountFlagsKeyPrefix)
	case kind == KeyHoldDeadline:
		convertToDeadlineKey(hash, p.bytes[1:])
	case p.isHeld:
		*hash = FindHeldKey(*hash)
	case p.isRecord:
		copy(hash[HashSize-len(RecordKeySuffix):], RecordKeySuffix)
	}
}

// ComputeStateKey returns the state key whose identifier is the concatenation of at most 62 bytes.
func ComputeStateKey(kind KeyKind, identifier ...[]byte) Hash {
	var preimage keyPreimage
	preimage.encode(kind, identifier)
	key := ComputeHash(DomainStateKey, preimage.getBytes())
	preimage.convertToKey(&key)
	return key
}

func encodeAssetID(asset AssetID) *[4]byte {
	var encoded [4]byte
	binary.BigEndian.PutUint32(encoded[:], uint32(asset))
	return &encoded
}

// ComputeBalanceKey returns the state key of a balance; see DecodeBalance.
func ComputeBalanceKey(address Address, asset AssetID) Hash {
	return ComputeStateKey(KeyBalance, address[:], encodeAssetID(asset)[:])
}

// ComputeSupplyKey returns the state key of an asset's supply; see DecodeSupply.
func ComputeSupplyKey(asset AssetID) Hash { return ComputeStateKey(KeySupply, encodeAssetID(asset)[:]) }

// ComputeAssetKey returns the state key of an asset's definition; see DecodeAsset.
func ComputeAssetKey(asset AssetID) Hash { return ComputeStateKey(KeyAsset, encodeAssetID(asset)[:]) }

// ComputeSignalKey returns the state key of a validator's latest Signal.
func ComputeSignalKey(validator PublicKey) Hash { return ComputeStateKey(KeySignal, validator[:]) }

// ComputeProposalKey returns the state key of an open Proposal.
func ComputeProposalKey(proposalID Hash) Hash { return ComputeStateKey(KeyProposal, proposalID[:]) }

// ComputeSystemKey returns the state key of a kind that has a single entry.
func ComputeSystemKey(kind KeyKind) Hash { return ComputeStateKey(kind) }

// DecodeBalance returns the amount in a balance's state value: its first 16
// bytes in every protocol version. An absent (nil) value is 0.
func DecodeBalance(value []byte) (Amount, error) {
	if value == nil {
		return Amount{}, nil
	}
	if len(value) < AmountSize {
		return Amount{}, fmt.Errorf("%w: balance has %d bytes, expected at least %d", codec.ErrMalformed, len(value), AmountSize)
	}
	return NewAmountFromBytes([AmountSize]byte(value)), nil
}

// DecodeSupply decodes the state value of a supply. An absent (nil) value is 0.
func DecodeSupply(value []byte) (Amount, error) {
	if value == nil {
		return Amount{}, nil
	}
	return codec.Decode(value, ReadAmount)
}

// DecodeAsset decodes the state value of an asset's definition.
func DecodeAsset(value []byte) (Asset, error) { return codec.Decode(value, ReadAsset) }
