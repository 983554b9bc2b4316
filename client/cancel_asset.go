package client

import (
	"context"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// findCancelAsset returns an asset for a cancel, which must name one that the account has held or issues. The
// payer of a settlement may receive an asset only in that settlement, and may have held none of its assets.
func (c *Client) findCancelAsset(ctx context.Context, contents payment.Payment) (_ protocol.AssetID, isHeld bool, _ error) {
	if len(contents.Legs) == 0 {
		return c.SelectCancelAsset(ctx, contents.Account, 0), true, nil
	} else if contents.Kind != "settlement" {
		asset := contents.Legs[0].Asset
		if contents.Kind == "transfer" || c.hasOtherIssuer(ctx, asset, contents.Account) {
			asset = c.SelectCancelAsset(ctx, contents.Account, asset)
		}
		return asset, true, nil
	}
	for _, asset := range slices.Compact(contents.ListAssets()) {
		if value, _, err := c.GetState(ctx, protocol.ComputeBalanceKey(contents.Account, asset)); err != nil || value != nil {
			return asset, value != nil, convertLookupError(err)
		}
	}
	return c.findHeldAsset(ctx, contents.Account, contents.Legs[0].Asset)
}

// hasOtherIssuer reports whether the issuer of asset differs from account. It returns false after a failed read.
func (c *Client) hasOtherIssuer(ctx context.Context, asset protocol.AssetID, account protocol.Address) bool {
	value, _, err := c.GetState(ctx, protocol.ComputeAssetKey(asset))
	if err != nil {
		return false
	}
	definition, err := protocol.DecodeAsset(value)
	return err == nil && definition.Issuer != account
}

// SelectCancelAsset returns asset, unless account has never held it and has held or issues another, which a cancel
// must then name. It ignores a failed read, because a wrong asset only makes nodes refuse the cancel.
func (c *Client) SelectCancelAsset(ctx context.Context, account protocol.Address, asset protocol.AssetID) protocol.AssetID {
	if balance, err := c.GetBalance(ctx, account, asset); err == nil && !balance.Exists {
		asset, _, _ = c.findHeldAsset(ctx, account, asset)
	}
	return asset
}

// findHeldAsset returns the first asset that account has held, or else the first that it issues, or else fallback.
func (c *Client) findHeldAsset(ctx context.Context, account protocol.Address, fallback protocol.AssetID) (_ protocol.AssetID, isHeld bool, _ error) {
	assets, err := c.GetAssets(ctx)
	if err != nil {
		return fallback, false, convertLookupError(err)
	}
	balances, err := c.GetBalances(ctx, account, 0, len(assets))
	if index := slices.IndexFunc(balances, func(balance *Balance) bool { return balance.Exists }); index >= 0 {
		return protocol.AssetID(index), true, nil
	}
	if index := slices.IndexFunc(assets, func(asset protocol.Asset) bool { return asset.Issuer == account }); index >= 0 {
		return protocol.AssetID(index), true, nil
	}
	return fallback, false, convertLookupError(err)
}
