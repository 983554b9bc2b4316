package effect

import "time"

// Observe records the duration of one stage of a block.
type Observe struct {
	Stage    Stage
	Duration time.Duration
}

// Stage names a step between a transaction's admission and its receipt.
type Stage string

// The stages that a node measures.
const (
	// StagePropose runs from the cutoff until the proposer sends its proposal.
	StagePropose Stage = "propose"
	// StageProposalDelivery runs from the cutoff until the proposal arrives.
	StageProposalDelivery Stage = "proposal_delivery"
	// StageDissemination runs from the proposal until its payload is decoded and verified.
	StageDissemination Stage = "dissemination"
	// StageLaneEntry runs from the admission of a transaction until its node sees it in a batch. Each batch reports its oldest one.
	StageLaneEntry Stage = "lane_entry"
	// StageBatchCutting is the verification, packing and signing of one batch by its owner.
	StageBatchCutting Stage = "batch_cutting"
	// StageBatchRepair runs from the discovery of a missing batch until a request has supplied it.
	StageBatchRepair Stage = "batch_repair"
	// StageSignatures and StagePrefetch are measured per group of segments or batches.
	StageSignatures Stage = "signatures"
	StagePrefetch   Stage = "prefetch"
	// StageEarlyExecution is the execution and hashing of segments before their block is complete.
	StageEarlyExecution Stage = "early_execution"
	StageExecution      Stage = "execution"
	StageHashing        Stage = "hashing"
	// StageVoteSync is the fsync of the signing record.
	StageVoteSync Stage = "vote_fsync"
	// StagePrevote and StagePrecommit run from the own vote until its certificate.
	StagePrevote   Stage = "prevote"
	StagePrecommit Stage = "precommit"
	// StageBlockSync is the append to the block log.
	StageBlockSync Stage = "block_fsync"
	// StageCommit is the total from the cutoff until the block is durable.
	StageCommit Stage = "cutoff_to_commit"
)
