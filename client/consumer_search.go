package client

import (
	"context"
	"errors"
	"math"

	"nerova.example/ledger/protocol"
)

// maxScannedBlockCount is the longest range for which whole blocks are preferred to a statement index.
const maxScannedBlockCount = 16

// errRecipientDenied reports that a node served only the issuer's statement and mints. That answer
// is complete unless the node is an earlier build, which ignores the request for mints.
var errRecipientDenied = errors.New("read the statement of a mint's recipient")

// searchEarlierConsumers finds the payments that consumed keys before the last write to their ranges, whose height
// is in lastWriteHeights. It reads backward in doubling ranges of heights, and deletes each key that it visits.
// Only history that no endpoint supplies ends it without an error, because any other failure may hide a conflict.
func (c *Client) searchEarlierConsumers(
	ctx context.Context, search consumerSearch, lastWriteHeights map[protocol.IdempotencyKey]uint64, visit func(keyConsumer) error,
) error {
	searchContext, cancel := context.WithTimeout(ctx, max(c.config.RetryTimeout, DefaultRetryTimeout))
	defer cancel()
	for lowestReadHeight, heightCount := uint64(math.MaxUint64), uint64(1); ; {
		var endHeight uint64
		search.keys = nil
		for key, height := range lastWriteHeights {
			search.keys, endHeight = append(search.keys, key), max(endHeight, min(height, lowestReadHeight))
		}
		if endHeight <= 1 {
			return nil
		} else if endHeight < lowestReadHeight {
			heightCount = 1
		}
		heightCount = min(heightCount, endHeight-1)
		search.heights = BlockRange{From: endHeight - heightCount, To: endHeight - 1}
		consumers, err := c.readConsumers(searchContext, search)
		for key := range consumers {
			delete(lastWriteHeights, key)
		}
		if err := visitConsumers(consumers, visit); err != nil {
			return err
		}
		switch {
		case err == nil:
			lowestReadHeight, heightCount = search.heights.From, 2*heightCount
		case isHistoryMissing(err) && heightCount > 1:
			heightCount /= 2
		case isHistoryMissing(err):
			return nil
		case searchContext.Err() != nil && ctx.Err() == nil:
			return protocol.NewRefusal(protocol.RefusalUnavailable,
				"the search for an earlier payment timed out at height %d; a node with a statement index shortens it: %v", search.heights.To, err)
		default:
			return err
		}
	}
}

// mapSharedRangeHeights returns the last write height of each key at indexes whose range has other closed keys.
func mapSharedRangeHeights(indexes []int, keys []protocol.IdempotencyKey, statuses []KeyStatus) map[protocol.IdempotencyKey]uint64 {
	heights := map[protocol.IdempotencyKey]uint64{}
	for _, index := range indexes {
		if statuses[index].hasOtherClosedKeys {
			heights[keys[index]] = statuses[index].LastWriteHeight
		}
	}
	return heights
}

func visitConsumers(consumers map[protocol.IdempotencyKey]keyConsumer, visit func(keyConsumer) error) error {
	for _, consumer := range consumers {
		if err := visit(consumer); err != nil {
			return err
		}
	}
	return nil
}

func isHistoryMissing(err error) bool {
	return hasRefusalCode(err, protocol.RefusalPruned, protocol.RefusalNotIndexed) || isDenied(err)
}

// fetchConsumers is readConsumers, but returns no error if every endpoint has pruned or denies the heights.
func (c *Client) fetchConsumers(ctx context.Context, search consumerSearch) (map[protocol.IdempotencyKey]keyConsumer, error) {
	consumers, err := c.readConsumers(ctx, search)
	if isHistoryMissing(err) {
		return consumers, nil
	}
	return consumers, err
}

// readConsumers returns the payments that consumed search.keys within search.heights. With an error, it returns those found before it.
func (c *Client) readConsumers(ctx context.Context, search consumerSearch) (map[protocol.IdempotencyKey]keyConsumer, error) {
	consumers, missingKeys := map[protocol.IdempotencyKey]keyConsumer{}, map[protocol.IdempotencyKey]bool{}
	for _, key := range search.keys {
		missingKeys[key] = true
	}
	addConsumer := func(consumer keyConsumer) {
		if key := consumer.contents.Key; missingKeys[key] {
			consumers[key] = consumer
			delete(missingKeys, key)
		}
	}
	stream := c.newBlockStream(search.heights, requestOptions{isPinned: true}, func(block *Block, _ error) bool {
		addBlockConsumers(addConsumer, search.account, block)
		return len(missingKeys) > 0
	})
	readStatement := func(ctx context.Context, e *endpoint) error {
		err := c.addStatementConsumers(ctx, e, addConsumer, missingKeys, search)
		stream.isStopped = err == nil
		return err
	}
	// An answer with errRecipientDenied counts once every other endpoint has had one attempt.
	issuerOnlyEndpoints := map[*endpoint]bool{}
	var err error
	for err == nil && !stream.isComplete() {
		// Each node gets both requests, so that a failed one does not hide that the others deny blocks.
		err = c.callWithFailover(ctx, nil, func(ctx context.Context, e *endpoint) error {
			if issuerOnlyEndpoints[e] {
				stream.isStopped = true
				return nil
			} else if search.heights.To-search.heights.From >= maxScannedBlockCount && readStatement(ctx, e) == nil {
				return nil
			}
			if err := stream.followEndpoint(ctx, e); errors.Is(err, errNoBlock) || hasRefusalCode(e.wrapError(err), protocol.RefusalOverloaded) {
				// The block is large for this link, or the client has no stream left. A statement can omit entries, so only one with every key replaces it.
				if stream.isStopped = readStatement(ctx, e) == nil && len(missingKeys) == 0; stream.isStopped {
					return nil
				}
				return err
			} else if !isDenied(err) {
				return err
			}
			err := readStatement(ctx, e)
			if errors.Is(err, errRecipientDenied) {
				issuerOnlyEndpoints[e] = true
			}
			return err
		})
	}
	if len(issuerOnlyEndpoints) > 0 && isHistoryMissing(err) {
		return consumers, nil
	}
	return consumers, err
}
