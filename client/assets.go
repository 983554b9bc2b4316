package client

import (
	"context"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// GetAssets returns the proven, complete list of assets, indexed by AssetID.
func (c *Client) GetAssets(ctx context.Context, options ...Option) ([]protocol.Asset, error) {
	minHeight := c.GetVerifiedHeight()
	var assets []protocol.Asset
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		assets, err = c.fetchAssets(ctx, e, minHeight)
		return err
	})
	return assets, err
}

func (c *Client) fetchAssets(ctx context.Context, e *endpoint, minHeight uint64) ([]protocol.Asset, error) {
	var assets []protocol.Asset
	for {
		request := &nerovav1.GetAssetsRequest{FirstAssetId: uint32(len(assets)), MinHeight: minHeight, AcceptsTable: true}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetAssets, request)
		if err != nil {
			return nil, err
		}
		if table := response.GetTable(); table != nil {
			assets, _, err := c.verifyAssetTable(ctx, e, table, minHeight)
			return assets, err
		}
		for _, proof := range listAssetProofs(response) {
			value, _, err := c.verifier.verifyState(ctx, e, proof, protocol.ComputeAssetKey(protocol.AssetID(len(assets))), minHeight)
			if err != nil {
				return nil, fmt.Errorf("verify asset %d: %w", len(assets), err)
			}
			if value == nil {
				return assets, nil
			}
			asset, err := protocol.DecodeAsset(value)
			if err != nil {
				return nil, fmt.Errorf("decode asset %d: %w", len(assets), err)
			}
			assets = append(assets, asset)
		}
	}
}

// listAssetProofs never returns an empty list, so every page either extends the
// verified list, ends it or fails verification.
func listAssetProofs(response *nerovav1.GetAssetsResponse) []*nerovav1.StateProof {
	var proofs []*nerovav1.StateProof
	for _, asset := range response.GetAssets() {
		proofs = append(proofs, asset.GetProof())
	}
	if response.GetEndProof() != nil || len(proofs) == 0 {
		proofs = append(proofs, response.GetEndProof())
	}
	return proofs
}

// verifyAssetTable returns the assets of message, with the block that commits to them.
func (c *Client) verifyAssetTable(ctx context.Context, e *endpoint, message *nerovav1.AssetTable, minHeight uint64) ([]protocol.Asset, *protocol.CertifiedHeader, error) {
	block, err := c.verifier.verifyHeader(ctx, e, message.GetCertifiedHeader())
	if err != nil {
		return nil, nil, err
	} else if block.Header.Height < minHeight {
		return nil, nil, fmt.Errorf("asset table is of height %d, expected at least %d", block.Header.Height, minHeight)
	}
	assets, err := codec.Decode(message.GetAssets(), func(r *codec.Reader) []protocol.Asset {
		return codec.ReadList(r, protocol.MaxAssets, protocol.HashSize, protocol.ReadAsset)
	})
	if err != nil {
		return nil, nil, fmt.Errorf("decode the asset table: %w", err)
	}
	if table, hasTable := block.Header.FindAssetTable(); !hasTable || table != protocol.NewAssetTable(assets) {
		return nil, nil, fmt.Errorf("header at height %d does not commit to the %d assets sent with it", block.Header.Height, len(assets))
	}
	return assets, block, nil
}

func (c *Client) fetchAssetProof(ctx context.Context, e *endpoint, id protocol.AssetID) (AssetProof, error) {
	request := &nerovav1.GetAssetsRequest{FirstAssetId: uint32(id), MinHeight: c.GetVerifiedHeight(), AcceptsTable: true}
	response, err := callWithTimeout(ctx, &c.config, e.service.GetAssets, request)
	if err != nil {
		return AssetProof{}, err
	}
	if table := response.GetTable(); table != nil {
		assets, block, err := c.verifyAssetTable(ctx, e, table, request.GetMinHeight())
		if err != nil {
			return AssetProof{}, err
		} else if int(id) >= len(assets) {
			return AssetProof{}, newUnknownAssetRefusal(id)
		}
		return AssetProof{ID: id, Block: *block, Asset: assets[id], Path: protocol.NewAssetTree(assets).BuildPath(int(id))}, nil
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
