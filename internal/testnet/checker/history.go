package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// CheckHistory compares what this machine's clients sent and received with the
// chain. Call it once, after the last block.
func (c *Checker) CheckHistory(historyPath string, reads loadgen.Reads) (*HistorySummary, error) {
	gate := newFeatureGate(c.summary.Blocks, c.config.StartTime.UnixMilli())
	var previousLine uint64
	for record, err := range loadgen.ReadHistory(historyPath) {
		if err != nil {
			return nil, err
		}
		if record.Line <= previousLine {
			return nil, fmt.Errorf("%s lists trace line %d after line %d, expected increasing order", historyPath, record.Line, previousLine)
		}
		previousLine = record.Line
		c.summary.LineCount++
		c.checkRecord(&record)
		gate.checkRecord(&record, &c.summary.Violations)
	}
	for _, firstLine := range slices.Sorted(maps.Keys(c.repeatedCalls)) {
		c.checkCallsOfID(c.repeatedCalls[firstLine])
	}
	c.checkReads(reads)
	return new(c.summary), nil
}

func (c *Checker) checkRecord(record *loadgen.HistoryRecord) {
	if record.IsCall() {
		checkCall := c.checkPaymentCall
		if record.Hold != nil {
			checkCall = c.checkHoldCall
		}
		if executed := checkCall(record); record.HasReceipt() {
			c.checkReceipt(record, executed)
		}
		return
	}
	executed := c.executions.findExecution(record.Nonce(), record.ID)
	// Only the original line counts, so that each transaction counts on one machine.
	if executed != nil && !executed.isSent && record.Op != loadgen.KindResubmit {
		c.countSent(executed)
		c.checkPayment(record, executed)
	}
	if record.HasReceipt() {
		c.checkReceipt(record, executed)
	} else if record.Outcome == loadgen.OutcomeRefused {
		c.checkRefusal(record, executed)
	}
}

func (c *Checker) countSent(executed *execution) {
	if !executed.isSent {
		executed.isSent = true
		c.summary.Blocks[executed.height].SentCount++
	}
}

func (c *Checker) checkReceipt(record *loadgen.HistoryRecord, executed *execution) {
	violations := &c.summary.Violations
	c.observeBlock(loadgen.BlockRead{AtMs: record.DoneMs, Height: record.Height, Hash: record.BlockHash})
	code := cmp.Or(record.Code, string(record.Outcome))
	switch {
	case executed == nil && record.Height > c.Height():
		c.summary.UnreadBlocks[record.Height].ReceiptCount++
	case executed == nil:
		violations.addf(KindLostTransaction, "line %d was acknowledged at height %d, but transaction %s is in no block",
			record.Line, record.Height, record.ID)
	case uint64(executed.height) != record.Height || executed.index != *record.Index:
		violations.addf(KindLostTransaction, "line %d was acknowledged at height %d, index %d, but is at height %d, index %d",
			record.Line, record.Height, *record.Index, executed.height, executed.index)
	case code != executed.code.String() || (record.Outcome == loadgen.OutcomeSucceeded) != (executed.code == protocol.ResultSucceeded):
		violations.addf(KindWrongResult, "line %d has outcome %s and code %q, but the committed result is %s",
			record.Line, record.Outcome, record.Code, executed.code)
	}
}

// checkRefusal allows a refused transaction to commit only through another line
// with the same bytes: the SDK returns no refusal while its own copy may commit.
func (c *Checker) checkRefusal(record *loadgen.HistoryRecord, executed *execution) {
	code := protocol.RefusalCode(record.Code)
	hasOtherSubmission := record.IsResubmitted || record.Op == loadgen.KindResubmit && !record.IsCall()
	if executed != nil && (!code.IsRetryable() || !hasOtherSubmission) {
		c.summary.Violations.addf(KindWrongRefusal, "line %d was refused with %s, but executed at height %d", record.Line, code, executed.height)
	} else if isContentRefusal(code) && record.PermittedRefusal == "" {
		c.summary.Violations.addf(KindWrongRefusal, "line %d is valid, but was refused with %s", record.Line, code)
	}
}

func isContentRefusal(code protocol.RefusalCode) bool {
	switch code {
	case protocol.RefusalMalformed, protocol.RefusalOversized, protocol.RefusalInvalidSignature,
		protocol.RefusalWrongNetwork, protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset:
		return true
	default:
		return false
	}
}

func (c *Checker) checkReads(reads loadgen.Reads) {
	if reads.Conflict != "" {
		c.summary.Violations.addf(KindFork, "a client reported %s", reads.Conflict)
	}
	for streamIndex, stream := range reads.Streams {
		var previousHeight uint64
		for _, read := range stream {
			if read.Height != previousHeight+1 {
				c.summary.Violations.addf(KindReadGap, "stream %d delivered height %d after height %d", streamIndex, read.Height, previousHeight)
			}
			previousHeight = read.Height
			c.summary.ReadCount++
			c.observeBlock(read)
		}
	}
	for _, read := range reads.Balances {
		c.summary.ReadCount++
		if read.Height < read.MinHeight {
			c.summary.Violations.addf(KindStaleRead, "account %d was read at height %d after the client had returned height %d",
				read.Account, read.Height, read.MinHeight)
		}
		if c.replay == nil {
			c.summary.Violations.addf(KindIncompleteCheck, "account %d was read on a machine without the ledger model", read.Account)
		} else if c.observeBlock(read.BlockRead) {
			c.replay.checkBalanceRead(read)
		}
	}
}

// observeBlock records that a client saw a block, and reports whether it is in the chain that the Checker read.
func (c *Checker) observeBlock(read loadgen.BlockRead) bool {
	if read.Height > c.Height() {
		c.recordUnreadBlock(read)
		return false
	}
	return c.summary.Blocks[read.Height].compareRead(read, &c.summary.Violations)
}

// compareRead records an observation of the block's height, and reports whether it is of this block.
func (b *BlockSummary) compareRead(read loadgen.BlockRead, violations *Violations) bool {
	if read.Hash != b.Hash {
		violations.addf(KindFork, "a client saw block %s at height %d, but the chain has %s", read.Hash, read.Height, b.Hash)
		return false
	}
	b.recordObservation(read.AtMs)
	return true
}

func (b *BlockSummary) recordObservation(atMs int64) {
	if b.ObservedMs == nil || atMs < *b.ObservedMs {
		b.ObservedMs = new(atMs)
	}
}
