package protocol

import (
	"iter"
	"slices"
)

// derivationBatchSize hashes are computed together. Their inputs fit the L1 cache.
const derivationBatchSize = 64

// KeyList derives state keys in batches, which is about three times as fast as one at a time.
// The zero value is an empty list.
type KeyList struct {
	keys []Hash
	// preimages holds the added keys that are not in keys yet.
	preimages []keyPreimage
}

// Grow reserves space for count more keys.
func (l *KeyList) Grow(count int) { l.keys = slices.Grow(l.keys, len(l.preimages)+count) }

// Len returns the number of added keys.
func (l *KeyList) Len() int { return len(l.keys) + len(l.preimages) }

// AddBalanceKey adds ComputeBalanceKey(address, asset).
func (l *KeyList) AddBalanceKey(address *Address, asset AssetID) {
	l.AddKey(KeyBalance, address[:], encodeAssetID(asset)[:])
}

// AddSupplyKey adds ComputeSupplyKey(asset).
func (l *KeyList) AddSupplyKey(asset AssetID) { l.AddKey(KeySupply, encodeAssetID(asset)[:]) }

// AddSignersKey adds ComputeSignersKey(account).
func (l *KeyList) AddSignersKey(account *Address) { l.AddKey(KeySigners, account[:]) }

// AddKey adds ComputeStateKey(kind, identifier...).
func (l *KeyList) AddKey(kind KeyKind, identifier ...[]byte) {
	if len(l.preimages) == derivationBatchSize {
		l.ComputeKeys()
	}
	l.preimages = append(l.preimages, keyPreimage{})
	l.preimages[len(l.preimages)-1].encode(kind, identifier)
}

// AttachRecordSuffix replaces the end of a key by RecordKeySuffix. It must directly follow the AddKey of that key.
func (l *KeyList) AttachRecordSuffix() { l.preimages[len(l.preimages)-1].isRecord = true }

// AddComputedKey adds a key that needs no derivation.
func (l *KeyList) AddComputedKey(key Hash) {
	if len(l.preimages) > 0 {
		l.ComputeKeys()
	}
	l.keys = append(l.keys, key)
}

// ComputeKeys returns all added keys in order.
func (l *KeyList) ComputeKeys() []Hash {
	var messages [derivationBatchSize][]byte
	for index := range len(l.preimages) {
		messages[index] = l.preimages[index].getBytes()
	}
	l.Grow(0)
	added := l.keys[len(l.keys):l.Len()]
	ComputeHashes(DomainStateKey, messages[:len(added)], added)
	for index := range added {
		l.preimages[index].convertToKey(&added[index])
	}
	l.keys, l.preimages = l.keys[:l.Len()], l.preimages[:0]
	return l.keys
}

// SignerAddresses iterates over the index of each transaction and the address of its first signer.
func (list Transactions) SignerAddresses() iter.Seq2[int, Address] {
	return func(yield func(int, Address) bool) {
		var signers [derivationBatchSize][]byte
		var addresses [derivationBatchSize]Hash
		for start := 0; start < len(list); start += derivationBatchSize {
			batch := list[start:min(start+derivationBatchSize, len(list))]
			for index, transaction := range batch {
				signers[index] = transaction.encoded[signersOffset:][:signerSize]
			}
			ComputeHashes(DomainAddress, signers[:len(batch)], addresses[:len(batch)])
			for index := range batch {
				if !yield(start+index, Address(addresses[index])) {
					return
				}
			}
		}
	}
}
