package client

import (
	"cmp"
	"context"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// maxBalancesPerCall is the API's limit for GetBalances.
const maxBalancesPerCall = 256

// GetBalances is GetBalance for count assets from firstAsset on. It makes one call
// for each 256, so a later balance may belong to a later block.
func (c *Client) GetBalances(ctx context.Context, address protocol.Address, firstAsset protocol.AssetID, count int, options ...Option) ([]*Balance, error) {
	var balances []*Balance
	for len(balances) < count {
		nextAsset, pageSize := firstAsset+protocol.AssetID(len(balances)), min(count-len(balances), maxBalancesPerCall)
		err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
			fetched, err := c.fetchBalances(ctx, e, address, nextAsset, pageSize)
			if isUnimplemented(err) {
				fetched, err = c.fetchEachBalance(ctx, address, nextAsset, pageSize, options)
			}
			balances = append(balances, fetched...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return balances, nil
}

// fetchBalances returns 1 to count balances.
func (c *Client) fetchBalances(ctx context.Context, e *endpoint, address protocol.Address, firstAsset protocol.AssetID, count int) ([]*Balance, error) {
	query := stateQuery{fetch: func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		request := &nerovav1.GetBalancesRequest{Address: address.String(), FirstAssetId: uint32(firstAsset), AssetCount: uint32(count), MinHeight: minHeight}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetBalances, request)
		return response.GetCertifiedHeader(), repeatProofs(response.GetProofs()), err
	}}
	for offset := range protocol.AssetID(count) {
		query.keys = append(query.keys, listBalanceKeys(address, firstAsset+offset)...)
	}
	answer, err := c.readCurrentState(ctx, e, query)
	if err != nil {
		return nil, err
	}
	balances := make([]*Balance, len(answer.values)/2)
	for index := range balances {
		if balances[index], err = decodeBalance(answer.values[2*index], answer.values[2*index+1], answer.block); err != nil {
			return nil, fmt.Errorf("verify the balance of asset %d: %w", int(firstAsset)+index, err)
		}
	}
	return balances, nil
}

// fetchEachBalance replaces fetchBalances at a node before release 5.
func (c *Client) fetchEachBalance(ctx context.Context, address protocol.Address, firstAsset protocol.AssetID, count int, options []Option) (balances []*Balance, err error) {
	balances = make([]*Balance, count)
	for index := range balances {
		if balances[index], err = c.GetBalance(ctx, address, firstAsset+protocol.AssetID(index), options...); err != nil {
			return nil, err
		}
	}
	return balances, nil
}

// listBalanceKeys returns the keys of a balance and of its held amount, which one proof covers.
func listBalanceKeys(address protocol.Address, asset protocol.AssetID) []protocol.Hash {
	key := protocol.ComputeBalanceKey(address, asset)
	return []protocol.Hash{key, protocol.FindHeldKey(key)}
}

func decodeBalance(value, heldValue []byte, block *protocol.CertifiedHeader) (*Balance, error) {
	amount, err := protocol.DecodeBalance(value)
	held, heldError := protocol.DecodeBalance(heldValue)
	if err = cmp.Or(err, heldError); err != nil {
		return nil, err
	}
	return &Balance{Amount: amount, Held: held, Exists: value != nil, IsFrozen: protocol.IsBalanceFrozen(value), Block: block}, nil
}

// repeatProofs returns one proof for each key of a stateQuery, from proofs that each cover two consecutive keys.
func repeatProofs(proofs [][]byte) (repeated [][]byte) {
	for _, proof := range proofs {
		repeated = append(repeated, proof, proof)
	}
	return repeated
}
