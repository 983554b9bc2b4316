package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// ErrPaidByRelease4Too means that payments succeeded under both the key of an ID and its key of release 4.
var ErrPaidByRelease4Too = errors.New("a client of release 4 has paid this payment ID too")

// paymentKey is a payment under one key, with the status of that key.
type paymentKey struct {
	operation protocol.Operation
	contents  payment.Payment
	status    keyed.Status
}

// paymentKeys has the key of a payment's ID, and the key that release 4 derived from the ID and the contents.
type paymentKeys struct {
	current, release4 paymentKey
	// release4ReadError is set if the old key belongs to another payer and is unreadable. release4.status is
	// then unknown, which permits only the submission of a cancel, and no report of its outcome.
	release4ReadError error
}

// fetchPaymentKeys does not retry a denied read of another payer's key at failed nodes if isCancel.
func (c *Client) fetchPaymentKeys(ctx context.Context, p Payment, isCancel bool) (keys paymentKeys, err error) {
	id, err := payment.ParseID(p.ID)
	if err != nil {
		return keys, err
	}
	current, old := &keys.current, &keys.release4
	if current.operation, current.contents, err = p.attachKey(payment.OrderLegs(p.Operation), id.Key()); err != nil {
		return keys, err
	}
	if old.operation, old.contents, err = p.attachKey(p.Operation, payment.DeriveRelease4Key(p.ID, p.Operation, p.Reference)); err != nil {
		return keys, err
	}
	// The keys are read in the reverse order of their closing, or a payment between the reads would look canceled.
	for _, key := range []*paymentKey{old, current} {
		hasOtherPayer := key.contents.Account != current.contents.Account
		status, err := c.GetKeyStatus(ctx, key.contents.Account, key.contents.Key, func(options *requestOptions) {
			options.stopsAtDenial = isCancel && hasOtherPayer
		})
		if err != nil && hasOtherPayer {
			keys.release4ReadError = fmt.Errorf("%w; release 4 may have paid this ID with idempotency key %s: repeat the call with a node and a token that serve account %s",
				convertLookupError(err), key.contents.Key, key.contents.Account)
		} else if err != nil {
			return keys, convertLookupError(err)
		}
		key.status = status.Status
	}
	return keys, nil
}

// CloseRelease4Key cancels the key with which a client of release 4 would pay p, if the key of p.ID is
// closed. Beside an open ID, every client would take that cancel for one of the payment. It returns the
// status of the old key, which stays open if signers cannot cancel it. PayOnce and CancelPayment call it.
func (c *Client) CloseRelease4Key(ctx context.Context, p Payment, signers ...protocol.Signer) (keyed.Status, error) {
	p.From = selectAccount(p.From, signers)
	return c.closeRelease4Key(ctx, p, signers, false)
}

func (c *Client) closeRelease4Key(ctx context.Context, p Payment, signers []protocol.Signer, isCancel bool) (keyed.Status, error) {
	keys, err := c.fetchPaymentKeys(ctx, p, isCancel)
	status := keys.release4.status
	if err = cmp.Or(err, keys.release4ReadError); err == nil && keys.current.status != keyed.StatusOpen && status == keyed.StatusOpen {
		status, err = c.cancelKeyOfPayment(ctx, keys.release4.contents, signers)
	}
	if err != nil {
		return status, fmt.Errorf("cancel the key of release 4, which a repetition tries again: %w", err)
	} else if status == keyed.StatusConsumed && keys.current.status == keyed.StatusConsumed {
		return status, fmt.Errorf("%w, with idempotency key %s", ErrPaidByRelease4Too, keys.release4.contents.Key)
	}
	return status, nil
}

func (c *Client) cancelKeyOfPayment(ctx context.Context, contents payment.Payment, signers []protocol.Signer) (keyed.Status, error) {
	if contents.Kind == "settlement" {
		required, err := c.GetSigners(ctx, contents.Account)
		if err != nil {
			return keyed.StatusOpen, convertLookupError(err)
		}
		signers = slices.DeleteFunc(slices.Clone(signers), func(signer protocol.Signer) bool { return !required.HasMember(contents.Account, signer.PublicKey()) })
		// The key belongs to the first leg's payer, who may not sign the settlement's cancel.
		if !required.Authorizes(contents.Account, protocol.ListPublicKeys(signers)) {
			return keyed.StatusOpen, nil
		}
	}
	asset, isHeld, err := c.findCancelAsset(ctx, contents)
	if err != nil || !isHeld {
		return keyed.StatusOpen, err
	}
	return c.CancelKeyFor(ctx, contents.Account, keyed.Cancel{Key: contents.Key, Asset: asset}, signers...)
}

// findCancelAsset returns an asset for a cancel, which must name one that the account has held or issues. The
// payer of a settlement may receive an asset only in that settlement, and may have held none of its assets.
func (c *Client) findCancelAsset(ctx context.Context, contents payment.Payment) (_ protocol.AssetID, isHeld bool, _ error) {
	if contents.Kind != "settlement" {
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
