package upgrade

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// ErrResultDiffers means that this binary does not reproduce a committed block.
var ErrResultDiffers = errors.New("this binary computes another result")

// ErrNoTransactions means that every replayed block was empty, which proves nothing about payments.
var ErrNoTransactions = errors.New("no transaction was compared")

// ReplayOptions says when a replay has compared enough.
type ReplayOptions struct {
	// MinBlockCount blocks are always compared.
	MinBlockCount int
	// MinDuration is the least block time from the parent of the first block to the last, from protocol version 6.
	MinDuration time.Duration
	// AllowsEmptyBlocks passes a replay without a transaction. Otherwise the replay
	// continues until it finds one, for up to extraBlockFactor times MinBlockCount blocks.
	AllowsEmptyBlocks bool
}

const extraBlockFactor = 6

func (o ReplayOptions) needsBlock(summary *ReplaySummary) bool {
	if summary.TransactionCount == 0 && !o.AllowsEmptyBlocks {
		return summary.BlockCount/extraBlockFactor < o.MinBlockCount
	}
	return summary.BlockCount < o.MinBlockCount
}

// CommittedBlock is a block with its parent and its results. Its encoding passes
// between releases, so it never changes.
type CommittedBlock struct {
	Parent  protocol.Header
	Block   *protocol.Block
	Results []protocol.Result
}

// EncodeTo implements codec.Encoder.
func (b CommittedBlock) EncodeTo(w *codec.Writer) {
	b.Parent.EncodeTo(w)
	b.Block.EncodeTo(w)
	codec.WriteList(w, b.Results)
}

// ReadCommittedBlock decodes a CommittedBlock.
func ReadCommittedBlock(r *codec.Reader) CommittedBlock {
	return CommittedBlock{
		Parent: protocol.ReadHeader(r), Block: protocol.ReadBlock(r),
		Results: codec.ReadList(r, protocol.MaxBlockTransactions, protocol.ResultSize, protocol.ReadResult),
	}
}

// Source is a running node.
type Source interface {
	// PinNextBlock returns the next block to commit, and retains the state before it.
	PinNextBlock(ctx context.Context) (CommittedBlock, error)
	// ProvePinnedKeys proves up to MaxProofCount keys in the retained state, which must be at height.
	ProvePinnedKeys(ctx context.Context, height uint64, keys []protocol.Hash) ([]*trie.Proof, error)
}

// ReplaySummary describes a replay in which every block matched.
type ReplaySummary struct {
	FirstHeight      uint64           `json:"first_height"`
	LastHeight       uint64           `json:"last_height"`
	BlockCount       int              `json:"block_count"`
	TransactionCount int              `json:"transaction_count"`
	ActiveVersion    protocol.Version `json:"active_version"`
	Warnings         []string         `json:"warnings"`
}

// ReplayBlocks executes new blocks of source under registry and
// compares their whole headers, state root included. It skips the blocks that
// commit while it works on one, so it never holds old state.
func ReplayBlocks(ctx context.Context, source Source, registry *rules.Registry, genesis protocol.Hash, options ReplayOptions) (*ReplaySummary, error) {
	summary := &ReplaySummary{}
	var lastTimeMs, endTimeMs uint64
	for ; options.needsBlock(summary) || lastTimeMs < endTimeMs; summary.BlockCount++ {
		committed, err := source.PinNextBlock(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait for the next block: %w", err)
		}
		header := committed.Block.Header
		state := &partialState{root: partialNode{hash: committed.Parent.StateRoot}, fetchProofs: func(keys []protocol.Hash) ([]*trie.Proof, error) {
			return source.ProvePinnedKeys(ctx, committed.Parent.Height, keys)
		}}
		system, err := replayBlock(state, registry, genesis, committed)
		if err == nil {
			summary.Warnings, err = checkNextVersion(registry, system)
		}
		if err != nil {
			return nil, fmt.Errorf("height %d: %w", header.Height, err)
		}
		if summary.BlockCount == 0 {
			summary.FirstHeight = header.Height
			if header.Version >= rules.FirstBlockTimeVersion {
				endTimeMs = committed.Parent.TimeMs + uint64(options.MinDuration.Milliseconds())
			}
		}
		lastTimeMs = header.TimeMs
		summary.LastHeight, summary.ActiveVersion = header.Height, system.Version
		summary.TransactionCount += int(header.TransactionCount)
	}
	if summary.TransactionCount == 0 {
		if !options.AllowsEmptyBlocks {
			return nil, fmt.Errorf("%w: all %d blocks from height %d to %d were empty", ErrNoTransactions, summary.BlockCount, summary.FirstHeight, summary.LastHeight)
		}
		summary.Warnings = append(summary.Warnings, "the blocks were empty, so no transaction was compared")
	}
	return summary, nil
}

// replayBlock returns the system state after the block.
func replayBlock(state *partialState, registry *rules.Registry, genesis protocol.Hash, committed CommittedBlock) (*rules.System, error) {
	system, err := rules.LoadSystem(genesis, state)
	if err != nil {
		return nil, err
	}
	expected := committed.Block.Header
	execution, err := registry.Execute(system, state, rules.Input{
		Parent: committed.Parent, TimeMs: expected.TimeMs, ProposerIndex: expected.ProposerIndex,
		NextVersion: expected.NextVersion, Transactions: committed.Block.Transactions,
	})
	if err != nil {
		return nil, err
	}
	for index, expectedResult := range committed.Results[:min(len(committed.Results), len(execution.Results))] {
		if actual := execution.Results[index]; actual != expectedResult {
			return nil, fmt.Errorf("%w: transaction %s at index %d gives %s with effects %x, committed is %s with effects %x",
				ErrResultDiffers, actual.ID, index, actual.Code, actual.Effects[:], expectedResult.Code, expectedResult.Effects[:])
		}
	}
	actual := execution.Header
	if actual.StateRoot, err = state.computeRoot(execution.Writes); err != nil {
		return nil, err
	}
	if actual.ComputeHash() != expected.ComputeHash() {
		return nil, fmt.Errorf("%w: block %s with state root %s, committed is %s with state root %s",
			ErrResultDiffers, actual.ComputeHash(), actual.StateRoot, expected.ComputeHash(), expected.StateRoot)
	}
	return execution.System, registry.CheckSupport(execution.System)
}

// checkNextVersion compares this binary's next rules with those that validators signal.
func checkNextVersion(registry *rules.Registry, system *rules.System) (warnings []string, err error) {
	warnings, supported, schedule := []string{}, registry.Supported(), system.Schedule
	if len(supported) <= int(system.Version) {
		if schedule.Height != 0 {
			warnings = append(warnings, fmt.Sprintf("this binary lacks protocol version %d, which is scheduled after height %d; "+
				"it stops there unless readiness falls below the threshold", schedule.Target.Version, schedule.Height))
		}
		return warnings, nil
	}
	next := supported[system.Version]
	if schedule.Height != 0 && schedule.Target != next {
		return nil, fmt.Errorf("%w: the network has scheduled %s for protocol version %d, this binary computes %s",
			rules.ErrRulesDigestMismatch, schedule.Target.Digest, next.Version, next.Digest)
	}
	for _, tally := range system.TallySignals(next.Version) {
		if tally.VersionDigest != next {
			warnings = append(warnings, fmt.Sprintf("power %d of %d signals rules digest %s for protocol version %d, this binary computes %s",
				tally.Power, system.NextValidators.TotalPower(), tally.Digest, next.Version, next.Digest))
		}
	}
	return warnings, nil
}
