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
)

func computeStateKey(kind KeyKind, identifier []byte) Hash {
	preimage := [1 + HashSize + 4]byte{byte(kind)}
	return ComputeHash(DomainStateKey, append(preimage[:1], identifier...))
}

// ComputeBalanceKey returns the state key of a balance; see DecodeBalance.
func ComputeBalanceKey(address Address, asset AssetID) Hash {
	var identifier [HashSize + 4]byte
	copy(identifier[:], address[:])
	binary.BigEndian.PutUint32(identifier[HashSize:], uint32(asset))
	return computeStateKey(KeyBalance, identifier[:])
}

// ComputeSupplyKey returns the state key of an asset's supply; see DecodeSupply.
func ComputeSupplyKey(asset AssetID) Hash {
	return computeStateKey(KeySupply, binary.BigEndian.AppendUint32(nil, uint32(asset)))
}

// ComputeAssetKey returns the state key of an asset's definition; see DecodeAsset.
func ComputeAssetKey(asset AssetID) Hash {
	return computeStateKey(KeyAsset, binary.BigEndian.AppendUint32(nil, uint32(asset)))
}

// ComputeSignalKey returns the state key of a validator's latest Signal.
func ComputeSignalKey(validator PublicKey) Hash { return computeStateKey(KeySignal, validator[:]) }

// ComputeProposalKey returns the state key of an open Proposal.
func ComputeProposalKey(proposalID Hash) Hash { return computeStateKey(KeyProposal, proposalID[:]) }

// ComputeSystemKey returns the state key of a kind that has a single entry.
func ComputeSystemKey(kind KeyKind) Hash { return computeStateKey(kind, nil) }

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
