package replica

import (
	"bytes"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxMismatchPulls bounds the requests for each part of a divergence report.
const maxMismatchPulls = 20

// mismatch is the comparison of the local execution of a block with the one
// that its header commits to.
type mismatch struct {
	local       *chain.Executed
	resultsPull pull
	isCompared  bool
	// remoteResult is the first result that differs, at firstIndex, or nil.
	remoteResult *protocol.Result
	firstIndex   int

	effectsPull      pull
	hasRemoteEffects bool
	remoteEffects    []rules.Effect
}

// advanceMismatches fetches the other side's results, then the effects of the
// first transaction that differs. The header authenticates both.
func (r *Replica) advanceMismatches() {
	for _, block := range r.current.candidates {
		m := block.mismatch
		reference := wire.Reference{Height: r.current.Height(), Hash: block.hash}
		switch {
		case m == nil:
		case !m.isCompared && m.local.Header.ReceiptsRoot == block.block.Header.ReceiptsRoot:
			r.compareResults(block, m.local.Results)
		case !m.isCompared && m.resultsPull.attemptCount < maxMismatchPulls:
			r.advancePull(&m.resultsPull, block.hash, wire.ResultsRequest{Reference: reference})
		case m.remoteResult != nil && !m.hasRemoteEffects && m.effectsPull.attemptCount < maxMismatchPulls:
			r.advancePull(&m.effectsPull, block.hash, wire.EffectsRequest{Reference: reference, Index: uint32(m.firstIndex)})
		}
	}
}

func (r *Replica) handleResults(message wire.Results) {
	block := r.current.findCandidate(message.Hash)
	if block != nil && block.mismatch != nil && !block.mismatch.isCompared && len(message.Results) == len(block.block.Transactions) &&
		protocol.NewReceiptsTree(message.Results).Root() == block.block.Header.ReceiptsRoot {
		r.compareResults(block, message.Results)
		r.requestAdvance()
	}
}

func (r *Replica) handleEffects(message wire.Effects) {
	block := r.current.findCandidate(message.Hash)
	if block == nil || block.mismatch == nil {
		return
	}
	if m := block.mismatch; m.remoteResult != nil && !m.hasRemoteEffects &&
		verifyEffects(message.Effects, m.remoteResult.Effects, m.local.GetEffects(m.firstIndex)) {
		m.hasRemoteEffects, m.remoteEffects = true, message.Effects
		r.reportDivergence(block)
	}
}

// verifyEffects checks a peer's effects of the first differing transaction. The
// digest covers only differences, so the values before must equal the local ones.
func verifyEffects(remote []rules.Effect, digest protocol.EffectsDigest, local []rules.Effect) bool {
	for _, known := range local {
		if slices.ContainsFunc(remote, func(effect rules.Effect) bool {
			return effect.Key == known.Key && !bytes.Equal(effect.Before, known.Before)
		}) {
			return false
		}
	}
	return rules.ComputeEffectsDigest(remote) == digest
}

// compareResults reports the difference, disputes the block and times out of its
// round at once, because waiting cannot make this node vote for it.
func (r *Replica) compareResults(block *candidate, remote []protocol.Result) {
	h, m := r.current, block.mismatch
	dispute := buildDispute(m.local, remote, func(transaction *protocol.Transaction) []protocol.Hash {
		return r.config.Chain.Registry().AppendKeys(nil, r.head.System, transaction)
	})
	dispute.Reference = wire.Reference{Height: h.Height(), Hash: block.hash}
	m.isCompared = true
	if causes := slices.Collect(dispute.Causes.All); len(causes) > 0 {
		m.firstIndex, m.remoteResult = causes[0], &remote[causes[0]]
	}
	r.reportDivergence(block)
	if !r.canSign() {
		return
	}
	r.environment.Send(dispute, h.OtherKeys()...)
	r.handleDispute(r.self, dispute)
	if slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
		vote := proposed.Vote
		return vote.BlockHash == block.hash && vote.Round == h.machine.Round() && r.chooseProposer(h, vote.Round) == h.peers[vote.ValidatorIndex]
	}) {
		h.machine.TimeOut()
		r.performEffects()
	}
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
