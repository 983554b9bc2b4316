package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// PaymentStatus is what the ledger proves about a payment with an idempotency key.
type PaymentStatus string

// The statuses of a payment.
const (
	// PaymentOpen means that no payment with the key has succeeded, and one still can.
	PaymentOpen PaymentStatus = "open"
	// PaymentPaid means that a transaction with this account, key and contents succeeded.
	PaymentPaid PaymentStatus = "paid"
	// PaymentConflict means that a payment with other contents consumed the key.
	PaymentConflict PaymentStatus = "conflict"
	// PaymentConsumed is PaymentPaid or PaymentConflict: a payment consumed the key,
	// but no endpoint supplies its transaction.
	PaymentConsumed PaymentStatus = "consumed"
	// PaymentCanceled means that no payment with the key has succeeded or ever will.
	PaymentCanceled PaymentStatus = "canceled"
)

// Resolution is the verified status of a payment.
type Resolution struct {
	Status PaymentStatus
	// Consumer is the successful transaction that consumed the key. It is nil unless
	// Status is PaymentPaid or PaymentConflict.
	Consumer *CommittedTransaction
	// Block is a block at which the payment had Status.
	Block *protocol.CertifiedHeader
}

// ResolvePayments returns the status of each of operations, which must have idempotency
// keys of account. It reads each block that consumed one of the keys once.
//
// The state records one height for keyed.RangeSize keys of a series. That always locates
// the consumer of a payment ID's key, but only the latest consumers of a shared range.
func (c *Client) ResolvePayments(ctx context.Context, account protocol.Address, operations []protocol.Operation) ([]Resolution, error) {
	payments := make([]payment.Payment, len(operations))
	for index, operation := range operations {
		var err error
		if payments[index], err = payment.DecodeOperation(operation, account); err != nil {
			return nil, fmt.Errorf("operations[%d]: %w", index, err)
		} else if owner := payments[index].Account; owner != account {
			return nil, fmt.Errorf("the key of operations[%d] belongs to account %s, expected %s", index, owner, account)
		}
	}
	return c.resolvePayments(ctx, account, payments)
}

// ResolveTransaction is ResolvePayments for the payment in body.
func (c *Client) ResolveTransaction(ctx context.Context, body protocol.Body) (Resolution, error) {
	decoded, err := payment.Decode(body)
	if err != nil {
		return Resolution{}, err
	}
	resolutions, err := c.resolvePayments(ctx, decoded.Account, []payment.Payment{decoded})
	if err != nil {
		return Resolution{}, err
	}
	return resolutions[0], nil
}

func (c *Client) resolvePayments(ctx context.Context, account protocol.Address, payments []payment.Payment) ([]Resolution, error) {
	keys := make([]protocol.IdempotencyKey, len(payments))
	for index := range payments {
		keys[index] = payments[index].Key
	}
	statuses, err := c.GetKeyStatuses(ctx, account, keys)
	if err != nil {
		return nil, err
	}
	resolutions, indexesByHeight := make([]Resolution, len(keys)), map[uint64][]int{}
	for index, status := range statuses {
		resolutions[index].Block = status.Block
		switch status.Status {
		case keyed.StatusOpen:
			resolutions[index].Status = PaymentOpen
		case keyed.StatusCanceled:
			resolutions[index].Status = PaymentCanceled
		case keyed.StatusConsumed:
			resolutions[index].Status = PaymentConsumed
			indexesByHeight[status.LastWriteHeight] = append(indexesByHeight[status.LastWriteHeight], index)
		}
	}
	for _, height := range slices.Sorted(maps.Keys(indexesByHeight)) {
		consumers, err := c.fetchConsumers(ctx, account, height)
		if err != nil {
			return nil, fmt.Errorf("read the block at height %d: %w", height, err)
		}
		for _, index := range indexesByHeight[height] {
			if found, isFound := consumers[keys[index]]; isFound {
				resolutions[index].Status, resolutions[index].Consumer = PaymentConflict, found.copyTransaction()
				if found.contents.HasSameContents(payments[index]) {
					resolutions[index].Status = PaymentPaid
				}
			}
		}
	}
	return resolutions, nil
}

// keyConsumer is the successful payment at index in block.
type keyConsumer struct {
	block    *Block
	index    int
	contents payment.Payment
}

// copyTransaction returns a value that does not retain the block's body.
func (k keyConsumer) copyTransaction() *CommittedTransaction {
	body := k.block.Transactions[k.index].Body()
	body.Payload = slices.Clone(body.Payload)
	return &CommittedTransaction{Body: body, Receipt: k.block.BuildReceipt(k.index)}
}

// fetchConsumers returns the payments that consumed keys of account at height. It
// returns none if every endpoint has pruned the block or withholds it from the token.
func (c *Client) fetchConsumers(ctx context.Context, account protocol.Address, height uint64) (map[protocol.IdempotencyKey]keyConsumer, error) {
	consumers := map[protocol.IdempotencyKey]keyConsumer{}
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: height, To: height}) {
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); (isRefusal && refusal.Code == protocol.RefusalPruned) ||
			connect.CodeOf(err) == connect.CodePermissionDenied {
			break
		} else if err != nil {
			return nil, err
		}
		for index, transaction := range block.Transactions {
			if transaction.Format().Version < keyed.Version || block.Results[index].Code != protocol.ResultSucceeded {
				continue
			}
			// A format of a later release does not decode, which leaves PaymentConsumed.
			if decoded, err := payment.Decode(transaction.Body()); err == nil && decoded.Account == account && len(decoded.Legs) > 0 {
				consumers[decoded.Key] = keyConsumer{block, index, decoded}
			}
		}
	}
	return consumers, nil
}
