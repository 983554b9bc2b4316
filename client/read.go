package client

import (
	"context"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// Balance is a proven amount.
type Balance struct {
	// Amount is what the account can spend, and Held what its holds reserve in addition.
	Amount, Held protocol.Amount
	// Exists is false until the balance is first credited or frozen.
	Exists bool
	// IsFrozen means that the issuer blocks debits of the balance.
	IsFrozen bool
	// Block is the block after which the account held Amount. It is at most
	// Config.MaxStateAge old, but a proof cannot show that no later block exists.
	Block *protocol.CertifiedHeader
}

// ComputeTotal returns Amount plus Held, which is what the legs of the account's statement add up to.
func (b *Balance) ComputeTotal() protocol.Amount {
	total, _ := b.Amount.Add(b.Held) // It is at most the supply.
	return total
}

// GetBalance returns the balance of an account, which is 0 before its first
// credit. It reflects every receipt and block that this client has returned.
func (c *Client) GetBalance(ctx context.Context, address protocol.Address, asset protocol.AssetID, options ...Option) (*Balance, error) {
	balance, _, err := c.GetBalanceProof(ctx, address, asset, options...)
	return balance, err
}

// GetState returns the proven value of a state key, or nil if it is proven
// absent, with the block after which that held. Like GetBalance, it reflects
// everything that this client has returned.
func (c *Client) GetState(ctx context.Context, key protocol.Hash, options ...Option) (value []byte, block *protocol.CertifiedHeader, err error) {
	var answer stateAnswer
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		answer, err = c.readCurrentState(ctx, e, c.newKeyQuery(key))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return answer.values[0], answer.block, nil
}

// WaitForHeight returns once the client has verified a block at height or above, so
// that every later read and refusal reflects it. Pass it the height of a receipt that
// another client obtained. It fails if no node reaches height within Config.RetryTimeout.
func (c *Client) WaitForHeight(ctx context.Context, height uint64, options ...Option) (err error) {
	if c.GetVerifiedHeight() < height {
		_, err = c.fetchStateAtHeight(ctx, protocol.Hash{}, height, options)
	}
	return err
}

// fetchStateAtHeight accepts any answer at minHeight or later, whatever its age.
func (c *Client) fetchStateAtHeight(ctx context.Context, key protocol.Hash, minHeight uint64, options []Option) (answer stateAnswer, err error) {
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		query := c.newKeyQuery(key)
		if answer, err = c.fetchStateAnswer(ctx, e, query, minHeight); err != nil {
			return err
		}
		return c.confirmBareValues(ctx, e, query, answer)
	})
	return answer, err
}

func (c *Client) newKeyQuery(key protocol.Hash) stateQuery {
	return stateQuery{[]protocol.Hash{key}, func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		response, err := callWithTimeout(ctx, &c.config, e.service.GetState, &nerovav1.GetStateRequest{Key: key.String(), MinHeight: minHeight})
		return response.GetProof().GetCertifiedHeader(), [][]byte{response.GetProof().GetProof()}, err
	}}
}

// GetStatus returns what the node at Config.Endpoints[endpointIndex] reports
// about itself. The report carries no proof, and the call is not retried.
func (c *Client) GetStatus(ctx context.Context, endpointIndex int) (*nerovav1.GetStatusResponse, error) {
	return callEndpoint(ctx, c, endpointIndex, func(ctx context.Context, e *endpoint) (*nerovav1.GetStatusResponse, error) {
		status, err := callWithTimeout(ctx, &c.config, e.service.GetStatus, &nerovav1.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		return status, c.verifier.checkGenesis(status.GetGenesisHash())
	})
}

// GetTimeline returns when each stage of a recent height ended at the node at
// Config.Endpoints[endpointIndex]. The timeline carries no proof, and the call is not retried.
func (c *Client) GetTimeline(ctx context.Context, endpointIndex int, height uint64) (*nerovav1.GetTimelineResponse, error) {
	return callEndpoint(ctx, c, endpointIndex, func(ctx context.Context, e *endpoint) (*nerovav1.GetTimelineResponse, error) {
		return callWithTimeout(ctx, &c.config, e.service.GetTimeline, &nerovav1.GetTimelineRequest{Height: height})
	})
}

// callEndpoint makes one call to one endpoint, without failover.
func callEndpoint[T any](ctx context.Context, c *Client, endpointIndex int, call func(context.Context, *endpoint) (*T, error)) (*T, error) {
	if _, err := c.config.resolveOptions([]Option{WithEndpoint(endpointIndex)}); err != nil {
		return nil, err
	}
	if err := c.checkContext(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	e := c.endpoints[endpointIndex]
	response, err := call(ctx, e)
	if err != nil && c.ctx.Err() != nil {
		return nil, ErrClosed
	} else if err != nil {
		return nil, e.wrapError(err)
	}
	return response, nil
}

// GetUpgradeStatus returns one node's tally of the readiness for the next
// protocol version. The tally carries no proof.
func (c *Client) GetUpgradeStatus(ctx context.Context, options ...Option) (*nerovav1.GetUpgradeStatusResponse, error) {
	var status *nerovav1.GetUpgradeStatusResponse
	minHeight := c.GetVerifiedHeight()
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		if status, err = callWithTimeout(ctx, &c.config, e.service.GetUpgradeStatus, &nerovav1.GetUpgradeStatusRequest{}); err != nil {
			return err
		} else if status.GetHeight() < minHeight {
			return newBehindRefusal(status.GetHeight(), minHeight)
		}
		return c.verifier.checkGenesis(status.GetGenesisHash())
	})
	if err != nil {
		return nil, err
	}
	return status, nil
}
