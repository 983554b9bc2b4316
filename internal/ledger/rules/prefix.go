package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Prefix is the execution of a block's first transactions, which may precede the choice
// of the others and of the exact block time. It is immutable.
type Prefix struct {
	// previous has the transactions before start, and the other fields describe those from start on.
	previous *Prefix
	start    int
	overlay  *overlay
	results  []protocol.Result
	leaves   []protocol.Hash

	// Every block time in the range of context accepts all transactions and gives the same results.
	context *Context
}

// BeginBlock returns the empty prefix of a child of parent whose time is about timeMs. system is the state after parent.
func (r *Registry) BeginBlock(system *System, parent protocol.Header, timeMs uint64) (*Prefix, error) {
	definition, err := r.findDefinition(system)
	if err != nil {
		return nil, err
	}
	return definition.beginBlock(system, parent, timeMs)
}

func (d *Definition) beginBlock(system *System, parent protocol.Header, timeMs uint64) (*Prefix, error) {
	if parent.NextVersion != system.Version || parent.NextValidatorsHash != system.Validators.Hash() {
		return nil, fmt.Errorf("system state does not belong to the parent at height %d", parent.Height)
	}
	empty := &Prefix{context: &Context{
		Height: parent.Height + 1, timeMs: timeMs, parentTimeMs: parent.TimeMs, maxTimeMs: math.MaxUint64, definition: d, parent: system, system: system,
	}}
	empty.context.beginBlock(parent.Version)
	return empty, nil
}

// Len returns the number of transactions.
func (p *Prefix) Len() int { return p.start + len(p.results) }

// IsValidAt reports whether a block with time timeMs can start with p.
func (p *Prefix) IsValidAt(timeMs uint64) bool {
	return p.context.minTimeMs <= timeMs && timeMs <= p.context.maxTimeMs
}

// Extend executes transactions on the state after p. The changes omit the system state, which Finish writes.
func (p *Prefix) Extend(openReader OpenReaderFunc, transactions protocol.Transactions) (*Prefix, *Changes, error) {
	return p.extendAt(p.context.timeMs, openReader, transactions)
}

func (p *Prefix) extendAt(timeMs uint64, openReader OpenReaderFunc, transactions protocol.Transactions) (*Prefix, *Changes, error) {
	next := &Prefix{previous: p, start: p.Len(), context: p.context.fork()}
	next.context.timeMs = timeMs
	steps, err := next.decodeTransactions(transactions)
	if err != nil {
		return nil, nil, p.wrapInvalidBlock(err)
	}
	if next.overlay, err = loadOverlay(openReader, steps); err != nil {
		return nil, nil, err
	}
	if next.results, err = next.context.applySteps(steps, next.overlay); err != nil {
		return nil, nil, err
	}
	changes := &Changes{System: p.context.parent, prefix: next}
	return next, changes, parallel.RunTasks(len(transactions) >= minChunkSize, func() error {
		next.completeResults(transactions)
		return nil
	}, func() error {
		changes.Writes = next.overlay.listWrites()
		return nil
	})
}

func (p *Prefix) wrapInvalidBlock(err error) error {
	return fmt.Errorf("%w at height %d: %w", ErrInvalidBlock, p.context.Height, err)
}

// decodeTransactions applies the validity rules of transactions, none of which reads a balance.
// Its error is that of the first invalid transaction, which releases compare.
func (p *Prefix) decodeTransactions(transactions protocol.Transactions) ([]step, error) {
	var expiryErr error
	for index, transaction := range transactions {
		expiryMs := transaction.ID().ExpiryMs()
		if p.context.restrictTime(expiryMs-min(expiryMs, protocol.MaxValidityMs), expiryMs); !p.IsValidAt(p.context.timeMs) {
			expiryErr = fmt.Errorf("transaction %d: %w", p.start+index, CheckExpiry(transaction.ID(), p.context.timeMs))
			transactions = transactions[:index+1]
			break
		}
	}
	steps := make([]step, len(transactions))
	return steps, cmp.Or(parallel.ForEachRange(len(steps), minChunkSize, func(start, end int) error {
		return p.context.definition.findSteps(p.context.parent, transactions[start:end], p.start+start, steps[start:end])
	}), expiryErr)
}

// findSteps fills steps, and decodes from the first transaction that is not prepared.
func (d *Definition) findSteps(system *System, transactions protocol.Transactions, firstIndex int, steps []step) (err error) {
	for start, transaction := range transactions {
		prepared := d.findPreparation(system, transaction)
		if prepared != nil {
			steps[start] = prepared.step
			continue
		}
		d.decodeSteps(system, transactions[start:], nil, func(index int, decoded step, refusal *protocol.Refusal) {
			if steps[start+index] = decoded; refusal != nil {
				err = cmp.Or(err, fmt.Errorf("transaction %d: %w", firstIndex+start+index, refusal))
			}
		})
		break
	}
	return err
}

// completeResults adds IDs and effects digests to the results, and hashes them.
func (p *Prefix) completeResults(transactions protocol.Transactions) {
	const batchSize = 64
	p.leaves = make([]protocol.Hash, len(p.results))
	_ = parallel.ForEachRange(len(p.leaves), minChunkSize, func(start, end int) error {
		var buffer codec.Writer
		var messages [batchSize][]byte
		for digests := range slices.Chunk(p.leaves[start:end], batchSize) {
			buffer = buffer[:0]
			for index := range digests {
				offset := len(buffer)
				p.overlay.encodeStateChanges(&buffer, start+index)
				messages[index] = buffer[offset:]
			}
			protocol.ComputeHashes(protocol.DomainEffects, messages[:len(digests)], digests)
			buffer = buffer[:0]
			for index := range digests {
				result := &p.results[start+index]
				result.ID, result.Effects = transactions[start+index].ID(), protocol.EffectsDigest(digests[index][:])
				result.EncodeTo(&buffer)
			}
			protocol.ComputeFixedHashes(protocol.DomainResult, buffer, digests)
			start += batchSize
		}
		return nil
	})
}

// joinResults returns the results of all transactions, and their hashes.
func (p *Prefix) joinResults() (results []protocol.Result, leaves []protocol.Hash) {
	if p.start == 0 {
		return p.results, p.leaves
	}
	results, leaves = make([]protocol.Result, p.Len()), make([]protocol.Hash, p.Len())
	for part := p; part != nil; part = part.previous {
		copy(results[part.start:], part.results)
		copy(leaves[part.start:], part.leaves)
	}
	return results, leaves
}
