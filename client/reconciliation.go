package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// ErrIncompleteStatement means that a statement's entries do not add up to its proven balances.
var ErrIncompleteStatement = errors.New("the statement is incomplete")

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
	request := &nerovav1.GetBalanceRequest{Address: address.String(), AssetId: uint32(asset), MinHeight: c.GetVerifiedHeight()}
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
		response, err := callWithTimeout(ctx, &c.config, e.service.GetBalance, request)
		if err == nil {
			proof = BalanceProof{address, asset, response.GetProof().GetCertifiedHeader(), response.GetProof().GetProof()}
			balance, err = c.verifyBalance(ctx, e, proof, request.GetMinHeight())
		}
		return err
	})
	return balance, proof, err
}

func (c *Client) verifyBalance(ctx context.Context, e *endpoint, proof BalanceProof, minHeight uint64) (*Balance, error) {
	message := &nerovav1.StateProof{CertifiedHeader: proof.CertifiedHeader, Proof: proof.Proof}
	value, block, err := c.verifier.verifyState(ctx, e, message, protocol.ComputeBalanceKey(proof.Address, proof.Asset), minHeight)
	if err != nil {
		return nil, err
	}
	return decodeBalance(value, block)
}

// VerifyBalanceProof returns the balance that a stored proof proves.
func (c *Client) VerifyBalanceProof(ctx context.Context, proof BalanceProof, options ...Option) (balance *Balance, err error) {
	err = c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) (err error) {
		balance, err = c.verifyBalance(ctx, e, proof, 0)
		return err
	})
	return balance, err
}

// Movement is one debit or credit of a balance. A settlement can have several.
type Movement struct {
	Entry *StatementEntry
	// Counterparty is nil in a mint or a burn.
	Counterparty *protocol.Address
	// Amount is negative in a debit. Balance is the sum of the opening balance and the movements through this one.
	Amount, Balance *big.Int
}

// ReconciliationQuery names two verified values of one balance.
type ReconciliationQuery struct {
	Address protocol.Address
	Asset   protocol.AssetID
	// An Opening without a Block is the balance at genesis.
	Opening, Closing Balance
}

// Reconcile passes to visit every movement between two balances, in order, and returns
// ErrIncompleteStatement unless they add up to the difference. Use the movements only if it
// returns nil. It cannot detect omitted movements whose sum is zero.
func (c *Client) Reconcile(ctx context.Context, query ReconciliationQuery, visit func(Movement) error, options ...Option) error {
	pages := StatementQuery{Address: query.Address, From: Position{Height: 1}, ToHeight: query.Closing.Block.Header.Height, PageSize: maxStatementPageSize}
	if query.Opening.Block != nil {
		pages.From.Height += query.Opening.Block.Header.Height
	}
	firstHeight, sum := pages.From.Height, query.Opening.Amount.BigInt()
	if firstHeight > pages.ToHeight+1 {
		return fmt.Errorf("opening balance has height %d, expected at most the closing height %d", firstHeight-1, pages.ToHeight)
	}
	for pages.From.Height <= pages.ToHeight {
		page, err := c.GetStatement(ctx, pages, options...)
		if err != nil {
			return err
		}
		for index := range page.Entries {
			if err := query.visitEntry(&page.Entries[index], sum, visit); err != nil {
				return err
			}
		}
		if pages.From = page.Next; !page.HasMore {
			break
		}
	}
	if sum.Cmp(query.Closing.Amount.BigInt()) != 0 {
		return fmt.Errorf("%w: the entries of heights %d to %d lead from %s to %s units, but the closing balance is %s",
			ErrIncompleteStatement, firstHeight, pages.ToHeight, query.Opening.Amount, sum, query.Closing.Amount)
	}
	return nil
}

// visitEntry adds the movements of entry to balance, which may be negative only between the legs of a settlement.
func (q ReconciliationQuery) visitEntry(entry *StatementEntry, balance *big.Int, visit func(Movement) error) error {
	for _, movement := range q.listMovements(entry) {
		movement.Balance = new(big.Int).Set(balance.Add(balance, movement.Amount))
		if err := visit(movement); err != nil {
			return err
		}
	}
	if balance.Sign() < 0 {
		return fmt.Errorf("%w: the entries through height %d lead to a balance of %s units", ErrIncompleteStatement, entry.Receipt.Block.Header.Height, balance)
	}
	return nil
}

func (q ReconciliationQuery) listMovements(entry *StatementEntry) (movements []Movement) {
	for _, leg := range entry.MovedLegs {
		if leg.Asset == q.Asset && leg.Debits(q.Address) {
			movements = append(movements, Movement{Entry: entry, Counterparty: leg.To, Amount: new(big.Int).Neg(leg.Amount.BigInt())})
		}
		if leg.Asset == q.Asset && leg.Credits(q.Address) {
			movements = append(movements, Movement{Entry: entry, Counterparty: leg.From, Amount: leg.Amount.BigInt()})
		}
	}
	return movements
}
