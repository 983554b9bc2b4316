package node

import (
	"context"
	"time"

	"nerova.example/ledger/internal/node/expiry"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

const unavailableRetryDelay = 100 * time.Millisecond

// expireHolds submits this validator's share of the due holds after each block, until ctx ends.
func (n *Node) expireHolds(ctx context.Context, key protocol.PublicKey) {
	var expirer expiry.Expirer
	for height := uint64(0); ctx.Err() == nil; {
		if n.WaitForHeight(ctx, height+1) != nil {
			_ = periodic.Sleep(ctx, unavailableRetryDelay)
			continue
		}
		var transactions [][]byte
		var err error
		if height, transactions, err = n.buildExpiries(&expirer, key); err != nil {
			n.logger.Error("cannot find the due holds", "error", err)
			n.stopIfCorrupt(err)
		}
		if len(transactions) > 0 {
			// Without priority, an overload would keep the funds from their owners.
			cancel := n.Submit(transactions, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{HasPriority: true})
			cancel()
		}
	}
}

func (n *Node) buildExpiries(expirer *expiry.Expirer, key protocol.PublicKey) (height uint64, transactions [][]byte, err error) {
	head, view := n.chain.AcquireView()
	defer view.Release()
	system := head.System
	if index, isValidator := system.NextValidators.FindIndex(key); isValidator && system.Version >= record.Version && n.checkAvailability() == nil {
		transactions, err = expirer.BuildTransactions(expiry.State{
			Genesis: system.Genesis, TimeMs: head.Header.TimeMs, BlockIntervalMs: system.Parameters.BlockIntervalMs,
			ValidatorIndex: index, ValidatorCount: system.NextValidators.Len(), Reader: view, ListEntries: view.Entries,
		})
	}
	return head.Header.Height, transactions, err
}
