package governance

import (
	"context"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

const (
	// minScanBlockCount keeps a search of AnnouncementLifetime within the five minutes that every node retains, at any block interval.
	minScanBlockCount = 12
	// A request covers scanDurationMs at the rate of the blocks after it, so short blocks need no more round trips.
	scanDurationMs = 12_000
)

// recentScan visits the blocks from minTimeMs on.
type recentScan struct {
	ledger    *client.Client
	minTimeMs uint64
	endID     protocol.TransactionID
	visit     func(*protocol.Transaction, protocol.ResultCode)
}

// VisitRecentTransactions calls visit for each transaction of the blocks from maxAge before header
// up to header, in no fixed order. It omits the transaction with endID and the rest of its block.
func VisitRecentTransactions(
	ctx context.Context, ledger *client.Client, header protocol.Header, endID protocol.TransactionID, maxAge time.Duration, visit func(*protocol.Transaction, protocol.ResultCode),
) error {
	scan := recentScan{ledger: ledger, minTimeMs: header.TimeMs - min(header.TimeMs, uint64(maxAge.Milliseconds())), endID: endID, visit: visit}
	blockCount, endMs := uint64(minScanBlockCount), header.TimeMs
	for lastHeight := header.Height; lastHeight > 0 && endMs >= scan.minTimeMs; {
		blockRange := client.BlockRange{From: lastHeight - min(lastHeight, blockCount) + 1, To: lastHeight}
		startMs, err := scan.visitRange(ctx, blockRange)
		if err != nil && startMs == 0 && blockCount > minScanBlockCount {
			blockCount = minScanBlockCount // Earlier blocks were longer, and the range began among the pruned ones.
			continue
		} else if err != nil {
			return err
		}
		blockCount = max(minScanBlockCount, blockCount*scanDurationMs/max(endMs-startMs, scanDurationMs/10))
		lastHeight, endMs = blockRange.From-1, startMs
	}
	return nil
}

// visitRange returns the time of the first block, or 0 if it has read none.
func (s recentScan) visitRange(ctx context.Context, blockRange client.BlockRange) (startMs uint64, _ error) {
	for block, err := range s.ledger.StreamBlocks(ctx, blockRange) {
		if err != nil {
			return startMs, err
		}
		if block.Header.Height == blockRange.From {
			startMs = block.Header.TimeMs
		}
		for index, result := range block.Results {
			if result.ID == s.endID || block.Header.TimeMs < s.minTimeMs {
				break
			}
			s.visit(block.Transactions[index], result.Code)
		}
	}
	return startMs, nil
}
