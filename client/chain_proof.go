package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ChainProof lets a reader who has only the genesis hash verify blocks, and
// display amounts in their assets' codes and decimals, without a node.
type ChainProof struct {
	Genesis     protocol.Checkpoint
	Transitions []protocol.Checkpoint
	Assets      []AssetProof
}

// FormatVersion returns 2 if the proof uses an asset table, and otherwise 1.
func (p *ChainProof) FormatVersion() int {
	if slices.ContainsFunc(p.Assets, func(asset AssetProof) bool { return asset.Proof == nil }) {
		return 2
	}
	return 1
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
		Assets:      codec.ReadList(r, protocol.MaxAssets, minHeaderSize, readAssetProof),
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
		if err := c.verifier.fetchTransitions(ctx, e, 1); err != nil {
			return err
		}
		transitions := c.verifier.history.getChain()
		proof.Genesis, proof.Transitions = transitions.FindGoverning(0), transitions.ListTransitions()
		_, err := proof.Verify(c.config.Genesis) // It fails if e omitted a transition.
		return err
	})
	if err != nil {
		return nil, err
	}
	return &proof, nil
}

// VerifiedChain is the content of a ChainProof that has been verified.
type VerifiedChain struct {
	Assets      map[protocol.AssetID]protocol.Asset
	genesis     protocol.Hash
	transitions protocol.TransitionChain
}

// Verify checks the proof against the trusted genesis hash.
func (p *ChainProof) Verify(genesis protocol.Hash) (*VerifiedChain, error) {
	if actual := p.Genesis.Header.ComputeHash(); actual != genesis {
		return nil, fmt.Errorf("proof belongs to the network with genesis %s, expected %s", actual, genesis)
	}
	if err := p.Genesis.Validate(); err != nil {
		return nil, err
	}
	transitions, err := protocol.NewTransitionChain(genesis, p.Genesis).AppendTransitions(p.Transitions, protocol.TransitionChain{})
	if err != nil {
		return nil, err
	}
	chain := &VerifiedChain{Assets: map[protocol.AssetID]protocol.Asset{}, genesis: genesis, transitions: transitions}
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
	validators, err := c.transitions.FindValidators(block.Header)
	if err == nil {
		_, err = block.Verify(c.genesis, block.Header.Version, validators)
	}
	return err
}
