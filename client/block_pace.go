package client

import (
	"time"

	"nerova.example/ledger/protocol"
)

// blockPace measures how far one node's block stream falls behind the chain. It counts only
// the time spent waiting for the node, so a slow consumer does not affect it.
type blockPace struct {
	previousTimeMs uint64
	// interval is the block time between the last two blocks.
	interval time.Duration
	deficit  time.Duration
}

// addBlock takes a block that arrived after waitTime. An overdue block must arrive at twice the
// rate of the chain, or a node with a constant lag would keep the stream.
func (p *blockPace) addBlock(header protocol.Header, waitTime time.Duration, isOverdue bool) {
	if p.previousTimeMs != 0 {
		p.interval = time.Duration(header.TimeMs-p.previousTimeMs) * time.Millisecond
		allowance := p.interval
		if isOverdue {
			allowance /= 2
		}
		p.deficit = max(0, p.deficit+waitTime-allowance)
	}
	p.previousTimeMs = header.TimeMs
}
