package rules

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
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

// Changes is what consecutive transactions of a block do to the state.
type Changes struct {
	// Writes has unique keys. A nil value deletes its key.
	Writes []trie.Entry
	// System is the system state after Writes. It is the parent's itself if they do not change it.
	System *System

	prefix *Prefix
}

// GetStateChanges returns the writes of the transaction at index in the block.
func (c *Changes) GetStateChanges(index int) []StateChange {
	part := c.prefix
	for index < part.start {
		part = part.previous
	}
	return part.overlay.appendStateChanges(nil, index-part.start)
}

// Execution is the outcome of a valid block.
type Execution struct {
	// Header lacks StateRoot, which the caller computes from Writes.
	Header       protocol.Header
	Results      []protocol.Result
	ReceiptsTree *protocol.MerkleTree
	// Changes omits the writes that Prefix.Extend has returned.
	Changes
}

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
	empty, err := d.beginBlock(system, input.Parent, input.TimeMs)
	if err != nil {
		return nil, err
	}
	execution, err := empty.Finish(UseReader(reader), input)
	if err == nil {
		execution.Header.PayloadHash = input.Transactions.ComputeHash()
	}
	return execution, err
}

// Finish is Execute for a block that starts with the transactions of p, and at whose
// time p is valid. It reads the state after p. The header also lacks PayloadHash.
func (p *Prefix) Finish(openReader OpenReaderFunc, input Input) (*Execution, error) {
	d, parent := p.context.definition, p.context.parent
	if !p.IsValidAt(input.TimeMs) {
		return nil, fmt.Errorf("prefix of time %d is not valid at block time %d", p.context.timeMs, input.TimeMs)
	} else if err := input.checkFields(&d.Config, parent); err != nil {
		return nil, p.wrapInvalidBlock(err)
	}
	whole, changes, err := p.extendAt(input.TimeMs, openReader, input.Transactions[p.Len():])
	if err != nil {
		return nil, err
	}
	return whole.buildExecution(input, changes), nil
}

// buildExecution ends the block of p, whose last part made changes.
func (p *Prefix) buildExecution(input Input, changes *Changes) *Execution {
	context := p.context
	context.endBlock(input.NextVersion)
	changes.Writes, changes.System = append(changes.Writes, listSystemWrites(context.parent, context.system)...), context.system
	results, leaves := p.joinResults()
	execution := &Execution{Results: results, ReceiptsTree: protocol.NewMerkleTreeInRanges(leaves, hashConcurrently), Changes: *changes}
	execution.Header = context.definition.buildHeader(context.parent, input, execution)
	return execution
}

func hashConcurrently(count int, hashRange func(start, end int)) {
	_ = parallel.ForEachRange(count, 2*minChunkSize, func(start, end int) error {
		hashRange(start, end)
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

func (d *Definition) buildHeader(system *System, input Input, execution *Execution) protocol.Header {
	header := protocol.Header{
		Version: system.Version, NextVersion: input.NextVersion, Height: input.Parent.Height + 1, TimeMs: input.TimeMs,
		ParentHash: input.Parent.ComputeHash(), ProposerIndex: input.ProposerIndex,
		TransactionCount: uint32(len(input.Transactions)), ReceiptsRoot: execution.ReceiptsTree.Root(),
		ValidatorsHash: system.Validators.Hash(), NextValidatorsHash: system.NextValidators.Hash(),
	}
	if d.BuildHeaderExtension != nil {
		header.Extension = d.BuildHeaderExtension(system, input, execution)
	}
	return header
}
