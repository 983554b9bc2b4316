package api

import (
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// These estimate the CPU time of what a cpuAccount is charged for.
const (
	// callCost applies to every call that settles nothing.
	callCost = 200 * time.Microsecond
	// blockMessageCost applies to each header or block of a stream.
	blockMessageCost = 50 * time.Microsecond
	// replyByteCost applies to the replies of reads.
	replyByteCost = 4 * time.Nanosecond
	// liveByteCost applies instead to a binary message of liveReads, which is copied from the page cache.
	liveByteCost = 2 * time.Nanosecond
	// loadedResultCost applies to each result of a block whose receipt tree is rebuilt.
	loadedResultCost = 500 * time.Nanosecond

	// watchedIDCost applies to the parsing, the lookup and the registration of each awaited ID.
	watchedIDCost = 2 * time.Microsecond

	// These apply to an unproductive entry, which is answered without entering the mempool.
	// The last two apply to each of its signatures that the node has checked.
	excessEntryCost      = 250 * time.Nanosecond
	earlyRefusalCost     = time.Microsecond
	resubmissionCost     = 10 * time.Microsecond
	signatureRefusalCost = 60 * time.Microsecond
	// receivedByteCost applies to the bytes of a request beyond productiveEntrySize for each entry.
	receivedByteCost    = 10 * time.Nanosecond
	productiveEntrySize = 512
)

func estimateReplyCost(size int, class readClass, isJSON bool) time.Duration {
	if class == liveReads && !isJSON {
		return time.Duration(size) * liveByteCost
	}
	return time.Duration(size) * replyByteCost
}

func estimateAnswerCost(outcome nodeinfo.Outcome) time.Duration {
	unitCount := max(1, outcome.CheckedSignatureCount)
	if outcome.Refusal == nil {
		return time.Duration(unitCount) * resubmissionCost
	}
	switch outcome.Refusal.Code {
	case protocol.RefusalInvalidSignature, protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset:
		return time.Duration(unitCount) * signatureRefusalCost
	case protocol.RefusalExpired, protocol.RefusalUnknown:
		return time.Duration(unitCount) * resubmissionCost
	default:
		return earlyRefusalCost + time.Duration(outcome.CheckedSignatureCount)*resubmissionCost
	}
}

// estimateStatementCost assumes that each block of the page was loaded.
func estimateStatementCost(page *nodeinfo.StatementPage) (cost time.Duration) {
	var height uint64
	for _, entry := range page.Entries {
		if header := &entry.Receipt.Block.Header; header.Height != height {
			height, cost = header.Height, cost+callCost+2*time.Duration(header.TransactionCount)*loadedResultCost
		}
	}
	return cost
}
