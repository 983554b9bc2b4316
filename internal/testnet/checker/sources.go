package checker

import (
	"context"
	"errors"
	"fmt"
	"math"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// ReadMaxHeight returns the highest height that any of the stopped nodes stores.
func ReadMaxHeight(homes []string) (height uint64, err error) {
	for _, home := range homes {
		err = errors.Join(err, readLog(home, func(log *blocklog.Log) error {
			height = max(height, log.Height())
			return nil
		}))
	}
	return height, err
}

// AddBlocksFromHomes adds every block after Height() that any of the stopped
// nodes stores, each from the first log that has it. It reports an unreadable
// log as a violation and continues with the others.
func (c *Checker) AddBlocksFromHomes(ctx context.Context, homes []string) error {
	isUnreadable := map[string]bool{}
	var storedHeight uint64
	for {
		previousHeight := c.Height()
		for _, home := range homes {
			err := readLog(home, func(log *blocklog.Log) error {
				storedHeight = max(storedHeight, log.Height())
				return c.addBlocksFromLog(ctx, log)
			})
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err != nil && !isUnreadable[home] {
				isUnreadable[home] = true
				c.summary.Violations.addf(KindUnreadableData, "%s: %v", home, err)
			}
		}
		// A pruned log becomes usable once another one has supplied its predecessors.
		if c.Height() == previousHeight || c.Height() >= storedHeight {
			break
		}
	}
	if c.Height() < storedHeight {
		c.summary.Violations.addf(KindIncompleteCheck, "no node has a usable block at height %d of %d", c.Height()+1, storedHeight)
	}
	return nil
}

func (c *Checker) addBlocksFromLog(ctx context.Context, log *blocklog.Log) error {
	for height := max(c.Height()+1, log.EarliestHeight()); height == c.Height()+1 && height <= log.Height() && ctx.Err() == nil; height++ {
		record, err := log.ReadRecord(height)
		if err != nil {
			return err
		}
		c.AddBlock(record)
	}
	return nil
}

// AddBlocksFromAPI adds the blocks after Height() up to lastHeight. With
// math.MaxUint64 it follows the chain until ctx ends. It can be called again
// after an error.
func (c *Checker) AddBlocksFromAPI(ctx context.Context, source *client.Client, lastHeight uint64, options ...client.Option) error {
	if c.Height() >= lastHeight {
		return nil
	}
	blocks := client.BlockRange{From: c.Height() + 1}
	if lastHeight != math.MaxUint64 {
		blocks.To = lastHeight
	}
	for block, err := range source.StreamBlocks(ctx, blocks, options...) {
		if err != nil {
			return fmt.Errorf("read block %d: %w", c.Height()+1, err)
		}
		record := &blocklog.Record{CertifiedHeader: *block.CertifiedHeader, Transactions: block.Transactions, Results: block.Results}
		if header := block.Header; header.NextValidatorsHash != header.ValidatorsHash {
			proof, err := source.GetChainProof(ctx, nil, options...)
			if err != nil {
				return fmt.Errorf("read the validator set after height %d: %w", header.Height, err)
			}
			transition, isFound := protocol.NewTransitionChain(c.headers.genesis, proof.Transitions...).FindCheckpoint(header.Height)
			if !isFound {
				return fmt.Errorf("the node's transitions omit height %d", header.Height)
			}
			record.NextValidators = transition.NextValidators
		}
		c.AddBlock(record)
	}
	return nil
}
