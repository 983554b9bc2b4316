package client

import (
	"cmp"
	"context"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// initialStatementPageSize is small, because the rest of a canceled response delays the next ones on a slow link.
const initialStatementPageSize = 125

// requestStatement makes one call. With adaptsPageSize, it sets the page size
// to one that e has been delivering well within the timeout of a call.
func (c *Client) requestStatement(ctx context.Context, e *endpoint, request *nerovav1.GetStatementRequest, adaptsPageSize bool) (*nerovav1.GetStatementResponse, error) {
	if !adaptsPageSize {
		return callWithTimeout(ctx, &c.config, e.service.GetStatement, request)
	}
	pageSize, startedAt := cmp.Or(e.statementPageSize.Load(), initialStatementPageSize), time.Now()
	request.PageSize = pageSize
	response, err := callWithTimeout(ctx, &c.config, e.service.GetStatement, request)
	if elapsed, timeout := time.Since(startedAt), c.config.computeCallTimeout(); elapsed >= timeout {
		e.statementPageSize.Store(max(pageSize/4, 1))
	} else if response.GetHasMore() && elapsed < timeout/3 {
		e.statementPageSize.Store(min(2*pageSize, maxStatementPageSize))
	}
	return response, err
}
