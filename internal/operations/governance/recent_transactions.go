package governance

import (
	"context"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// scanBlockCount keeps a search of AnnouncementLifetime within the five minutes that every node retains, at any block interval.
const scanBlockCount = 12

// VisitRecentTransactions calls visit for each transaction of the blocks from maxAge before header
// up to header, in no fixed order. It omits the transaction with endID and the rest of its block.
func VisitRecentTransactions(
	ctx context.Context, ledger *client.Client, header protocol.Header, endID protocol.TransactionID, maxAge time.Duration, visit func(*protocol.Transaction, protocol.ResultCode),
) error {
	for lastHeight, isComplete := header.Height, false; lastHeight > 0 && !isComplete; {
		blockRange := client.BlockRange{From: lastHeight - min(lastHeight, scanBlockCount) + 1, To: lastHeight}
		for block, err := range ledger.StreamBlocks(ctx, blockRange) {
			if err != nil {
				return err
			} else if block.Header.TimeMs+uint64(maxAge.Milliseconds()) < header.TimeMs {
				isComplete = true
				continue
			}
			for index, result := range block.Results {
				if result.ID == endID {
					break
				}
				visit(block.Transactions[index], result.Code)
			}
		}
		lastHeight = blockRange.From - 1
	}
	return nil
}
