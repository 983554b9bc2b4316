package client

import (
	"context"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// maxKeysPerCall is the API's limit for GetKeyStatuses.
const maxKeysPerCall = 128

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
	// hasOtherClosedKeys means that a consumed key may have been consumed below LastWriteHeight.
	hasOtherClosedKeys bool
}

// provenRange is a key range with the block after which it had that value.
type provenRange struct {
	keyed.KeyRange
	block *protocol.CertifiedHeader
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

// GetKeyStatuses is GetKeyStatus for any number of keys, in their order. It makes
// one call for every 128 key ranges, so the statuses can be of different blocks.
func (c *Client) GetKeyStatuses(ctx context.Context, account protocol.Address, keys []protocol.IdempotencyKey, options ...Option) ([]KeyStatus, error) {
	var firstKeys []protocol.IdempotencyKey
	rangeIndexes := map[protocol.IdempotencyKey]int{}
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return nil, fmt.Errorf("keys[%d]: %w", index, err)
		}
		firstKey := getFirstKeyOfRange(key)
		if _, isListed := rangeIndexes[firstKey]; !isListed {
			rangeIndexes[firstKey] = len(firstKeys)
			firstKeys = append(firstKeys, firstKey)
		}
	}
	ranges := make([]provenRange, 0, len(firstKeys))
	for len(ranges) < len(firstKeys) {
		page := firstKeys[len(ranges):min(len(ranges)+maxKeysPerCall, len(firstKeys))]
		err := c.callWithFailover(ctx, options, func(ctx context.Context, e *endpoint) error {
			fetched, err := c.fetchKeyRanges(ctx, e, account, page)
			ranges = append(ranges, fetched...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	statuses := make([]KeyStatus, len(keys))
	for index, key := range keys {
		proven := &ranges[rangeIndexes[getFirstKeyOfRange(key)]]
		statuses[index] = KeyStatus{Status: proven.GetStatus(key.Index), LastWriteHeight: proven.LastWriteHeight, Block: proven.block}
		if statuses[index].Status == keyed.StatusConsumed {
			var singleKeyRange keyed.KeyRange
			singleKeyRange.CloseKey(key.Index, keyed.StatusConsumed, proven.LastWriteHeight)
			statuses[index].hasOtherClosedKeys = singleKeyRange != proven.KeyRange
		}
	}
	return statuses, nil
}

func getFirstKeyOfRange(key protocol.IdempotencyKey) protocol.IdempotencyKey {
	key.Index -= key.Index % keyed.RangeSize
	return key
}

// fetchKeyRanges returns the ranges of a non-empty prefix of keys, which must be in distinct ranges.
func (c *Client) fetchKeyRanges(ctx context.Context, e *endpoint, account protocol.Address, keys []protocol.IdempotencyKey) ([]provenRange, error) {
	var keyTexts []string
	query := stateQuery{fetch: func(ctx context.Context, e *endpoint, minHeight uint64) ([]byte, [][]byte, error) {
		request := &nerovav1.GetKeyStatusesRequest{Address: account.String(), IdempotencyKeys: keyTexts, MinHeight: minHeight}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetKeyStatuses, request)
		return response.GetCertifiedHeader(), response.GetProofs(), err
	}}
	for _, key := range keys {
		keyTexts, query.keys = append(keyTexts, key.String()), append(query.keys, keyed.ComputeStateKey(account, key))
	}
	answer, err := c.readCurrentState(ctx, e, query)
	if err != nil {
		return nil, err
	}
	ranges := make([]provenRange, len(answer.values))
	for index, value := range answer.values {
		if ranges[index].KeyRange, err = keyed.DecodeKeyRange(value); err != nil {
			return nil, fmt.Errorf("verify idempotency key %s: %w", keys[index], err)
		}
		ranges[index].block = answer.block
	}
	return ranges, nil
}
