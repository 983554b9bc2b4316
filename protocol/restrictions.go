package protocol

import (
	"bytes"

	"nerova.example/ledger/protocol/codec"
)

// FrozenFlagOffset is the offset of the byte 1 that ends the state value of a frozen
// balance. The flag is part of the balance, so that checking it needs no further read.
const FrozenFlagOffset = 2 * AmountSize

// IsBalanceFrozen reports whether the state value of a balance, which may be nil, forbids debits.
func IsBalanceFrozen(value []byte) bool { return len(value) > FrozenFlagOffset }

// AssetSet is an immutable bitmap of assets, lowest bit first, without trailing zero bytes.
type AssetSet string

// Contains reports whether asset is a member.
func (s AssetSet) Contains(asset AssetID) bool {
	return int(asset/8) < len(s) && s[asset/8]>>(asset%8)&1 == 1
}

// ToggleAsset returns the set in which the membership of asset is inverted.
func (s AssetSet) ToggleAsset(asset AssetID) AssetSet {
	bitmap := make([]byte, max(len(s), int(asset/8)+1))
	copy(bitmap, s)
	bitmap[asset/8] ^= 1 << (asset % 8)
	return AssetSet(bytes.TrimRight(bitmap, "\x00"))
}

// EncodeTo implements codec.Encoder.
func (s AssetSet) EncodeTo(w *codec.Writer) { w.Bytes([]byte(s)) }

// ReadAssetSet decodes the state value of KeyPausedAssets, which is absent until the first pause.
func ReadAssetSet(r *codec.Reader) AssetSet {
	if r.Len() == 0 {
		return ""
	}
	bitmap := r.Bytes(MaxAssets / 8)
	if bytes.HasSuffix(bitmap, []byte{0}) {
		r.Failf("asset bitmap ends with a zero byte")
	}
	return AssetSet(bitmap)
}
