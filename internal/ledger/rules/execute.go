package rules

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// minChunkSize is the number of transactions whose work outweighs starting a goroutine.
const minChunkSize = 512

// ErrInvalidBlock is wrapped by every error for which the block, not the local
// node, is at fault.
var ErrInvalidBlock = errors.New("invalid block")

// Input is a parent header and what a proposer chooses for the next block.
type Input struct {
	Parent        protocol.Header
	TimeMs        uint64
	ProposerIndex uint16
	// NextVersion is the active version, or that of FindDueUpgrade to confirm it.
	NextVersion  protocol.Version
	Transactions protocol.Transactions
}

// Execution is the outcome of a valid block.
type Execution struct {
	// Header lacks StateRoot, which the caller computes from Writes.
	Header       protocol.Header
	Results      []protocol.Result
	ReceiptsTree *protocol.MerkleTree
	// Writes has unique keys. A nil value deletes its key.
	Writes []trie.Entry
	// System is the argument of Execute itself if the block did not change it.
	System *System

	overlay *overlay
}

// GetEffects returns the writes of the transaction at index.
func (e *Execution) GetEffects(index int) []Effect { return e.overlay.appendEffects(nil, index) }

// Execute validates and executes a block. system and reader hold the state
// after input.Parent, and are not modified. The caller checks transaction
// signatures, and that no ID occurs twice in this block or the chain.
func (r *Registry) Execute(system *System, reader StateReader, input Input) (*Execution, error) {
	definition, err := r.findDefinition(system)
	if err != nil {
		return nil, err
	}
	return definition.executeBlock(system, reader, input)
}

func (d *Definition) executeBlock(system *System, reader StateReader, input Input) (*Execution, error) {
	if input.Parent.NextVersion != system.Version || input.Parent.NextValidatorsHash != system.Validators.Hash() {
		return nil, fmt.Errorf("system state does not belong to the parent at height %d", input.Parent.Height)
	}
	context := &Context{Height: input.Parent.Height + 1, TimeMs: input.TimeMs, definition: d, parent: system, system: system}
	steps, err := d.decodeBlock(system, input)
	if err != nil {
		return nil, fmt.Errorf("%w at height %d: %w", ErrInvalidBlock, context.Height, err)
	}
	if context.overlay, err = loadOverlay(reader, steps); err != nil {
		return nil, err
	}

	results := make([]protocol.Result, len(steps))
	context.beginBlock()
	for index, step := range steps {
		results[index].Code = context.applyInstruction(index, step.instruction)
	}
	context.storeProposerReports()
	context.advanceActivation(input.NextVersion)
	if context.err != nil {
		return nil, context.err
	}

	execution := &Execution{
		Results: results, System: context.system, overlay: context.overlay,
		Writes: append(context.overlay.listWrites(), listSystemWrites(system, context.system)...),
	}
	d.completeExecution(execution, system, input)
	return execution, nil
}

// decodeBlock applies every validity rule. None of them reads a balance.
func (d *Definition) decodeBlock(system *System, input Input) ([]step, error) {
	if err := input.checkFields(&d.Config, system); err != nil {
		return nil, err
	}
	steps := make([]step, len(input.Transactions))
	return steps, parallel.ForEachRange(len(steps), minChunkSize, func(start, end int) error {
		var reader codec.Reader
		var keys []protocol.Hash
		for index := start; index < end; index++ {
			transaction := input.Transactions[index]
			if prepared := d.findPreparation(system, transaction); prepared != nil {
				steps[index] = prepared.step
			} else if instruction, refusal := d.decodeInstruction(&reader, system, transaction); refusal == nil {
				steps[index], keys = newStep(instruction, slices.Grow(keys, typicalKeyCount*(end-index)))
			} else {
				return fmt.Errorf("transaction %d: %w", index, refusal)
			}
			if err := CheckExpiry(transaction.ID(), input.TimeMs); err != nil {
				return fmt.Errorf("transaction %d: %w", index, err)
			}
		}
		return nil
	})
}

func (input Input) checkFields(config *Config, system *System) error {
	if input.TimeMs <= input.Parent.TimeMs {
		return fmt.Errorf("time_ms %d does not exceed the parent's %d", input.TimeMs, input.Parent.TimeMs)
	}
	isConfirming := input.NextVersion != system.Version
	if target, isDue := system.FindDueUpgrade(input.Parent.Height + 1); isConfirming && (!isDue || target.Version != input.NextVersion) {
		return fmt.Errorf("next protocol version %d is not due, the active version is %d", input.NextVersion, system.Version)
	}
	if input.ProposerIndex == protocol.NoProposer {
		if isConfirming || len(input.Transactions) > 0 || input.TimeMs != input.Parent.TimeMs+1 {
			return errors.New("a block without a proposer must be empty, keep the protocol version and follow its parent by 1 ms")
		}
	} else if int(input.ProposerIndex) >= system.Validators.Len() {
		return fmt.Errorf("proposer index %d is outside a set of %d", input.ProposerIndex, system.Validators.Len())
	}
	if count, size := len(input.Transactions), input.Transactions.ComputeSize(); count > config.MaxBlockTransactions || size > config.MaxPayloadSize {
		return fmt.Errorf("payload has %d transactions and %d bytes, maximums are %d and %d",
			count, size, config.MaxBlockTransactions, config.MaxPayloadSize)
	}
	return nil
}

// completeResults adds IDs and effects digests to the results and returns their hashes.
func (e *Execution) completeResults(transactions protocol.Transactions) []protocol.Hash {
	leaves := make([]protocol.Hash, len(e.Results))
	_ = parallel.ForEachRange(len(leaves), minChunkSize, func(start, end int) error {
		var effects []Effect
		var buffer codec.Writer
		for index := start; index < end; index++ {
			effects = e.overlay.appendEffects(effects[:0], index)
			result := &e.Results[index]
			result.ID, result.Effects = transactions[index].ID(), hashEffects(&buffer, effects)
			leaves[index] = result.ComputeHash()
		}
		return nil
	})
	return leaves
}

// completeExecution adds the header and the receipts tree. The payload hash and
// the tree are each serial and cost about the same, so a large block computes them concurrently.
func (d *Definition) completeExecution(execution *Execution, system *System, input Input) {
	leaves := execution.completeResults(input.Transactions)
	var payloadHash protocol.Hash
	_ = parallel.RunTasks(len(leaves) >= minChunkSize, func() error {
		payloadHash = input.Transactions.ComputeHash()
		return nil
	}, func() error {
		execution.ReceiptsTree = protocol.NewMerkleTree(leaves)
		execution.Header = d.buildHeader(system, input, execution)
		return nil
	})
	execution.Header.PayloadHash, execution.Header.ReceiptsRoot = payloadHash, execution.ReceiptsTree.Root()
}

func (d *Definition) buildHeader(system *System, input Input, execution *Execution) protocol.Header {
	header := protocol.Header{
		Version: system.Version, NextVersion: input.NextVersion, Height: input.Parent.Height + 1, TimeMs: input.TimeMs,
		ParentHash: input.Parent.ComputeHash(), ProposerIndex: input.ProposerIndex,
		TransactionCount: uint32(len(input.Transactions)),
		ValidatorsHash:   system.Validators.Hash(), NextValidatorsHash: system.NextValidators.Hash(),
	}
	if d.BuildHeaderExtension != nil {
		header.Extension = d.BuildHeaderExtension(system, input, execution)
	}
	return header
}
