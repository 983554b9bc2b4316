package statement

import (
	"context"
	"iter"
	"math"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/payment"
)

const pollInterval = 2 * time.Millisecond

// ReadPage returns every entry of query before the page's next position.
func (x *Index) ReadPage(ctx context.Context, query nodeinfo.StatementQuery) (*nodeinfo.StatementPage, error) {
	if err := x.source.WaitForHeight(ctx, min(max(query.MinHeight, x.source.GetAcknowledgedHeight()), query.ToHeight)); err != nil {
		return nil, err
	}
	page := &nodeinfo.StatementPage{
		NextHeight: query.FromHeight, NextIndex: query.FromIndex, EarliestHeight: x.source.GetEarliestHeight(), Latest: x.source.GetLastHeader(),
	}
	query.ToHeight = min(query.ToHeight, page.Latest.Header.Height)
	reader := pageReader{index: x, query: query, page: page, startTime: time.Now()}
	reader.entries = entryReader{source: x.source, layouts: layoutReader{catalog: &x.catalog}}
	defer reader.entries.layouts.closeTable()
	for page.NextHeight <= query.ToHeight && !page.HasMore {
		if err := reader.advancePosition(ctx); err != nil {
			return nil, err
		}
	}
	return page, nil
}

// pageReader fills one page.
type pageReader struct {
	index     *Index
	query     nodeinfo.StatementQuery
	page      *nodeinfo.StatementPage
	entries   entryReader
	startTime time.Time
}

// advancePosition reads the table or memtable of the next position, or waits briefly for one.
func (r *pageReader) advancePosition(ctx context.Context) error {
	page := r.page
	if earliestHeight := r.index.source.GetEarliestHeight(); page.NextHeight < earliestHeight {
		return protocol.NewRefusal(protocol.RefusalPruned,
			"the statement needs height %d, but the node's earliest height is %d: ask an archive node, or start the statement at a later height", page.NextHeight, earliestHeight)
	}
	switch scan, lastHeight := r.findScanner(page.NextHeight); {
	case scan != nil:
		return r.index.discardIfDamaged(r.appendEntries(scan, min(lastHeight, r.query.ToHeight)))
	case !r.isPastDeadline():
		_ = periodic.Sleep(ctx, pollInterval)
		return ctx.Err()
	case len(page.Entries) > 0:
		page.HasMore = true
		return nil
	default:
		return protocol.NewRefusal(protocol.RefusalUnavailable, "the statement index does not cover height %d yet", page.NextHeight)
	}
}

// findScanner reads mints from the block at height, because the index lists them only under their recipients.
func (r *pageReader) findScanner(height uint64) (_ scanFunc, lastHeight uint64) {
	if !r.query.SelectsMints {
		return r.index.catalog.findScanner(height)
	}
	return r.scanMints, height
}

func (r *pageReader) scanMints(first, _ positionKey) iter.Seq2[positionKey, error] {
	return func(yield func(positionKey, error) bool) {
		height, firstIndex := decodeKey(first)
		block, _, err := readBlock(r.index.source, height)
		if err != nil {
			yield(first, err)
			return
		}
		for index := firstIndex; int(index) < len(block.Transactions); index++ {
			decoded, err := payment.Decode(block.Transactions[index].Body())
			isSelected := err == nil && decoded.Kind == "mint" && decoded.Account == r.query.Address
			if isSelected && !yield(encodeKey(r.query.Address, height, index), nil) {
				return
			}
		}
	}
}

func (r *pageReader) appendEntries(scan scanFunc, lastHeight uint64) error {
	page, address := r.page, r.query.Address
	hasAdvanced := len(page.Entries) > 0
	for key, err := range scan(encodeKey(address, page.NextHeight, page.NextIndex), encodeKey(address, lastHeight, math.MaxUint32)) {
		if err != nil {
			return err
		}
		height, index := decodeKey(key)
		if index == layoutIndex {
			continue
		} else if page.HasMore = len(page.Entries) == r.query.MaxEntryCount || (hasAdvanced && r.isPastDeadline()); page.HasMore {
			page.NextHeight, page.NextIndex = height, index
			return nil
		}
		entry, err := r.entries.readEntry(key)
		if err != nil {
			return err
		} else if r.isSelected(entry.Transaction) && !isFailedExpiry(entry.Transaction, entry.Receipt) {
			page.Entries = append(page.Entries, entry)
		}
		page.NextHeight, page.NextIndex, hasAdvanced = height, index+1, true
	}
	page.NextHeight, page.NextIndex = lastHeight+1, 0
	page.HasMore = lastHeight < r.query.ToHeight && r.isPastDeadline()
	return nil
}

func (r *pageReader) isPastDeadline() bool {
	if len(r.page.Entries) == 0 {
		return time.Since(r.startTime) >= r.index.limits.maxEmptyPageDuration
	}
	return time.Since(r.startTime) >= r.index.limits.maxPageDuration
}

func (r *pageReader) isSelected(transaction *protocol.Transaction) bool {
	if r.query.Reference == "" && r.query.PaymentID == "" {
		return true
	}
	decoded, _ := payment.Decode(transaction.Body()) // It was decoded when it was indexed.
	return decoded.MatchesFilter(r.query.Reference, r.query.PaymentID)
}

// isFailedExpiry selects what no party has requested: a validator's repetition of an expiry.
func isFailedExpiry(transaction *protocol.Transaction, receipt *protocol.Receipt) bool {
	return transaction.Format() == hold.Expire{}.Format() && receipt.Result.Code != protocol.ResultSucceeded
}
