package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// Position identifies a transaction by its height and its index in the block.
type Position struct {
	Height uint64 `json:"height"`
	Index  uint32 `json:"index"`
}

func getPosition(receipt *protocol.Receipt) Position {
	return Position{Height: receipt.Block.Header.Height, Index: receipt.Index}
}

func (p Position) isBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index)) < 0
}

// StatementQuery selects a page of an account's transactions.
type StatementQuery struct {
	Address protocol.Address
	// From is the first position. Height 0 selects the earliest that the node has.
	From Position
	// ToHeight is the last height. 0 selects the latest.
	ToHeight uint64
	// PageSize bounds the entries. 0 selects 100; a node returns at most 1,000.
	PageSize uint32
}

// StatementEntry is a verified transaction that names the account. It moved
// nothing unless its result is protocol.ResultSucceeded.
type StatementEntry struct {
	CommittedTransaction
	Payment payment.Payment
}

// StatementPage is a part of a statement, in the order of execution.
type StatementPage struct {
	Entries []StatementEntry
	// Next is StatementQuery.From of the next page. Without HasMore, it is
	// where a later query continues.
	Next    Position
	HasMore bool
	// EarliestHeight and LatestHeight are the range that the node claims to cover.
	EarliestHeight, LatestHeight uint64
}

// GetStatement returns a page from a node that keeps a statement index. Each
// entry is proven, but the absence of further entries is only the node's claim.
func (c *Client) GetStatement(ctx context.Context, query StatementQuery, options ...Option) (*StatementPage, error) {
	request := &nerovav1.GetStatementRequest{
		Address: query.Address.String(), FromHeight: query.From.Height, FromIndex: query.From.Index,
		ToHeight: query.ToHeight, PageSize: query.PageSize, MinHeight: c.GetVerifiedHeight(),
	}
	var page *StatementPage
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		response, err := callWithTimeout(ctx, &c.config, e.service.GetStatement, request)
		if err == nil {
			page, err = c.verifyStatement(ctx, e, query, response)
		}
		return err
	})
	return page, err
}

func (c *Client) verifyStatement(ctx context.Context, e *endpoint, query StatementQuery, response *nerovav1.GetStatementResponse) (*StatementPage, error) {
	page := &StatementPage{
		Next: query.From, HasMore: response.GetHasMore(), EarliestHeight: response.GetEarliestHeight(), LatestHeight: response.GetLatestHeight(),
	}
	for _, group := range response.GetBlocks() {
		block, err := c.verifier.verifyHeader(ctx, e, group.GetCertifiedHeader())
		if err != nil {
			return nil, err
		}
		for _, message := range group.GetEntries() {
			entry, err := verifyStatementEntry(message, block)
			if err != nil {
				return nil, err
			}
			position := getPosition(entry.Receipt)
			if position.isBefore(page.Next) || (query.ToHeight != 0 && position.Height > query.ToHeight) || !entry.Payment.Involves(query.Address) {
				return nil, fmt.Errorf("statement entry at height %d, index %d is repeated, out of order or outside the query", position.Height, position.Index)
			}
			page.Entries, page.Next = append(page.Entries, entry), Position{Height: position.Height, Index: position.Index + 1}
		}
	}
	if page.HasMore && len(page.Entries) == 0 {
		return nil, errors.New("statement page is empty although has_more is set")
	}
	return page, nil
}

func verifyStatementEntry(message *nerovav1.StatementEntry, block *protocol.CertifiedHeader) (entry StatementEntry, err error) {
	transaction, err := protocol.DecodeTransaction(message.GetTransaction())
	if err != nil {
		return entry, errors.New("statement entry has a malformed transaction")
	}
	entry.Body = transaction.Body()
	if entry.Receipt, err = verifyReceipt(message.GetReceipt(), block); err != nil {
		return entry, err
	}
	entry.Payment, err = payment.Decode(entry.Body)
	return entry, errors.Join(entry.checkBody(), err)
}
