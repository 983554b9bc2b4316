package api

import (
	"context"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// findAssetTable returns nil if the latest header has no asset table, or if the
// assets changed between the reads of that header and of the system state.
func (s *service) findAssetTable(ctx context.Context, minHeight uint64) (*nerovav1.AssetTable, error) {
	ctx, cancel := limitHeightWait(ctx, minHeight)
	defer cancel()
	_, block, err := s.backend.ProveKeys(ctx, nil, minHeight)
	if err != nil {
		return nil, s.convertError(ctx, err)
	}
	assets := s.backend.GetSystem().Assets
	if table, hasTable := block.Header.FindAssetTable(); !hasTable || table != protocol.NewAssetTable(assets) {
		return nil, nil
	}
	var encoded codec.Writer
	codec.WriteList(&encoded, assets)
	return &nerovav1.AssetTable{Assets: encoded, CertifiedHeader: codec.Encode(block)}, nil
}
