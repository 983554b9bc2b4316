package client

import (
	"context"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
)

// KeyStatus is the proven status of an idempotency key.
type KeyStatus struct {
	// Status is final unless it is keyed.StatusOpen.
	Status keyed.Status
	// LastWriteHeight is the last height at which a key of the same range of
	// keyed.RangeSize indexes was closed, or 0 if none was.
	LastWriteHeight uint64
	// Block is the block after which the key had Status. If the key is open, a
	// transaction with it whose expiry is before the block's time will never succeed.
	Block *protocol.CertifiedHeader
	// Record is the record of the payment ID whose key this is, or zero. Status and LastWriteHeight reflect it.
	Record record.Record
	// rangeStatus ignores Record.
	rangeStatus keyed.Status
	// hasOtherClosedKeys means that a consumed key may have been consumed below LastWriteHeight.
	hasOtherClosedKeys bool
}

// GetKeyStatus returns the status of an idempotency key of the paying account.
// It needs no history, so every node can prove it at any later time. Like
// GetBalance, it reflects everything that this client has returned.
func (c *Client) GetKeyStatus(ctx context.Context, account protocol.Address, key protocol.IdempotencyKey, options ...Option) (KeyStatus, error) {
	statuses, err := c.GetKeyStatuses(ctx, account, []protocol.IdempotencyKey{key}, options...)
	if err != nil {
		return KeyStatus{}, err
	}
	return statuses[0], nil
}

// GetKeyStatuses is GetKeyStatus for any number of keys, in their order. It may
// make several calls, so the statuses can be of different blocks.
func (c *Client) GetKeyStatuses(ctx context.Context, account protocol.Address, keys []protocol.IdempotencyKey, options ...Option) ([]KeyStatus, error) {
	if len(keys) == 0 {
		return []KeyStatus{}, nil
	}
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return nil, fmt.Errorf("keys[%d]: %w", index, err)
		}
	}
	reader := rangeReader{client: c, account: account, keys: keys, statuses: make([]KeyStatus, len(keys))}
	if err := reader.readStatuses(ctx, options); err != nil {
		return nil, err
	}
	return reader.statuses, nil
}

func buildKeyStatus(r *record.KeyEntries, block *protocol.CertifiedHeader, index uint64) KeyStatus {
	status := KeyStatus{Block: block, rangeStatus: r.Range.GetStatus(index)}
	if status.Status, status.LastWriteHeight = r.GetStatus(index); index == 0 {
		status.Record = r.Record
	}
	if status.Status == keyed.StatusConsumed && status.Record.Status != record.StatusPaid {
		var singleKeyRange keyed.KeyRange
		singleKeyRange.CloseKey(index, keyed.StatusConsumed, r.Range.LastWriteHeight)
		status.hasOtherClosedKeys = singleKeyRange != r.Range
	}
	return status
}
