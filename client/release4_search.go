package client

import (
	"context"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// The search of a statement reads backward, in ranges of heights that adapt to the account's activity.
const (
	searchPageSize           = 100
	maxSearchPageCount       = 8
	initialSearchHeightCount = 256
	searchGrowthFactor       = 16
)

// findRelease4Key returns the key of a recent payment that release 4 made for account under idText,
// with any contents. A zero key proves nothing: the key hashes the contents, so only a statement
// shows it, and nodes need not keep one.
func (c *Client) findRelease4Key(ctx context.Context, account protocol.Address, idText string) protocol.IdempotencyKey {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	for _, e := range c.listSearchEndpoints() {
		if key, err := c.searchStatement(ctx, e, account, idText); err == nil {
			return key
		}
	}
	return protocol.IdempotencyKey{}
}

// listSearchEndpoints omits unhealthy endpoints, which would delay every payment.
func (c *Client) listSearchEndpoints() []*endpoint {
	options, _ := c.config.resolveOptions(nil) // The defaults are valid.
	candidates := c.dispatcher.orderCandidates(options)
	c.dispatcher.mutex.Lock()
	defer c.dispatcher.unlock()
	return slices.DeleteFunc(candidates, func(e *endpoint) bool { return !c.dispatcher.checkEndpoint(e, time.Now()) })
}

func (c *Client) searchStatement(ctx context.Context, e *endpoint, account protocol.Address, idText string) (key protocol.IdempotencyKey, _ error) {
	toHeight, earliestHeight, heightCount := c.GetVerifiedHeight(), uint64(1), uint64(initialSearchHeightCount)
	for pageCount := 0; pageCount < maxSearchPageCount && toHeight >= earliestHeight; pageCount++ {
		heightCount = min(heightCount, toHeight-earliestHeight+1)
		query := StatementQuery{Address: account, From: Position{Height: toHeight - heightCount + 1}, ToHeight: toHeight}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetStatement, &nerovav1.GetStatementRequest{
			Address: account.String(), FromHeight: query.From.Height, ToHeight: toHeight, MinHeight: toHeight, PageSize: searchPageSize,
		})
		if err != nil {
			return key, err
		}
		page, err := c.verifyStatement(ctx, e, query, response)
		if err != nil {
			return key, err
		}
		for _, entry := range page.Entries {
			if len(entry.MovedLegs) > 0 && entry.Payment.Account == account && entry.Payment.HasRelease4ID(idText) {
				return entry.Payment.Key, nil
			}
		}
		if earliestHeight = max(earliestHeight, page.EarliestHeight); page.HasMore && heightCount > 1 {
			heightCount = max(1, heightCount/searchGrowthFactor)
		} else {
			toHeight, heightCount = toHeight-heightCount, heightCount*searchGrowthFactor
		}
	}
	return key, nil
}
