package chain

import (
	"fmt"

	"nerova.example/ledger/protocol"
)

func (c *Chain) canReplay() bool {
	return c.head.Header.Height < c.log.Height() && c.CheckSupport() == nil
}

// replayRange executes the next blocks of the log.
func (c *Chain) replayRange() error {
	var blocks []*protocol.Block
	last := *c.head.CertifiedHeader
	for last.Header.Height < c.log.Height() && c.CanExtendRange(blocks) {
		record, err := c.log.ReadRecord(last.Header.Height + 1)
		if err != nil {
			return fmt.Errorf("replay height %d: %w", last.Header.Height+1, err)
		}
		blocks, last = append(blocks, &protocol.Block{Header: record.Header, Transactions: record.Transactions}), record.CertifiedHeader
	}
	executed, err := c.executeRange(c.head, blocks)
	if err != nil {
		return fmt.Errorf("replay %w", err)
	}
	child := executed.Blocks[len(blocks)-1]
	return c.advanceHead(child, executed.update, &Head{CertifiedHeader: &last, Hash: child.Hash, System: child.System})
}
