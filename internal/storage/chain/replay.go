package chain

import (
	"fmt"

	"nerova.example/ledger/protocol"
)

// maxReplaySize bounds the transaction bytes that replay reads ahead, as the download window does in catch-up.
const maxReplaySize = protocol.MaxPayloadSize

func (c *Chain) canReplay() bool {
	return c.head.Header.Height < c.log.Height() && c.CheckSupport() == nil
}

// replayRange executes the next blocks of the log.
func (c *Chain) replayRange() error {
	var blocks []*protocol.Block
	var headers []protocol.CertifiedHeader
	for height, size := c.head.Header.Height+1, 0; height <= c.log.Height() && size < maxReplaySize && c.CanExtendRange(blocks); height++ {
		record, err := c.log.ReadRecord(height)
		if err != nil {
			return fmt.Errorf("replay height %d: %w", height, err)
		}
		blocks = append(blocks, &protocol.Block{Header: record.Header, Transactions: record.Transactions})
		headers, size = append(headers, record.CertifiedHeader), size+record.Transactions.ComputeSize()
	}
	executed, err := c.executeRange(c.head, blocks)
	if err != nil {
		return fmt.Errorf("replay %w", err)
	}
	lastIndex := len(executed.Blocks) - 1
	last := executed.Blocks[lastIndex]
	return c.advanceHead(last, executed.update, &Head{CertifiedHeader: new(headers[lastIndex]), Hash: last.Hash, System: last.System})
}
