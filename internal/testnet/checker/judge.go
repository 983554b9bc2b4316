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
	Timeline  Timeline
	Nodes     []*NodeSummary
	Histories []*HistorySummary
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
}

// Counts states how much was checked, so that a pass on no evidence is visible.
type Counts struct {
	Nodes        int    `json:"nodes"`
	HistoryLines uint64 `json:"history_lines"`
	Reads        uint64 `json:"reads"`
	// Transactions counts those that were matched against every history and the model.
	Transactions uint64 `json:"transactions"`
	// UncheckedTransactions were committed after a client machine stopped reading the chain.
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
	LongestNonEmptyGapMs int64  `json:"longest_non_empty_gap_ms"`
	Checked              Counts `json:"checked"`
}

// judgment merges summaries into one chain.
type judgment struct {
	Verdict
	// chain and digests are indexed by height.
	chain   []BlockSummary
	digests []model.Digest
	// commonHeight is the highest height that every history was compared with.
	commonHeight int
	paidLines    lineSet
}

// Judge combines the summaries of all machines. Missing evidence is a violation.
func Judge(run Run) *Verdict {
	checkpoint := run.Genesis.Checkpoint()
	j := &judgment{
		Verdict: Verdict{Violations: Violations{}, Blocks: []BlockReport{}, Checked: Counts{Nodes: len(run.Nodes)}},
		chain:   []BlockSummary{{HeaderSummary: summarizeHeader(checkpoint.CertifiedHeader)}}, commonHeight: math.MaxInt,
	}
	for index, history := range run.Histories {
		j.mergeHistory(fmt.Sprintf("client machine %d", index), history)
	}
	j.mergeNodes(run.Nodes)
	j.checkCoverage(run)
	j.checkTransactionCounts()
	j.checkProcesses(run.Timeline.Observations)
	commits := estimateCommitTimes(j.chain, run.StartTime.UnixMilli())
	j.Violations.merge(checkLiveness(run.Timeline, newPowerTable(checkpoint.NextValidators, run.AddedValidators...), j.chain, commits)...)
	j.reportBlocks(commits, run.Timeline.EndMs)
	return &j.Verdict
}

// mergeHeader extends the chain or compares header with it. It returns the
// chain's block, or nil if header is not that block.
func (j *judgment) mergeHeader(source string, header HeaderSummary) *BlockSummary {
	if header.Height > uint64(len(j.chain)) {
		j.Violations.addf(KindIncompleteCheck, "%s lists height %d, but no summary lists height %d", source, header.Height, len(j.chain))
		return nil
	}
	if header.Height == uint64(len(j.chain)) {
		j.chain = append(j.chain, BlockSummary{HeaderSummary: header})
	}
	block := &j.chain[header.Height]
	if block.Hash == header.Hash {
		return block
	}
	j.Violations.addf(KindFork, "%s has block %s at height %d, others have %s", source, header.Hash, header.Height, block.Hash)
	if block.Round == header.Round {
		j.Violations.addf(KindConflictingVotes, "validators %v precommitted two blocks at height %d, round %d",
			listCommonSigners(block.HeaderSummary, header), header.Height, header.Round)
	}
	return nil
}

func (j *judgment) mergeHistory(source string, history *HistorySummary) {
	j.Violations.merge(history.Violations...)
	j.mergePayments(source, history.PaidLines)
	j.Checked.HistoryLines += history.LineCount
	j.Checked.Reads += history.ReadCount
	j.commonHeight = min(j.commonHeight, len(history.Blocks)-1)
	if len(history.ModelDigests) > len(j.digests) {
		j.digests = history.ModelDigests
	}
	for _, summary := range history.Blocks {
		block := j.mergeHeader(source, summary.HeaderSummary)
		if block == nil {
			continue
		}
		block.ClientCount, block.NextValidators = summary.ClientCount, summary.NextValidators
		block.SentCount += summary.SentCount
		block.HasVerifiedSignatures = block.HasVerifiedSignatures || summary.HasVerifiedSignatures
		if summary.ObservedMs != nil {
			block.recordObservation(*summary.ObservedMs)
		}
	}
}

func (j *judgment) mergeNodes(nodes []*NodeSummary) {
	var storedHeight uint64
	for _, node := range nodes {
		j.Violations.merge(node.Violations...)
		storedHeight = max(storedHeight, node.Height)
		for _, header := range node.Headers {
			j.mergeHeader(describeNode(node.Index), header)
		}
	}
	if readHeight := uint64(len(j.chain) - 1); storedHeight < readHeight {
		j.Violations.addf(KindLostBlock, "clients read height %d, but no validator stores more than height %d", readHeight, storedHeight)
	}
	for _, node := range nodes {
		if node.StateDigest != nil && len(j.digests) > 0 && node.StateHeight < uint64(len(j.chain)) {
			j.compareState(node)
		}
	}
}

// compareState compares a scanned state with the model. A state above the
// model's last height must match only if the blocks in between are empty.
func (j *judgment) compareState(node *NodeSummary) {
	modelHeight := min(node.StateHeight, uint64(len(j.digests)-1))
	if *node.StateDigest == j.digests[modelHeight] {
		j.Checked.StateHeight = max(j.Checked.StateHeight, node.StateHeight)
	} else if !slices.ContainsFunc(j.chain[modelHeight+1:node.StateHeight+1], func(b BlockSummary) bool { return b.TransactionCount > 0 }) {
		j.Violations.addf(KindWrongBalance, "%s: balances, cumulative debits, supplies or key ranges at height %d differ from the model's",
			describeNode(node.Index), node.StateHeight)
	}
}

func (j *judgment) checkCoverage(run Run) {
	if len(j.digests) == 0 {
		j.Violations.addf(KindIncompleteCheck, "none of the %d history summaries ran the ledger model", len(run.Histories))
	}
	for index := range run.Genesis.Validators {
		if !slices.ContainsFunc(run.Nodes, func(node *NodeSummary) bool { return node.Index == index }) {
			j.Violations.addf(KindIncompleteCheck, "%s has no summary", describeNode(index))
		}
		if !slices.ContainsFunc(run.Timeline.Observations, func(o Observation) bool { return o.Validator == index }) {
			j.Violations.addf(KindIncompleteCheck, "%s is not in the timeline", describeNode(index))
		}
	}
}

func (j *judgment) checkTransactionCounts() {
	for height, block := range j.chain {
		if height > j.commonHeight || height >= len(j.digests) {
			j.Checked.UncheckedTransactions += uint64(block.TransactionCount)
			continue
		}
		j.Checked.Transactions += uint64(block.TransactionCount)
		if block.SentCount != block.ClientCount {
			j.Violations.addf(KindUnsentTransaction, "height %d has %d client transactions, but the histories list %d",
				height, block.ClientCount, block.SentCount)
		}
		if block.TransactionCount > 0 && !block.HasVerifiedSignatures {
			j.Violations.addf(KindIncompleteCheck, "no machine verified the transaction signatures of height %d", height)
		}
	}
}

func (j *judgment) checkProcesses(observations []Observation) {
	for _, observation := range observations {
		if observation.Process == ProcessCrashed {
			j.Violations.addf(KindCrash, "%s exited by itself at %d ms", describeNode(observation.Validator), observation.AtMs)
		}
		if observation.Mode == nodeinfo.ModeDiverged {
			j.Violations.addf(KindDivergence, "%s reported status %s at %d ms", describeNode(observation.Validator), observation.Mode, observation.AtMs)
		}
	}
}

func (j *judgment) reportBlocks(commits commitTimes, endMs int64) {
	var previousMs int64
	var previousNonEmptyHeight uint64
	for _, block := range j.chain[1:] {
		atMs := commits[block.Height]
		j.Blocks = append(j.Blocks, BlockReport{block.Height, atMs, block.Round, block.Version, block.TransactionCount})
		j.LongestGapMs = max(j.LongestGapMs, min(atMs, endMs)-previousMs)
		previousMs = max(atMs, 0)
		if block.ClientCount > 0 {
			if previousNonEmptyHeight > 0 {
				j.LongestNonEmptyGapMs = max(j.LongestNonEmptyGapMs, atMs-commits[previousNonEmptyHeight])
			}
			previousNonEmptyHeight = block.Height
		}
	}
	j.LongestGapMs = max(j.LongestGapMs, endMs-previousMs)
}
