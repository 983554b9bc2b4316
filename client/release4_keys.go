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
	// The cancels commit in this order, or a crash between them would cancel the payment.
	for index, key := range keys {
		if statuses[index].Status == keyed.StatusOpen && err == nil {
			err = c.cancelKeyOfPayment(ctx, contents, key, signers)
		}
	}
	return err
}

// cancelKeyOfPayment tries the asset of each leg, because a cancel must name one that the account
// has held. The payer of a settlement may have held none, and can then cancel nothing.
func (c *Client) cancelKeyOfPayment(ctx context.Context, contents payment.Payment, key protocol.IdempotencyKey, signers []protocol.Signer) error {
	for _, asset := range slices.Compact(contents.ListAssets()) {
		_, err := c.CancelKeyFor(ctx, contents.Account, keyed.Cancel{Key: key, Asset: asset}, signers...)
		if contents.Kind != "settlement" || !hasRefusalCode(err, protocol.RefusalUnknownSender) {
			return err
		}
	}
	return nil
}
