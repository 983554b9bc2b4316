package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

const maxStatementPageSize = 1000

// Position identifies a transaction by its height and its index in the block.
type Position struct {
	Height uint64 `json:"height"`
	Index  uint32 `json:"index"`
}

func getPosition(receipt *protocol.Receipt) Position {
	return Position{Height: receipt.Block.Header.Height, Index: receipt.Index}
}

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

func (p Position) isBefore(other Position) bool { return p.compare(other) < 0 }

// StatementQuery selects a page of an account's transactions.
type StatementQuery struct {
	Address protocol.Address
	// From is the first position. The zero value selects the start of the chain.
	From Position
	// ToHeight is the last height. 0 selects the latest.
	ToHeight uint64
	// PageSize bounds the entries. 0 selects 100; a node returns at most 1,000.
	PageSize uint32
	// Reference, unless empty, selects the entries with exactly this reference.
	Reference string
	// PaymentID, unless empty, selects the entries with this ID in any letter case, except those of release 4.
	PaymentID string
	// selectsMints asks for the mints that Address issued. Earlier builds return its statement instead.
	selectsMints bool
	// adaptsPageSize replaces PageSize by a size that suits the link to the node.
	adaptsPageSize bool
}

func (q StatementQuery) hasFilter() bool { return q.Reference != "" || q.PaymentID != "" }

func (q StatementQuery) coversPayment(contents payment.Payment) bool {
	return contents.Involves(q.Address) || (q.selectsMints && contents.Account == q.Address)
}

// StatementEntry is a verified transaction that names the account. The results already_paid,
// payment_conflict and key_consumed mean that an earlier payment with Payment.ID or Payment.Key succeeded.
type StatementEntry struct {
	CommittedTransaction
	// Payment is what the transaction requested, whatever its result.
	Payment payment.Payment
	// MovedLegs is empty unless the result is protocol.ResultSucceeded.
	MovedLegs []payment.Leg
}

// StatementPage is a part of a statement, in the order of execution.
type StatementPage struct {
	Entries []StatementEntry
	// Next is StatementQuery.From of the next page. Without HasMore, it is
	// where a later query continues, and it advances even if the account is idle.
	Next Position
	// HasMore can be set on a page without entries.
	HasMore bool
	// EarliestHeight and LatestHeight delimit the blocks that the node claims to hold.
	EarliestHeight, LatestHeight uint64
}

// GetStatement returns a page from a node whose statement index covers the
// requested heights, or an error if none does. Each entry is proven, but the
// absence of further entries is only the node's claim: Reconcile checks it.
func (c *Client) GetStatement(ctx context.Context, query StatementQuery, options ...Option) (*StatementPage, error) {
	var page *StatementPage
	err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		page, err = c.fetchStatementPage(ctx, e, query)
		return err
	})
	return page, err
}

func (c *Client) fetchStatementPage(ctx context.Context, e *endpoint, query StatementQuery) (*StatementPage, error) {
	// Nodes of releases 1 to 3 shorten a range unless from_height and min_height name its ends.
	query.From = cmp.Or(query.From, Position{Height: 1})
	if query.ToHeight == math.MaxUint64 {
		query.ToHeight = 0
	}
	request := &nerovav1.GetStatementRequest{
		Address: query.Address.String(), FromHeight: query.From.Height, FromIndex: query.From.Index, Reference: query.Reference, PaymentId: query.PaymentID,
		ToHeight: query.ToHeight, PageSize: query.PageSize, MinHeight: cmp.Or(query.ToHeight, c.GetVerifiedHeight()), SelectsMints: query.selectsMints,
	}
	response, err := c.requestStatement(ctx, e, request, query.adaptsPageSize)
	if err != nil {
		return nil, err
	} else if response.GetLatestHeight() < request.GetMinHeight() {
		return nil, protocol.NewRefusal(protocol.RefusalUnavailable, "statement ends at height %d, expected at least %d", response.GetLatestHeight(), request.GetMinHeight())
	}
	page, err := c.verifyStatement(ctx, e, query, response)
	if err == nil && query.hasFilter() { // A node may lack a filter.
		page.Entries = slices.DeleteFunc(page.Entries, func(entry StatementEntry) bool { return !entry.Payment.MatchesFilter(query.Reference, query.PaymentID) })
	}
	return page, err
}

// visitStatement reads every page of heights, whose To must not be 0.
func (c *Client) visitStatement(ctx context.Context, address protocol.Address, heights BlockRange, visit func(*StatementEntry) error, options ...Option) error {
	return visitPages(address, heights, visit, func(query StatementQuery) (*StatementPage, error) { return c.GetStatement(ctx, query, options...) })
}

func visitPages(address protocol.Address, heights BlockRange, visit func(*StatementEntry) error, fetchPage func(StatementQuery) (*StatementPage, error)) error {
	query := StatementQuery{Address: address, From: Position{Height: heights.From}, ToHeight: heights.To, adaptsPageSize: true}
	for hasMore := true; hasMore && query.From.Height <= query.ToHeight; {
		page, err := fetchPage(query)
		for index := 0; err == nil && index < len(page.Entries); index++ {
			err = visit(&page.Entries[index])
		}
		if err != nil {
			return err
		}
		query.From, hasMore = page.Next, page.HasMore
	}
	return nil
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
			if position.isBefore(page.Next) || (query.ToHeight != 0 && position.Height > query.ToHeight) || !query.coversPayment(entry.Payment) {
				return nil, fmt.Errorf("statement entry at height %d, index %d is repeated, out of order or outside the query", position.Height, position.Index)
			}
			page.Entries = append(page.Entries, entry)
			page.Next = Position{Height: position.Height, Index: position.Index + 1}
		}
	}
	if err := c.verifyStatementEnd(ctx, e, query, response.GetLatestCertifiedHeader()); err != nil {
		return nil, err
	}
	// Beyond the verified height, one false response could skip the entries of future blocks.
	next := Position{Height: min(page.LatestHeight, c.GetVerifiedHeight(), cmp.Or(query.ToHeight, math.MaxUint64)) + 1}
	if claimed := (Position{Height: response.GetNextHeight(), Index: response.GetNextIndex()}); page.HasMore && claimed.isBefore(next) {
		next = claimed
	}
	if page.Next.isBefore(next) {
		page.Next = next
	}
	// Only a filter by reference makes a correct node stop within a block without an entry.
	if page.HasMore && len(page.Entries) == 0 && (page.Next == query.From || (!query.hasFilter() && page.Next.Height == query.From.Height)) {
		return nil, errors.New("statement page is empty and does not advance although has_more is set")
	}
	return page, nil
}

// verifyStatementEnd takes the node's latest header, which releases 1 to 3 do not send.
func (c *Client) verifyStatementEnd(ctx context.Context, e *endpoint, query StatementQuery, encoded []byte) error {
	var latest *protocol.CertifiedHeader
	var err error
	if len(encoded) > 0 {
		latest, err = c.verifier.verifyHeader(ctx, e, encoded)
	} else if query.ToHeight == 0 {
		latest, _, err = c.fetchLatestHeader(ctx, e, 0)
	}
	if err == nil && query.ToHeight == 0 {
		err = c.checkAge(ctx, latest.Header)
	}
	return err
}

func verifyStatementEntry(message *nerovav1.StatementEntry, block *protocol.CertifiedHeader) (entry StatementEntry, err error) {
	transaction, err := protocol.DecodeTransaction(message.GetTransaction())
	if err != nil {
		return entry, errors.New("statement entry has a malformed transaction")
	}
	entry.Body = transaction.Body()
	if entry.Receipt, err = verifyReceipt(message.GetReceipt(), block, nil); err != nil {
		return entry, err
	}
	if entry.Payment, err = payment.Decode(entry.Body); entry.Receipt.Result.Code == protocol.ResultSucceeded {
		entry.MovedLegs = entry.Payment.Legs
	}
	return entry, errors.Join(entry.checkBody(), err)
}
