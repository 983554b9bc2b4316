package client

import (
	"context"
	"fmt"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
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
	// Record is the record of the payment ID whose key this is, or zero. Status and LastWriteHeight reflect it.
	Record record.Record
	// rangeStatus ignores Record.
	rangeStatus keyed.Status
	// hasOtherClosedKeys means that a consumed key may have been consumed below LastWriteHeight.
	hasOtherClosedKeys bool
}

// provenRange is a key range with the block after which it had that value.
type provenRange struct {
	record.KeyEntries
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
		statuses[index] = proven.buildStatus(key.Index)
	}
	return statuses, nil
}

func (r *provenRange) buildStatus(index uint64) KeyStatus {
	status := KeyStatus{Block: r.block, rangeStatus: r.Range.GetStatus(index)}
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
		// Each proof covers a range and the record beside it.
		var proofs [][]byte
		for _, proof := range response.GetProofs() {
			proofs = append(proofs, proof, proof)
		}
		return response.GetCertifiedHeader(), proofs, err
	}}
	for _, key := range keys {
		rangeKey := keyed.ComputeStateKey(account, key)
		keyTexts, query.keys = append(keyTexts, key.String()), append(query.keys, rangeKey, record.FindStateKey(rangeKey))
	}
	answer, err := c.readCurrentState(ctx, e, query)
	if err != nil {
		return nil, err
	}
	ranges := make([]provenRange, len(answer.values)/2)
	for index := range ranges {
		if ranges[index].KeyEntries, err = record.DecodeKeyEntries(answer.values[2*index], answer.values[2*index+1]); err != nil {
			return nil, fmt.Errorf("verify idempotency key %s: %w", keys[index], err)
		}
		ranges[index].block = answer.block
	}
	return ranges, nil
}
