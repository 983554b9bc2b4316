package client

import (
	"context"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// BalanceProof proves a balance after one block. Nodes prove only their latest state,
// so store it, for example as JSON, to open a later reconciliation.
type BalanceProof struct {
	Address         protocol.Address `json:"address"`
	Asset           protocol.AssetID `json:"asset_id"`
	CertifiedHeader []byte           `json:"certified_header"`
	Proof           []byte           `json:"proof"`
}

// GetBalanceProof is GetBalance that also returns the proof.
func (c *Client) GetBalanceProof(ctx context.Context, address protocol.Address, asset protocol.AssetID, options ...Option) (balance *Balance, proof BalanceProof, err error) {
	query := stateQuery{listBalanceKeys(address, asset), func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		request := &nerovav1.GetBalanceRequest{Address: address.String(), AssetId: uint32(asset), MinHeight: minHeight}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetBalance, request)
		return response.GetProof().GetCertifiedHeader(), [][]byte{response.GetProof().GetProof(), response.GetProof().GetProof()}, err
	}}
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		answer, err := c.readCurrentState(ctx, e, query)
		if err == nil {
			proof = BalanceProof{address, asset, answer.certifiedHeader, answer.proofs[0]}
			balance, err = decodeBalance(answer.values[0], answer.values[1], answer.block)
		}
		return err
	})
	return balance, proof, err
}

func (c *Client) verifyBalance(ctx context.Context, e *endpoint, proof BalanceProof) (*Balance, error) {
	message := &nerovav1.StateProof{CertifiedHeader: proof.CertifiedHeader, Proof: proof.Proof}
	keys := listBalanceKeys(proof.Address, proof.Asset)
	value, block, err := c.verifier.verifyState(ctx, e, message, keys[0], 0)
	if err != nil {
		return nil, err
	}
	heldValue, _, _, err := c.verifier.verifyStateProof(proof.Proof, block, keys[1])
	if err != nil {
		return nil, err
	}
	return decodeBalance(value, heldValue, block)
}

// VerifyBalanceProof returns the balance that a stored proof proves.
func (c *Client) VerifyBalanceProof(ctx context.Context, proof BalanceProof, options ...Option) (balance *Balance, err error) {
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		balance, err = c.verifyBalance(ctx, e, proof)
		return err
	})
	return balance, err
}
