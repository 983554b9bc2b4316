package node

import (
	"context"
	"time"

	"nerova.example/ledger/internal/node/expiry"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/protocol"
)

const unavailableRetryDelay = 100 * time.Millisecond

// expireHolds submits this validator's share of the due holds after each block, until ctx ends.
func (n *Node) expireHolds(ctx context.Context, key protocol.PublicKey) {
	var expirer expiry.Expirer
	for height := uint64(0); ctx.Err() == nil; {
		if n.WaitForHeight(ctx, height+1) != nil || n.checkAvailability() != nil {
			_ = periodic.Sleep(ctx, unavailableRetryDelay)
			continue
		}
		var transactions protocol.Transactions
		var err error
		if height, transactions, err = expirer.BuildForHead(n.chain, key); err != nil {
			n.logger.Error("cannot find the due holds", "error", err)
			n.stopIfCorrupt(err)
		}
		if len(transactions) > 0 {
			encoded := make([][]byte, len(transactions))
			for index, transaction := range transactions {
				encoded[index] = transaction.Bytes()
			}
			// Without priority, an overload would keep the funds from their owners.
			cancel := n.Submit(encoded, func([]nodeinfo.Outcome) {}, nodeinfo.SubmitOptions{HasPriority: true, IsOwn: true})
			cancel()
		}
	}
}
