package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/protocol"
)

// Run is everything that is known about a finished run.
type Run struct {
	Genesis   *genesis.Document
	StartTime time.Time
	// DurationMs is the length of the trace.
	DurationMs int64
	Timeline   Timeline
	Nodes      []*NodeSummary
	Histories  []*HistorySummary
	// AddedValidators are the keys of the timeline's validators after those of genesis.
	AddedValidators []protocol.PublicKey
}

// BlockReport describes one committed block.
type BlockReport struct {
	Height uint64 `json:"height"`
	// AtMs is the estimated commit time on the trace clock.
	AtMs             int64            `json:"at_ms"`
	Round            uint32           `json:"round"`
	ProtocolVersion  protocol.Version `json:"protocol_version"`
	TransactionCount uint32           `json:"transaction_count"`
	// ClientCount omits the validators' own transactions, and those that the SDK sent beside its payments.
	ClientCount uint32 `json:"client_count"`
}

// Counts states how much was checked, so that a pass on no evidence is visible.
type Counts struct {
	Nodes        int    `json:"nodes"`
	HistoryLines uint64 `json:"history_lines"`
	Reads        uint64 `json:"reads"`
	// Transactions counts those that were matched against every history and the model.
	Transactions uint64 `json:"transactions"`
	// UncheckedTransactions were committed after a client machine stopped reading the chain.
	// Unless all of them are the validators' own, the check is incomplete.
	UncheckedTransactions uint64 `json:"unchecked_transactions"`
	// StateHeight is the highest height at which a whole state equaled the model.
	StateHeight uint64 `json:"state_height"`
}

// Verdict is the checker's part of report.json.
type Verdict struct {
	Violations Violations    `json:"violations"`
	Blocks     []BlockReport `json:"blocks"`
	// LongestGapMs is the longest time without a commit, with or without a quorum.
	LongestGapMs int64 `json:"longest_gap_ms"`
	// LongestNonEmptyGapMs is the longest time between blocks with client transactions.
	LongestNonEmptyGapMs int64      `json:"longest_non_empty_gap_ms"`
	Checked              Counts     `json:"checked"`
	Holds                HoldCounts `json:"holds,omitzero"`
	// MissedVoteCounts is indexed by the validators of genesis.
	MissedVoteCounts []int `json:"-"`
}

// evaluation merges summaries into one chain.
type evaluation struct {
	Verdict
	// chain and digests are indexed by height.
	chain   []BlockSummary
	digests []model.Digest
	coverage
	paidLines lineSet
}

// EvaluateRun combines the summaries of all machines. Missing evidence is a violation.
func EvaluateRun(run Run) *Verdict {
	checkpoint := run.Genesis.Checkpoint()
	e := &evaluation{
		Verdict: Verdict{Violations: Violations{}, Blocks: []BlockReport{}, Checked: Counts{Nodes: len(run.Nodes)}},
		chain:   []BlockSummary{{HeaderSummary: summarizeHeader(checkpoint.CertifiedHeader)}}, coverage: coverage{commonHeight: math.MaxInt},
	}
	for index, history := range run.Histories {
		e.mergeHistory(describeClientMachine(index), history)
	}
	e.checkCoverage(run)
	e.mergeNodes(run.Nodes)
	for index, history := range run.Histories {
		e.checkUnreadBlocks(describeClientMachine(index), history)
	}
	e.checkTransactionCounts()
	e.checkProcesses(run.Timeline.Observations)
	commits := estimateCommitTimes(e.chain, run.StartTime.UnixMilli())
	run.Timeline = e.limitTimeline(run.Timeline, commits)
	e.Violations.merge(checkLiveness(run.Timeline, newPowerTable(checkpoint.NextValidators, run.AddedValidators...), e.chain, commits)...)
	e.reportBlocks(commits, run.Timeline.EndMs)
	e.countMissedVotes(run, commits)
	return &e.Verdict
}

func describeClientMachine(index int) string { return fmt.Sprintf("client machine %d", index) }

// mergeHeader extends the chain or compares header with it. It returns the
// chain's block, or nil if header is not that block.
func (e *evaluation) mergeHeader(source string, header HeaderSummary) *BlockSummary {
	if header.Height > uint64(len(e.chain)) {
		e.Violations.addf(KindIncompleteCheck, "%s lists height %d, but no summary lists height %d", source, header.Height, len(e.chain))
		return nil
	}
	if header.Height == uint64(len(e.chain)) {
		e.chain = append(e.chain, BlockSummary{HeaderSummary: header})
	}
	block := &e.chain[header.Height]
	if block.Hash == header.Hash {
		return block
	}
	e.Violations.addf(KindFork, "%s has block %s at height %d, others have %s", source, header.Hash, header.Height, block.Hash)
	if block.Round == header.Round {
		e.Violations.addf(KindConflictingVotes, "validators %v precommitted two blocks at height %d, round %d",
			listCommonSigners(block.HeaderSummary, header), header.Height, header.Round)
	}
	return nil
}

func (e *evaluation) mergeHistory(source string, history *HistorySummary) {
	e.Violations.merge(history.Violations...)
	e.mergePayments(source, history.PaidLines)
	e.Checked.HistoryLines += history.LineCount
	e.Checked.Reads += history.ReadCount
	e.commonHeight = min(e.commonHeight, len(history.Blocks)-1)
	if len(history.ModelDigests) > len(e.digests) {
		e.digests, e.Holds = history.ModelDigests, history.Holds
	}
	for _, summary := range history.Blocks {
		block := e.mergeHeader(source, summary.HeaderSummary)
		if block == nil {
			continue
		}
		block.ClientCount, block.NextValidators = summary.ClientCount, summary.NextValidators
		block.AuxiliaryCount = summary.AuxiliaryCount
		block.SentCount += summary.SentCount
		block.HasVerifiedSignatures = block.HasVerifiedSignatures || summary.HasVerifiedSignatures
		if summary.ObservedMs != nil {
			block.recordObservation(*summary.ObservedMs)
		}
	}
}

func (e *evaluation) mergeNodes(nodes []*NodeSummary) {
	for _, node := range nodes {
		e.Violations.merge(node.Violations...)
		for _, header := range node.Headers {
			e.mergeHeader(describeNode(node.Index), header)
		}
	}
	if readHeight := uint64(len(e.chain) - 1); e.isLost(readHeight) {
		e.Violations.addf(KindLostBlock, "clients read height %d, but no validator stores more than height %d", readHeight, e.storedHeight)
	}
	for _, node := range nodes {
		if node.StateDigest != nil && len(e.digests) > 0 && node.StateHeight < uint64(len(e.chain)) {
			e.compareState(node)
		}
	}
}

// compareState compares a scanned state with the model. A state above the
// model's last height must match only if the blocks in between are empty.
func (e *evaluation) compareState(node *NodeSummary) {
	modelHeight := min(node.StateHeight, uint64(len(e.digests)-1))
	switch {
	case *node.StateDigest == e.digests[modelHeight]:
		e.Checked.StateHeight = max(e.Checked.StateHeight, node.StateHeight)
	case !slices.ContainsFunc(e.chain[modelHeight+1:node.StateHeight+1], func(b BlockSummary) bool { return b.TransactionCount > 0 }):
		e.Violations.addf(KindWrongBalance, "%s: balances, cumulative debits, supplies or key ranges at height %d differ from the model's",
			describeNode(node.Index), node.StateHeight)
	default:
		e.Violations.addf(KindIncompleteCheck, "%s has state of height %d, but the model read the chain only to height %d",
			describeNode(node.Index), node.StateHeight, modelHeight)
	}
}

func (e *evaluation) checkTransactionCounts() {
	for height, block := range e.chain {
		if height > e.commonHeight || height >= len(e.digests) {
			e.Checked.UncheckedTransactions += uint64(block.TransactionCount)
			continue
		}
		e.Checked.Transactions += uint64(block.TransactionCount)
		if e.hasAllHistories && block.SentCount != block.ClientCount {
			e.Violations.addf(KindUnsentTransaction, "height %d has %d client transactions, but the histories list %d",
				height, block.ClientCount, block.SentCount)
		}
		if block.TransactionCount > 0 && !block.HasVerifiedSignatures {
			e.Violations.addf(KindIncompleteCheck, "no machine verified the transaction signatures of height %d", height)
		}
	}
}

func (e *evaluation) checkProcesses(observations []Observation) {
	for _, observation := range observations {
		if observation.Process == ProcessCrashed {
			e.Violations.addf(KindCrash, "%s exited by itself at %d ms", describeNode(observation.Validator), observation.AtMs)
		}
		if observation.Mode == nodeinfo.ModeDiverged {
			e.Violations.addf(KindDivergence, "%s reported status %s at %d ms", describeNode(observation.Validator), observation.Mode, observation.AtMs)
		}
	}
}

func (e *evaluation) reportBlocks(commits commitTimes, endMs int64) {
	var previousMs int64
	var previousNonEmptyHeight uint64
	for _, block := range e.chain[1:] {
		atMs := commits[block.Height]
		e.Blocks = append(e.Blocks, BlockReport{block.Height, atMs, block.Round, block.Version, block.TransactionCount, block.ClientCount - block.AuxiliaryCount})
		e.LongestGapMs = max(e.LongestGapMs, min(atMs, endMs)-previousMs)
		previousMs = max(atMs, 0)
		if block.ClientCount > 0 {
			if previousNonEmptyHeight > 0 {
				e.LongestNonEmptyGapMs = max(e.LongestNonEmptyGapMs, atMs-commits[previousNonEmptyHeight])
			}
			previousNonEmptyHeight = block.Height
		}
	}
	e.LongestGapMs = max(e.LongestGapMs, endMs-previousMs)
}
