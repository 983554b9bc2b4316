package client

import (
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// tableProofFlag is set in the encoded ID of an AssetProof that uses the asset table.
const tableProofFlag = 1 << 31

// AssetProof proves an asset's definition after Block. Its code and scale never change, but its issuer can.
type AssetProof struct {
	ID    protocol.AssetID
	Block protocol.CertifiedHeader
	// Asset and Path prove the definition in the asset table of Block, unless Proof is set.
	Asset protocol.Asset
	Path  []protocol.Hash
	// Proof is a state proof, the only kind before protocol version 4. Its leaf
	// also holds the balances of unrelated accounts.
	Proof *trie.Proof
}

// EncodeTo implements codec.Encoder.
func (p AssetProof) EncodeTo(w *codec.Writer) {
	if p.revealsBalances() {
		w.Uint32(uint32(p.ID))
		p.Block.EncodeTo(w)
		p.Proof.EncodeTo(w)
		return
	}
	w.Uint32(uint32(p.ID) | tableProofFlag)
	p.Block.EncodeTo(w)
	p.Asset.EncodeTo(w)
	codec.WriteList(w, p.Path)
}

func readAssetProof(r *codec.Reader) AssetProof {
	flaggedID := r.Uint32()
	proof := AssetProof{ID: protocol.AssetID(flaggedID &^ tableProofFlag), Block: protocol.ReadCertifiedHeader(r)}
	if flaggedID&tableProofFlag == 0 {
		proof.Proof = trie.ReadProof(r)
	} else {
		proof.Asset, proof.Path = protocol.ReadAsset(r), codec.ReadList(r, protocol.MaxMerklePathLength, protocol.HashSize, protocol.ReadHash)
	}
	return proof
}

func (p AssetProof) revealsBalances() bool { return p.Proof != nil }

// verifyInclusion checks everything but the certificate of Block.
func (p AssetProof) verifyInclusion() (protocol.Asset, error) {
	if p.Proof == nil {
		table, hasTable := p.Block.Header.FindAssetTable()
		if !hasTable {
			return protocol.Asset{}, fmt.Errorf("verify asset %d: header at height %d has no asset table", p.ID, p.Block.Header.Height)
		}
		return p.Asset, table.VerifyAsset(p.ID, p.Asset, p.Path)
	}
	value, err := p.Proof.Verify(p.Block.Header.StateRoot, protocol.ComputeAssetKey(p.ID))
	if err != nil {
		return protocol.Asset{}, fmt.Errorf("verify asset %d: %w", p.ID, err)
	} else if value == nil {
		return protocol.Asset{}, newUnknownAssetRefusal(p.ID)
	}
	return protocol.DecodeAsset(value)
}

func newUnknownAssetRefusal(id protocol.AssetID) error {
	return protocol.NewRefusal(protocol.RefusalUnknownAsset, "asset %d is not defined", id)
}
