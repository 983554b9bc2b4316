package dissemination

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/hashset"
	"nerova.example/ledger/protocol"
)

// Part is a run of transactions that a DataPlane has delivered as a unit.
type Part struct {
	Transactions protocol.Transactions
	// InvalidIndexes holds the wrongly signed Transactions in ascending order, if they have been verified.
	InvalidIndexes []int
	// Err is why the part could not be decoded.
	Err error
}

// Payload is the transactions of a block: the concatenation of the parts that
// contents names, without its excluded positions. It is immutable, so workers may read it.
type Payload struct {
	contents wire.Contents
	parts    []Part
}

// NewPayload returns the payload of contents, which names parts in this order.
func NewPayload(contents wire.Contents, parts []Part) Payload {
	return Payload{contents: contents, parts: parts}
}

// GetContents returns what a proposal of the payload names.
func (p Payload) GetContents() wire.Contents { return p.contents }

// ExcludeInvalidSignatures returns p without the wrongly signed transactions of its verified parts.
func (p Payload) ExcludeInvalidSignatures() Payload {
	p.contents.Excluded = slices.Clone(p.contents.Excluded)
	for _, position := range p.listInvalidPositions() {
		p.contents.Excluded.Add(position)
	}
	return p
}

// ExcludeTransactions returns p without the transactions that isExcluded selects. blockIndex counts the transactions of p.
func (p Payload) ExcludeTransactions(isExcluded func(blockIndex int, transaction *protocol.Transaction) bool) Payload {
	excluded, blockIndex := slices.Clone(p.contents.Excluded), 0
	for position, transaction := range p.selectTransactions(nil) {
		if p.contents.Excluded.Contains(position) {
			continue
		}
		if isExcluded(blockIndex, transaction) {
			excluded.Add(position)
		}
		blockIndex++
	}
	p.contents.Excluded = excluded
	return p
}

// ExcludeRepeatedIDs keeps the first of several copies of a transaction. It follows ExcludeInvalidSignatures.
func (p Payload) ExcludeRepeatedIDs() Payload {
	transactions := p.selectTransactions(p.contents.Excluded)
	digests := make([]protocol.Hash, len(transactions))
	for index, transaction := range transactions {
		digests[index] = transaction.ID().Digest()
	}
	// The set numbers the distinct digests in order, so a first copy has the next number.
	numbers, distinctCount := hashset.NewIn(digests).InsertAll(digests), uint32(0)
	return p.ExcludeTransactions(func(blockIndex int, _ *protocol.Transaction) bool {
		if numbers[blockIndex] < distinctCount {
			return true
		}
		distinctCount++
		return false
	})
}

// CountTransactions includes the excluded ones.
func (p Payload) CountTransactions() (count int) {
	for _, part := range p.parts {
		count += len(part.Transactions)
	}
	return count
}

// AssembleTransactions returns the transactions, or why no valid block holds them.
func (p Payload) AssembleTransactions() (protocol.Transactions, error) {
	for _, part := range p.parts {
		if part.Err != nil {
			return nil, part.Err
		}
	}
	for _, position := range p.listInvalidPositions() {
		if !p.contents.Excluded.Contains(position) {
			return nil, fmt.Errorf("transaction at position %d has an invalid signature", position)
		}
	}
	transactions := p.selectTransactions(p.contents.Excluded)
	if len(transactions) > protocol.MaxBlockTransactions || transactions.ComputeSize() > protocol.MaxPayloadSize {
		return nil, fmt.Errorf("payload of %d transactions exceeds the block limits", len(transactions))
	}
	return transactions, nil
}

// listInvalidPositions returns the positions of wrongly signed transactions in the concatenation of the parts.
func (p Payload) listInvalidPositions() []int {
	var positions []int
	offset := 0
	for _, part := range p.parts {
		for _, index := range part.InvalidIndexes {
			positions = append(positions, offset+index)
		}
		offset += len(part.Transactions)
	}
	return positions
}

// selectTransactions concatenates the parts without the excluded positions.
func (p Payload) selectTransactions(excluded wire.Bitmap) protocol.Transactions {
	selected, position := slices.Grow(protocol.Transactions(nil), p.CountTransactions()), 0
	for _, part := range p.parts {
		for _, transaction := range part.Transactions {
			if !excluded.Contains(position) {
				selected = append(selected, transaction)
			}
			position++
		}
	}
	return selected
}
