package client

import (
	"context"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// GetSigners returns the proven signers of an account.
func (c *Client) GetSigners(ctx context.Context, account protocol.Address, options ...Option) (protocol.SignerSet, error) {
	value, _, err := c.GetState(ctx, protocol.ComputeSignersKey(account), options...)
	if err != nil {
		return protocol.SignerSet{}, err
	}
	return protocol.DecodeSignerSet(value)
}

// GetPausedAssets returns the proven set of the assets that their issuers have paused.
func (c *Client) GetPausedAssets(ctx context.Context, options ...Option) (protocol.AssetSet, error) {
	assets, _, err := readSystemValue(ctx, c, protocol.KeyPausedAssets, protocol.ReadAssetSet, options)
	return assets, err
}

// SignFor is Sign on behalf of account, which need not be derived from a key of signers.
// A settlement ignores account, and needs enough signers of each account that it debits.
func (c *Client) SignFor(account protocol.Address, operation protocol.Operation, signers ...protocol.Signer) (*protocol.Transaction, error) {
	return signOperation(c, payment.AttachAccount(operation, account, protocol.ListPublicKeys(signers)), signers)
}

// signUntilCanceled is SignFor for an operation with an idempotency key. It discards signatures that arrive after ctx has ended.
func (c *Client) signUntilCanceled(ctx context.Context, account protocol.Address, operation protocol.Operation, signers []protocol.Signer) (*protocol.Transaction, error) {
	// A key in this process cannot stall, and so needs no goroutine.
	if !slices.ContainsFunc(signers, isExternalSigner) {
		return c.SignFor(account, operation, signers...)
	}
	var transaction *protocol.Transaction
	result := make(chan error, 1)
	go func() {
		var err error
		transaction, err = c.SignFor(account, operation, signers...)
		result <- err
	}()
	select {
	case err := <-result:
		return transaction, err
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	return nil, fmt.Errorf("%w: wait for the signers: %w", ErrOutcomeUnknown, c.checkContext(ctx))
}

func isExternalSigner(signer protocol.Signer) bool {
	_, isLocal := signer.(*protocol.PrivateKey)
	return !isLocal
}

// selectSigners returns those of signers that belong to account, or nil unless they have its authority.
func (c *Client) selectSigners(ctx context.Context, account protocol.Address, signers []protocol.Signer) ([]protocol.Signer, error) {
	required, err := c.GetSigners(ctx, account)
	if err != nil {
		return nil, convertLookupError(err)
	}
	members := slices.DeleteFunc(slices.Clone(signers), func(signer protocol.Signer) bool { return !required.HasMember(account, signer.PublicKey()) })
	if !required.Authorizes(account, protocol.ListPublicKeys(members)) {
		return nil, nil
	}
	return members, nil
}

// SignForValidator is Sign for a proposal, an approval or a withdrawal by the governance keys of validator.
func (c *Client) SignForValidator(validator protocol.PublicKey, operation protocol.Operation, signers ...protocol.Signer) (*protocol.Transaction, error) {
	return signOperation(c, payment.AttachValidator(operation, validator, protocol.ListPublicKeys(signers)), signers)
}
