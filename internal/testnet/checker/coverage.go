package checker

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/testnet/loadgen"
)

// This file decides what follows from partial evidence. The rule is that missing evidence is
// KindIncompleteCheck: it neither passes, nor shows that the ledger lost or invented anything.

// UnreadBlock is a block that a client saw above the last height that its Checker read. Only
// EvaluateRun, which has the validators' chains, can tell whether the block is lost or merely unread.
type UnreadBlock struct {
	// BlockRead is the earliest observation.
	loadgen.BlockRead
	// ReceiptCount counts the lines that have a receipt of this block.
	ReceiptCount uint64 `json:"receipt_count,omitempty"`
}

// recordUnreadBlock requires that read.Height exceeds c.Height().
func (c *Checker) recordUnreadBlock(read loadgen.BlockRead) {
	if c.summary.UnreadBlocks == nil {
		c.summary.UnreadBlocks = map[uint64]*UnreadBlock{}
	}
	switch block := c.summary.UnreadBlocks[read.Height]; {
	case block == nil:
		c.summary.UnreadBlocks[read.Height] = &UnreadBlock{BlockRead: read}
	case block.Hash != read.Hash:
		c.summary.Violations.addf(KindFork, "a client saw both block %s and block %s at height %d", block.Hash, read.Hash, read.Height)
	default:
		block.AtMs = min(block.AtMs, read.AtMs)
	}
}

// coverage states which of a run's evidence has arrived.
type coverage struct {
	// commonHeight is the highest height that every history was compared with.
	commonHeight int
	// storedHeight is the highest height in any node's summary.
	storedHeight uint64
	// hasAllDisks means that every validator's disk was read to its end, so that a block above storedHeight is on none.
	hasAllDisks bool
	// hasAllHistories means that a transaction which no history lists was sent by no client.
	hasAllHistories bool
}

func (e *evaluation) checkCoverage(run Run) {
	if len(e.digests) == 0 {
		e.Violations.addf(KindIncompleteCheck, "none of the %d history summaries ran the ledger model", len(run.Histories))
	}
	e.hasAllHistories = len(run.Histories) > 0 && len(run.Histories) >= run.Histories[0].ShardCount
	if len(run.Histories) > 0 && !e.hasAllHistories {
		e.Violations.addf(KindIncompleteCheck, "only %d of %d client machines checked their history", len(run.Histories), run.Histories[0].ShardCount)
	}
	e.hasAllDisks = true
	for index := range run.Genesis.Validators {
		if !slices.ContainsFunc(run.Nodes, func(node *NodeSummary) bool { return node.Index == index }) {
			e.hasAllDisks = false
			e.Violations.addf(KindIncompleteCheck, "%s has no summary", describeNode(index))
		}
		if !slices.ContainsFunc(run.Timeline.Observations, func(o Observation) bool { return o.Validator == index }) {
			e.Violations.addf(KindIncompleteCheck, "%s is not in the timeline", describeNode(index))
		}
	}
	var lastClientHeight uint64
	for _, node := range run.Nodes {
		e.storedHeight, lastClientHeight = max(e.storedHeight, node.Height), max(lastClientHeight, node.LastClientHeight)
		if slices.ContainsFunc(node.Violations, func(v Violation) bool { return v.Kind == KindUnreadableData }) {
			e.hasAllDisks = false
		}
	}
	if len(run.Histories) > 0 && lastClientHeight > uint64(e.commonHeight) {
		e.Violations.addf(KindIncompleteCheck, "height %d has client transactions, but a client machine read the chain only to height %d",
			lastClientHeight, e.commonHeight)
	}
}

// isLost reports whether the evidence proves that no validator stores height.
func (e *evaluation) isLost(height uint64) bool { return e.hasAllDisks && height > e.storedHeight }

// checkUnreadBlocks requires that the nodes' headers are merged into the chain.
func (e *evaluation) checkUnreadBlocks(source string, history *HistorySummary) {
	var highestUnchecked uint64
	for _, height := range slices.Sorted(maps.Keys(history.UnreadBlocks)) {
		seen := history.UnreadBlocks[height]
		if e.isLost(height) {
			e.Violations.addf(KindLostBlock, "a client saw height %d at %d ms, but no validator stores more than height %d", height, seen.AtMs, e.storedHeight)
			if seen.ReceiptCount > 0 {
				e.Violations.addf(KindLostTransaction, "%d lines were acknowledged at height %d, which no validator stores", seen.ReceiptCount, height)
			}
			continue
		}
		highestUnchecked = height
		if height < uint64(len(e.chain)) {
			e.chain[height].compareRead(seen.BlockRead, &e.Violations)
		}
	}
	if highestUnchecked > 0 {
		e.Violations.addf(KindIncompleteCheck, "%s has answers up to height %d, but read the chain only to height %d",
			source, highestUnchecked, len(history.Blocks)-1)
	}
}

// limitTimeline ends timeline at the last known commit if a validator stores later blocks, because
// the gap after that commit is then no evidence of a halt.
func (e *evaluation) limitTimeline(timeline Timeline, commits commitTimes) Timeline {
	if e.storedHeight >= uint64(len(e.chain)) {
		timeline.EndMs = min(timeline.EndMs, commits[len(commits)-1])
	}
	return timeline
}
