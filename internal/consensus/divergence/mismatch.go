package divergence

import (
	"bytes"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxMismatchPulls bounds the requests for each part of a divergence report.
const maxMismatchPulls = 20

// Disputed reports this node's dispute of a block. A validator that may sign sends it.
type Disputed struct{ Dispute wire.Dispute }

// mismatch is the comparison of the local execution of a block with the one that its header commits to.
type mismatch struct {
	resultsPull dissemination.Pull
	isCompared  bool
	// remoteResult is the first result that differs, at firstIndex, or nil.
	remoteResult *protocol.Result
	firstIndex   int

	changesPull           dissemination.Pull
	hasRemoteStateChanges bool
	remoteStateChanges    []rules.StateChange
}

// trackMismatch returns the comparison of block, which it begins if necessary, or nil if this node has nothing to dispute.
func (t *Tracker) trackMismatch(block execution.Candidate) *mismatch {
	if (block.IsMismatched() || block.ViolatesConservation()) && t.mismatches[block.Hash] == nil {
		t.mismatches[block.Hash] = &mismatch{}
	}
	return t.mismatches[block.Hash]
}

// Advance fetches the other side's results of each mismatched block, then the state changes
// of the first transaction that differs. The header authenticates both.
func (t *Tracker) Advance(now time.Duration) (effects effect.List) {
	for block := range t.config.Blocks.Candidates {
		if m := t.trackMismatch(block); m != nil {
			effects.Add(t.advanceMismatch(now, block, m)...)
		}
	}
	return effects
}

func (t *Tracker) advanceMismatch(now time.Duration, block execution.Candidate, m *mismatch) effect.List {
	target, holders := wire.Reference{Height: t.current.Height(), Hash: block.Hash}, t.config.Proposals.ListHolders(block.Hash)
	switch {
	case !m.isCompared && block.Executed.Header.ReceiptsRoot == block.Block.Header.ReceiptsRoot:
		return t.compareResults(block, m, block.Executed.Results)
	case !m.isCompared && m.resultsPull.AttemptCount() < maxMismatchPulls:
		return m.resultsPull.Advance(now, t.current, holders, wire.ResultsRequest{Reference: target})
	case m.remoteResult != nil && !m.hasRemoteStateChanges && m.changesPull.AttemptCount() < maxMismatchPulls:
		return m.changesPull.Advance(now, t.current, holders, wire.StateChangesRequest{Reference: target, Index: uint32(m.firstIndex)})
	}
	return nil
}

// HandleResults compares the results of a mismatched block, if its header commits to them.
func (t *Tracker) HandleResults(now time.Duration, message wire.Results) effect.List {
	block, _ := t.config.Blocks.FindCandidate(message.Hash)
	m := t.trackMismatch(block)
	if m == nil || m.isCompared || len(message.Results) != len(block.Block.Transactions) ||
		protocol.NewReceiptsTree(message.Results).Root() != block.Block.Header.ReceiptsRoot {
		return nil
	}
	return append(t.compareResults(block, m, message.Results), effect.Wake{At: now})
}

// HandleStateChanges completes the report with the other side's state changes of the first differing transaction.
func (t *Tracker) HandleStateChanges(message wire.StateChanges) effect.List {
	block, _ := t.config.Blocks.FindCandidate(message.Hash)
	m := t.mismatches[message.Hash]
	if m == nil || m.remoteResult == nil || m.hasRemoteStateChanges ||
		!verifyStateChanges(message.Changes, m.remoteResult.Effects, block.Executed.GetStateChanges(m.firstIndex)) {
		return nil
	}
	m.hasRemoteStateChanges, m.remoteStateChanges = true, message.Changes
	return t.UpdateReport(block)
}

// verifyStateChanges checks a peer's state changes of the first differing transaction. The
// digest covers only differences, so the values before must equal the local ones.
func verifyStateChanges(remote []rules.StateChange, digest protocol.EffectsDigest, local []rules.StateChange) bool {
	for _, known := range local {
		if slices.ContainsFunc(remote, func(change rules.StateChange) bool {
			return change.Key == known.Key && !bytes.Equal(change.Before, known.Before)
		}) {
			return false
		}
	}
	return rules.ComputeEffectsDigest(remote) == digest
}

func (t *Tracker) compareResults(block execution.Candidate, m *mismatch, remote []protocol.Result) effect.List {
	dispute := buildDispute(block.Executed, remote, func(transaction *protocol.Transaction) []protocol.Hash {
		return t.config.Registry.AppendKeys(nil, t.parent.System, transaction)
	})
	dispute.Reference = wire.Reference{Height: t.current.Height(), Hash: block.Hash}
	m.isCompared = true
	if causes := slices.Collect(dispute.Causes.All); len(causes) > 0 {
		m.firstIndex, m.remoteResult = causes[0], &remote[causes[0]]
	}
	if block.ViolatesConservation() {
		for _, index := range block.Executed.Violation.TransactionIndexes {
			dispute.Causes.Add(index)
		}
	}
	return append(t.UpdateReport(block), Disputed{Dispute: dispute})
}

// buildDispute names the transactions whose results differ. Effects digests
// cover differences, not absolute values, so an earlier difference on a shared
// key changes a later result only by changing its outcome, as with an overdraft.
// A differing outcome after the first difference is therefore a dependent if it
// touches an affected key.
func buildDispute(local *chain.Executed, remote []protocol.Result, listKeys func(*protocol.Transaction) []protocol.Hash) wire.Dispute {
	dispute := wire.Dispute{StateRoot: local.Header.StateRoot, ReceiptsRoot: local.Header.ReceiptsRoot}
	isAffected := map[protocol.Hash]bool{}
	for index, result := range local.Results {
		if result == remote[index] {
			continue
		}
		keys := listKeys(local.Transactions[index])
		if result.Code != remote[index].Code && slices.ContainsFunc(keys, func(key protocol.Hash) bool { return isAffected[key] }) {
			dispute.Dependents.Add(index)
		} else {
			dispute.Causes.Add(index)
		}
		for _, key := range keys {
			isAffected[key] = true
		}
	}
	return dispute
}
