package protocol

import (
	"fmt"

	"nerova.example/ledger/protocol/codec"
)

const (
	// firstAssetTableVersion is the first protocol version whose headers have an AssetTable.
	firstAssetTableVersion Version = 4
	// assetTableOffset is the size of the earlier fields of Header.Extension.
	assetTableOffset = 4
)

// AssetTable is a header's commitment to the assets that exist after its block.
// It proves an asset without a state proof, whose leaf holds unrelated balances.
type AssetTable struct {
	Count uint32
	Root  Hash
}

// NewAssetTable returns the commitment to assets, which are indexed by AssetID.
func NewAssetTable(assets []Asset) AssetTable {
	return AssetTable{Count: uint32(len(assets)), Root: NewAssetTree(assets).Root()}
}

// NewAssetTree returns the tree whose root is AssetTable.Root.
func NewAssetTree(assets []Asset) *MerkleTree {
	leaves := make([]Hash, len(assets))
	for index, asset := range assets {
		leaves[index] = computeAssetHash(asset)
	}
	return NewMerkleTree(leaves)
}

func computeAssetHash(asset Asset) Hash { return ComputeHash(DomainAsset, codec.Encode(asset)) }

// EncodeTo implements codec.Encoder.
func (t AssetTable) EncodeTo(w *codec.Writer) {
	w.Uint32(t.Count)
	t.Root.EncodeTo(w)
}

// VerifyAsset checks that path proves asset to have id.
func (t AssetTable) VerifyAsset(id AssetID, asset Asset, path []Hash) error {
	if !VerifyMerklePath(t.Root, computeAssetHash(asset), int(id), int(t.Count), path) {
		return fmt.Errorf("asset %d is not %q in the asset table with root %s", id, asset.Code, t.Root)
	}
	return nil
}

// FindAssetTable returns the commitment in h.Extension. The genesis header and
// headers before protocol version 4 have none.
func (h Header) FindAssetTable() (AssetTable, bool) {
	r := codec.NewReader(h.Extension)
	r.Fixed(assetTableOffset)
	table := AssetTable{Count: r.Uint32(), Root: ReadHash(r)}
	return table, h.Version >= firstAssetTableVersion && r.Err() == nil
}
