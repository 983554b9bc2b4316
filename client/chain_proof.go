package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// ChainProof lets a reader who has only the genesis hash verify blocks, and
// display amounts in their assets' codes and decimals, without a node.
type ChainProof struct {
	Genesis     protocol.Checkpoint
	Transitions []protocol.Checkpoint
	Assets      []AssetProof
}

// AssetProof proves an asset's definition, which never changes.
type AssetProof struct {
	ID    protocol.AssetID
	Block protocol.CertifiedHeader
	Proof *trie.Proof
}

// EncodeTo implements codec.Encoder.
func (p AssetProof) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(p.ID))
	p.Block.EncodeTo(w)
	p.Proof.EncodeTo(w)
}

// verifyInclusion checks everything but the certificate of Block.
func (p AssetProof) verifyInclusion() (protocol.Asset, error) {
	value, err := p.Proof.Verify(p.Block.Header.StateRoot, protocol.ComputeAssetKey(p.ID))
	if err != nil {
		return protocol.Asset{}, fmt.Errorf("verify asset %d: %w", p.ID, err)
	} else if value == nil {
		return protocol.Asset{}, protocol.NewRefusal(protocol.RefusalUnknownAsset, "asset %d is not defined", p.ID)
	}
	return protocol.DecodeAsset(value)
}

// EncodeTo implements codec.Encoder.
func (p *ChainProof) EncodeTo(w *codec.Writer) {
	p.Genesis.EncodeTo(w)
	codec.WriteList(w, p.Transitions)
	codec.WriteList(w, p.Assets)
}

// ReadChainProof decodes a ChainProof without verifying it.
func ReadChainProof(r *codec.Reader) *ChainProof {
	const minHeaderSize = 6 * protocol.HashSize
	return &ChainProof{
		Genesis:     protocol.ReadCheckpoint(r),
		Transitions: codec.ReadList(r, math.MaxInt32, minHeaderSize, protocol.ReadCheckpoint),
		Assets: codec.ReadList(r, protocol.MaxAssets, minHeaderSize, func(r *codec.Reader) AssetProof {
			return AssetProof{ID: protocol.AssetID(r.Uint32()), Block: protocol.ReadCertifiedHeader(r), Proof: trie.ReadProof(r)}
		}),
	}
}

// GetChainProof returns a proof of assets that also covers every block that the
// client has returned so far. assets may have repetitions.
func (c *Client) GetChainProof(ctx context.Context, assets []protocol.AssetID, options ...Option) (*ChainProof, error) {
	var proof ChainProof
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		proof.Assets = nil
		for _, id := range slices.Compact(slices.Sorted(slices.Values(assets))) {
			asset, err := c.fetchAssetProof(ctx, e, id)
			if err != nil {
				return err
			}
			proof.Assets = append(proof.Assets, asset)
		}
		// Height 1 includes the transitions before Config.Checkpoint.
		return c.verifier.fetchTransitions(ctx, e, 1)
	})
	if err != nil {
		return nil, err
	}
	checkpoints := c.verifier.history.listTransitions()
	proof.Genesis, proof.Transitions = checkpoints[0], checkpoints[1:]
	if _, err := proof.Verify(c.config.Genesis); err != nil {
		return nil, err
	}
	return &proof, nil
}

func (c *Client) fetchAssetProof(ctx context.Context, e *endpoint, id protocol.AssetID) (AssetProof, error) {
	request := &nerovav1.GetAssetsRequest{FirstAssetId: uint32(id), MinHeight: c.GetVerifiedHeight()}
	response, err := callWithTimeout(ctx, &c.config, e.service.GetAssets, request)
	if err != nil {
		return AssetProof{}, err
	}
	message := listAssetProofs(response)[0]
	block, err := c.verifier.verifyHeader(ctx, e, message.GetCertifiedHeader())
	if err != nil {
		return AssetProof{}, err
	}
	asset := AssetProof{ID: id, Block: *block}
	if asset.Proof, err = codec.Decode(message.GetProof(), trie.ReadProof); err == nil {
		_, err = asset.verifyInclusion()
	}
	return asset, err
}

// VerifiedChain is the content of a ChainProof that has been verified.
type VerifiedChain struct {
	Assets  map[protocol.AssetID]protocol.Asset
	genesis protocol.Hash
	history history
}

// Verify checks the proof against the trusted genesis hash.
func (p *ChainProof) Verify(genesis protocol.Hash) (*VerifiedChain, error) {
	if actual := p.Genesis.Header.ComputeHash(); actual != genesis {
		return nil, fmt.Errorf("proof belongs to the network with genesis %s, expected %s", actual, genesis)
	}
	chain := &VerifiedChain{Assets: map[protocol.AssetID]protocol.Asset{}, genesis: genesis}
	chain.history.checkpoints = append([]protocol.Checkpoint{p.Genesis}, p.Transitions...)
	for index, checkpoint := range chain.history.checkpoints {
		err := checkpoint.Validate()
		if err == nil && index > 0 {
			err = checkTransition(genesis, chain.history.checkpoints[index-1], checkpoint)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, asset := range p.Assets {
		err := chain.verifyBlock(&asset.Block)
		if err == nil {
			chain.Assets[asset.ID], err = asset.verifyInclusion()
		}
		if err != nil {
			return nil, err
		}
	}
	return chain, nil
}

func (c *VerifiedChain) verifyBlock(block *protocol.CertifiedHeader) error {
	if block.Header.ComputeHash() == c.genesis {
		return nil
	}
	validators, err := c.history.findValidators(block.Header)
	if err == nil {
		_, err = block.Verify(c.genesis, block.Header.Version, validators)
	}
	return err
}
