package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/bodies"
	"nerova.example/ledger/protocol"
)

// overlapSubmissionGap is the mean time between payments that leaves few short blocks empty.
const overlapSubmissionGap = 80 * time.Millisecond

var earlyForgery = behavior{name: "forge_early_proposal", replace: forgeEarlyProposals}

// addOverlap follows addShortBlocks, and makes most heights of a schedule overlap. Hidden certificates turn early blocks into orphans.
func (p *plan) addOverlap(r random) {
	p.isWideArea, p.blockInterval, p.submissionGap = true, shortBlockInterval, overlapSubmissionGap
	p.faultsEndAt, p.intervalChangeCount = 25*time.Second, drawElement(r, 0, 0, 2)
	if r.drawBool(70) {
		p.genesisVersion, p.hasLaggard = release.Number, false
	}
	if r.drawBool(40) {
		p.faults = append(p.faults, certificateHiding)
	}
	if len(p.behaviors) > 0 && r.drawBool(60) {
		p.behaviors = append(p.behaviors, earlyForgery)
	}
}

// checkEarlyVotes requires the conditions of the overlap for each vote that a correct validator sends before it has committed the parent.
func (s *simulation) checkEarlyVotes(p *process, message wire.Message) {
	for _, vote := range listOwnVotes(message) {
		if p.host.isByzantine || p.host.pair != nil || vote.Height <= p.chain.Head().Header.Height+1 {
			continue
		}
		s.incrementCounter("branch/early_" + vote.Type.String())
		if proposal, isProposal := message.(wire.Proposal); isProposal {
			s.votes.headers[vote.BlockHash] = proposal.Header
		}
		parentHash := p.findHeader(vote.Height, vote.BlockHash).ParentHash
		precommit := protocol.Ballot{Version: vote.Version, Height: vote.Height - 1, Type: protocol.VotePrecommit, BlockHash: parentHash}
		var flaw string
		switch {
		case !vote.CanBeEarly():
			flaw = "before the commit of its parent"
		case !s.votes.hasSent(p.host, precommit):
			flaw = "early, without a precommit for its parent in round 0"
		case p.findHeader(precommit.Height, parentHash).IsTransition():
			flaw = "early, on a parent that changes the version or the validators"
		default:
			continue
		}
		s.reportViolation("overlap", "%s sent the %s %s", p.host, describeBallot(vote.Ballot), flaw)
	}
}

// findHeader falls back on the body store of p, because a Byzantine proposal may travel only inside packets. It returns the zero header for an unknown block.
func (p *process) findHeader(height uint64, hash protocol.Hash) protocol.Header {
	header, isKnown := p.simulation.votes.headers[hash]
	if isKnown {
		return header
	}
	if block := p.loadSavedBlock(height, hash); block != nil {
		header = block.Header
	}
	return header
}

// forgeEarlyProposals replaces the proposal of a block whose parent no node has committed with one or two others.
func forgeEarlyProposals(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	if outline, isOutline := message.(wire.Outline); isOutline {
		return outline.Height == p.simulation.ledger.header.Height+2
	}
	original, _ := message.(wire.Proposal)
	pending := p.executePendingParent(original.Header)
	if pending == nil {
		return false
	}
	groups := [2][]protocol.PublicKey{recipients}
	if p.getAttackStream().drawBool(30) {
		groups = p.splitRecipients(recipients)
	}
	for _, group := range groups {
		if block := p.forgeChild(pending, original.Header); block != nil && len(group) > 0 {
			p.sendForgedProposal(block, original.Vote.Ballot, group)
		}
	}
	return true
}

// executePendingParent returns the ledger after the parent of header, or nil unless that block is the valid, uncommitted child of the last.
func (p *process) executePendingParent(header protocol.Header) *ledger {
	committed := &p.simulation.ledger
	if header.Height != committed.header.Height+2 {
		return nil
	}
	parent := p.loadSavedBlock(header.Height-1, header.ParentHash)
	if parent == nil {
		return nil
	}
	execution, state, err := committed.executeBlock(rules.Input{
		TimeMs: parent.Header.TimeMs, ProposerIndex: parent.Header.ProposerIndex, NextVersion: parent.Header.NextVersion, Transactions: parent.Transactions,
	})
	if err != nil {
		return nil
	}
	pending := &ledger{registry: committed.registry, header: parent.Header, system: execution.System, state: state}
	for _, transaction := range parent.Transactions {
		pending.lastTransaction = transaction
	}
	return pending
}

// loadSavedBlock returns nil if the body store of p lacks the block.
func (p *process) loadSavedBlock(height uint64, hash protocol.Hash) *protocol.Block {
	store, err := bodies.Open(p.host.disk.CloneDurable(), config.SignerDirectory(homeDirectory), 0)
	requireNoError(err)
	blocks, err := store.LoadBlocks(height)
	requireNoError(err)
	if index := slices.IndexFunc(blocks, func(block *protocol.Block) bool { return block.Header.ComputeHash() == hash }); index >= 0 {
		return blocks[index]
	}
	return nil
}

// forgeChild is forgeBlock for a child of the last block of pending. It returns nil if the rules refuse it.
func (p *process) forgeChild(pending *ledger, original protocol.Header) *protocol.Block {
	s, r := p.simulation, p.getAttackStream()
	input := rules.Input{
		TimeMs: original.TimeMs, ProposerIndex: original.ProposerIndex, NextVersion: original.NextVersion,
		Transactions: protocol.Transactions{s.drawPayment(r, 1, longValidity)},
	}
	flaw := r.IntN(6)
	switch {
	case (flaw < 2 || s.result.Counters["byzantine/transaction_of_pending_parent"] == 0) && pending.lastTransaction != nil:
		s.incrementCounter("byzantine/transaction_of_pending_parent")
		input.Transactions, flaw = protocol.Transactions{pending.lastTransaction}, 0
	case flaw == 2:
		input.Transactions = p.createInvalidPayload()
	}
	execution, _, err := pending.executeBlock(input)
	if err != nil {
		return nil
	}
	block := &protocol.Block{Header: execution.Header, Transactions: input.Transactions}
	switch flaw {
	case 3:
		block.Header.StateRoot[0]++
	case 4:
		block.Header.ParentHash[0]++
	}
	return block
}
