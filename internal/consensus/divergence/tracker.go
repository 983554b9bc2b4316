// Package divergence handles disagreement between validators: it finds the
// transactions whose results differ, keeps them out of the next proposals, reports
// the difference to the operator, and keeps the evidence of conflicting votes.
package divergence

import (
	"bytes"
	"encoding/json"
	"log/slog"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// maxEvidencePerValidator bounds the stored pairs. One pair proves the fault.
const maxEvidencePerValidator = 4

// SaveEvidence asks the caller to replace the contents of the evidence file.
type SaveEvidence struct{ Data []byte }

// Blocks is the part of *execution.Pipeline that a Tracker reads.
type Blocks interface {
	Candidates(yield func(execution.Candidate) bool)
	FindCandidate(hash protocol.Hash) (execution.Candidate, bool)
}

// Proposals is the part of *dissemination.Assembler that a Tracker reads.
type Proposals interface {
	Proposals(yield func(dissemination.Proposal) bool)
	ListHolders(blockHash protocol.Hash) []int
}

// Config holds the dependencies of a Tracker.
type Config struct {
	Registry  *rules.Registry
	Blocks    Blocks
	Proposals Proposals
	Logger    *slog.Logger
}

// Tracker holds the disputes and mismatches of the current height, the excluded
// transactions, the latest report and the evidence.
type Tracker struct {
	config  Config
	parent  *chain.Head
	current *peers.View
	state   consensus.State
	// disputes is indexed like the validators.
	disputes   [][]wire.Dispute
	mismatches map[protocol.Hash]*mismatch
	exclusions map[protocol.TransactionID]exclusion
	report     *nodeinfo.Divergence
	// isHalted means that the node has stopped as diverged, so only the committed block may replace report.
	isHalted bool
	// evidence is the content of the evidence file.
	evidence []byte
}

// NewTracker returns an empty Tracker. BeginHeight must precede any other event.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, exclusions: map[protocol.TransactionID]exclusion{}}
}

// Restore takes what an earlier process saved. Either argument may be nil.
func (t *Tracker) Restore(report *nodeinfo.Divergence, evidence []byte) {
	t.report, t.evidence = report, evidence
}

// BeginHeight discards the disputes and mismatches of the parent height.
func (t *Tracker) BeginHeight(parent *chain.Head, current *peers.View, state consensus.State) {
	t.parent, t.current, t.state = parent, current, state
	t.disputes, t.mismatches = make([][]wire.Dispute, current.Len()), map[protocol.Hash]*mismatch{}
}

// AddEvidence appends a pair of conflicting votes to the evidence file.
func (t *Tracker) AddEvidence(evidence protocol.Evidence) effect.List {
	if bytes.Count(t.evidence, []byte(evidence.PublicKey.String())) >= maxEvidencePerValidator {
		return nil
	}
	t.config.Logger.Error("a validator signed conflicting votes", "validator", evidence.PublicKey,
		"height", evidence.First.Height, "round", evidence.First.Round, "type", evidence.First.Type)
	line, err := json.Marshal(evidence)
	if err != nil {
		t.config.Logger.Error("cannot save evidence", "error", err)
		return nil
	}
	t.evidence = append(append(t.evidence, line...), '\n')
	return effect.List{SaveEvidence{Data: t.evidence}}
}

// CountEvidence returns the number of stored pairs of conflicting votes.
func (t *Tracker) CountEvidence() int { return bytes.Count(t.evidence, []byte{'\n'}) }
