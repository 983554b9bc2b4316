package client

import (
	"context"
	"slices"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// The search of a statement reads backward, in growing ranges of heights. A page has the
// oldest entries of its range, so the rest of a full range is halved, and read newer half first.
const (
	searchPageSize           = 50
	maxSearchEntryCount      = 800
	maxSearchPageCount       = 32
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
	// The last element of unread is the newest range.
	var unread []StatementQuery
	for toHeight, heightCount := c.GetVerifiedHeight(), uint64(initialSearchHeightCount); toHeight > 0; heightCount *= searchGrowthFactor {
		fromHeight := toHeight - min(heightCount, toHeight) + 1
		unread, toHeight = slices.Insert(unread, 0, StatementQuery{Address: account, From: Position{Height: fromHeight}, ToHeight: toHeight}), fromHeight-1
	}
	var earliest Position
	for pageCount, entryCount := 0, 0; len(unread) > 0 && pageCount < maxSearchPageCount && entryCount < maxSearchEntryCount; pageCount++ {
		query := unread[len(unread)-1]
		if unread = unread[:len(unread)-1]; query.ToHeight < earliest.Height {
			break
		} else if query.From.isBefore(earliest) {
			query.From = earliest
		}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetStatement, &nerovav1.GetStatementRequest{
			Address: account.String(), FromHeight: query.From.Height, FromIndex: query.From.Index,
			ToHeight: query.ToHeight, MinHeight: query.ToHeight, PageSize: searchPageSize,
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
		if earliest.Height, entryCount = page.EarliestHeight, entryCount+len(page.Entries); !page.HasMore || page.Next.Height > query.ToHeight {
			continue
		}
		middleHeight := page.Next.Height + (query.ToHeight-page.Next.Height)/2
		if unread = append(unread, StatementQuery{Address: account, From: page.Next, ToHeight: middleHeight}); middleHeight < query.ToHeight {
			unread = append(unread, StatementQuery{Address: account, From: Position{Height: middleHeight + 1}, ToHeight: query.ToHeight})
		}
	}
	return key, nil
}
