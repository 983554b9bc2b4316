package client

import (
	"context"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

func (p Payment) attachRelease4Key() (protocol.Operation, payment.Payment, error) {
	if _, err := payment.ParseID(p.ID); err != nil {
		return nil, payment.Payment{}, err
	}
	return p.attachKey(p.Operation, payment.DeriveRelease4Key(p.ID, p.Operation, p.Reference))
}

// SupersedeRelease4Key cancels the key with which a client of release 4 would pay p, if it
// is open, and leaves p.ID open. PayOnce and CancelPayment call it. Call it before
// PreparePayment, which finds a payment of release 4 that preceded the cancel.
func (c *Client) SupersedeRelease4Key(ctx context.Context, p Payment, signers ...protocol.Signer) error {
	p.From = selectAccount(p.From, signers)
	_, contents, err := p.attachRelease4Key()
	if err != nil {
		return err
	}
	keys := []protocol.IdempotencyKey{payment.DeriveSupersessionKey(contents.Key), contents.Key}
	statuses, err := c.fetchKeyStatuses(ctx, contents.Account, keys...)
	if err != nil || statuses[1].Status != keyed.StatusOpen {
		return err
	}
	if contents.Kind == "settlement" {
		required, err := c.GetSigners(ctx, contents.Account)
		if err != nil {
			return convertLookupError(err)
		}
		signers = slices.DeleteFunc(slices.Clone(signers), func(signer protocol.Signer) bool { return !required.HasMember(contents.Account, signer.PublicKey()) })
		// The key belongs to the first leg's payer, who may not sign the settlement's cancel.
		if !required.Authorizes(contents.Account, protocol.ListPublicKeys(signers)) {
			return nil
		}
	}
	asset, isHeld, err := c.findCancelAsset(ctx, contents)
	// The cancels commit in this order, or a crash between them would cancel the payment.
	for index, key := range keys {
		if statuses[index].Status == keyed.StatusOpen && isHeld && err == nil {
			_, err = c.CancelKeyFor(ctx, contents.Account, keyed.Cancel{Key: key, Asset: asset}, signers...)
		}
	}
	return err
}

// findCancelAsset returns an asset for a cancel, which must name one that the account has held. The
// payer of a settlement may receive an asset only in that settlement, and may have held none of its assets.
func (c *Client) findCancelAsset(ctx context.Context, contents payment.Payment) (_ protocol.AssetID, isHeld bool, _ error) {
	if contents.Kind != "settlement" {
		return contents.Legs[0].Asset, true, nil
	}
	for _, asset := range slices.Compact(contents.ListAssets()) {
		if value, _, err := c.GetState(ctx, protocol.ComputeBalanceKey(contents.Account, asset)); err != nil || value != nil {
			return asset, value != nil, convertLookupError(err)
		}
	}
	return contents.Legs[0].Asset, false, nil
}
