package gateway

import (
	"context"
	"fmt"
	"strings"

	"nerova.example/ledger/protocol"
)

// Asset is the part of an asset's definition that never changes.
type Asset struct {
	ID    protocol.AssetID `json:"-"`
	Code  string           `json:"code"`
	Scale uint8            `json:"scale"`
}

// assetTable is an immutable prefix of the ledger's assets.
type assetTable struct {
	byID   []Asset
	byCode map[string]Asset
}

// readAssets replaces the table. Concurrent callers share one read.
func (s *Service) readAssets(ctx context.Context) (*assetTable, error) {
	done := s.assetReads.DoChan("", func() (any, error) {
		definitions, err := s.ledger.GetAssets(s.ctx)
		if err != nil {
			return nil, fmt.Errorf("read the assets: %w", err)
		}
		table := &assetTable{byCode: make(map[string]Asset, len(definitions))}
		for id, definition := range definitions {
			asset := Asset{ID: protocol.AssetID(id), Code: definition.Code, Scale: definition.Scale}
			table.byID, table.byCode[asset.Code] = append(table.byID, asset), asset
		}
		s.assets.Store(table)
		return nil, nil
	})
	select {
	case result := <-done:
		return s.assets.Load(), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("read the assets: %w", ctx.Err())
	}
}

// ListAssets returns every asset of the ledger. The caller must not modify the result.
func (s *Service) ListAssets(ctx context.Context) ([]Asset, error) {
	return runCall(ctx, s, func(ctx context.Context) ([]Asset, error) {
		table, err := s.readAssets(ctx)
		if err != nil {
			return nil, err
		}
		return table.byID, nil
	})
}

// FindAsset returns the asset with code, in any letter case. It reads only for a code that it has not seen.
func (s *Service) FindAsset(ctx context.Context, code string) (Asset, error) {
	if code = strings.ToUpper(strings.TrimSpace(code)); code == "" {
		return Asset{}, NewError(CodeInvalidRequest, "asset is required")
	} else if asset, isKnown := s.assets.Load().byCode[code]; isKnown {
		return asset, nil
	}
	table, err := s.readAssets(ctx)
	if err != nil {
		return Asset{}, ConvertError(err)
	} else if asset, isKnown := table.byCode[code]; isKnown {
		return asset, nil
	}
	return Asset{}, NewError(CodeUnknownAsset, "the ledger has no asset %.20q", code)
}

// findAssetByID returns the zero Asset if the ledger has no such asset, which only a failed transaction can name.
func (s *Service) findAssetByID(ctx context.Context, id protocol.AssetID) (_ Asset, err error) {
	table := s.assets.Load()
	// The first read may be a shared one that began before the asset's block was verified. The second began after it.
	for readCount := 0; int(id) >= len(table.byID); readCount++ {
		if readCount == 2 {
			return Asset{}, nil
		} else if table, err = s.readAssets(ctx); err != nil {
			return Asset{}, err
		}
	}
	return table.byID[id], nil
}

// parseAmount reads a positive decimal string.
func (a Asset) parseAmount(field, text string) (protocol.Amount, error) {
	if text == "" {
		return protocol.Amount{}, NewError(CodeInvalidRequest, "%s is required", field)
	}
	amount, err := protocol.ParseDecimal(text, a.Scale)
	if err != nil {
		return amount, NewError(CodeInvalidRequest, "%s in %s: %v", field, a.Code, err)
	} else if amount.IsZero() {
		return amount, NewError(CodeInvalidRequest, "%s is %q, expected more than 0", field, text)
	}
	return amount, nil
}

func (a Asset) formatAmount(amount protocol.Amount) string { return amount.FormatDecimal(a.Scale) }
