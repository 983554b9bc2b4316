package client

import (
	"context"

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

// SignForValidator is Sign for a proposal, an approval or a withdrawal by the governance keys of validator.
func (c *Client) SignForValidator(validator protocol.PublicKey, operation protocol.Operation, signers ...protocol.Signer) (*protocol.Transaction, error) {
	return signOperation(c, payment.AttachValidator(operation, validator, protocol.ListPublicKeys(signers)), signers)
}
