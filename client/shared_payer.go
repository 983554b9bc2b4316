package client

import (
	"context"
	"slices"

	"nerova.example/ledger/protocol"
)

// FindSharedPayer returns an account other than ownAccount that has recently paid a recipient with one of its keys in
// keysByRecipient, if the key of ownAccount signed that payment or may be a signer of that account. A false isFound proves
// nothing: the search needs a statement index and a token for the recipient, and covers about 800 recent entries of each.
// The end of ctx interrupts the search, so check ctx.Err() after a false isFound.
func (c *Client) FindSharedPayer(
	ctx context.Context, ownAccount protocol.Address, keysByRecipient map[protocol.Address][]protocol.IdempotencyKey,
) (payer protocol.Address, isFound bool) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	for recipient, keys := range keysByRecipient {
		if len(keys) == 0 {
			continue
		}
		entriesByKey := map[protocol.IdempotencyKey][]StatementEntry{}
		_, err := c.searchEndpoints(ctx, recipient, BlockRange{From: 1, To: c.GetVerifiedHeight()}, func(entries []StatementEntry, _ BlockRange) {
			for _, entry := range entries {
				entriesByKey[entry.Payment.Key] = append(entriesByKey[entry.Payment.Key], entry)
			}
		})
		for _, key := range keys {
			for _, entry := range entriesByKey[key] {
				if entry.Payment.Account != ownAccount && c.isSignerOfPayer(ctx, ownAccount, entry) {
					return entry.Payment.Account, true
				}
			}
		}
		// Only a denial depends on the recipient.
		if err != nil && !isDenied(err) {
			break
		}
	}
	return payer, false
}

func (c *Client) isSignerOfPayer(ctx context.Context, ownAccount protocol.Address, entry StatementEntry) bool {
	isOwnKey := func(key protocol.PublicKey) bool { return key.Address() == ownAccount }
	if slices.ContainsFunc(entry.Body.Signers, isOwnKey) {
		return true
	}
	signers, err := c.GetSigners(ctx, entry.Payment.Account)
	// A failed read must not let the own account pay the ID again.
	return err != nil || slices.ContainsFunc(signers.Keys, isOwnKey)
}
