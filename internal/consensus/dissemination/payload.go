package dissemination

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Payload is the transactions of a block: the concatenation of decoded segments
// without the excluded positions. It is immutable, so workers may read it.
type Payload struct {
	segments []*segment
	excluded wire.Bitmap
}

// newValidPayload excludes the wrongly signed transactions of verified segments.
func newValidPayload(segments []*segment) Payload {
	payload := Payload{segments: segments}
	for _, position := range listInvalidPositions(segments) {
		payload.excluded.Add(position)
	}
	return payload
}

// ExcludeTransactions returns p without the transactions that isExcluded selects. blockIndex counts the transactions of p.
func (p Payload) ExcludeTransactions(isExcluded func(blockIndex int, transaction *protocol.Transaction) bool) Payload {
	subset, blockIndex := Payload{segments: p.segments, excluded: slices.Clone(p.excluded)}, 0
	for position, transaction := range selectTransactions(p.segments, nil) {
		if p.excluded.Contains(position) {
			continue
		}
		if isExcluded(blockIndex, transaction) {
			subset.excluded.Add(position)
		}
		blockIndex++
	}
	return subset
}

// excludeRepeatedIDs keeps the first of several validly signed copies of a transaction.
func (p Payload) excludeRepeatedIDs() Payload {
	isSeen := map[protocol.TransactionID]bool{}
	return p.ExcludeTransactions(func(_ int, transaction *protocol.Transaction) bool {
		isRepeated := isSeen[transaction.ID()]
		isSeen[transaction.ID()] = true
		return isRepeated
	})
}

// CountTransactions includes the excluded ones.
func (p Payload) CountTransactions() (count int) {
	for _, part := range p.segments {
		count += len(part.transactions)
	}
	return count
}

// AssembleTransactions returns the transactions, or why no valid block holds them.
func (p Payload) AssembleTransactions() (protocol.Transactions, error) {
	for _, part := range p.segments {
		if part.err != nil {
			return nil, part.err
		}
	}
	for _, position := range listInvalidPositions(p.segments) {
		if !p.excluded.Contains(position) {
			return nil, fmt.Errorf("transaction at position %d has an invalid signature", position)
		}
	}
	transactions := selectTransactions(p.segments, p.excluded)
	if len(transactions) > protocol.MaxBlockTransactions || transactions.ComputeSize() > protocol.MaxPayloadSize {
		return nil, fmt.Errorf("payload of %d transactions exceeds the block limits", len(transactions))
	}
	return transactions, nil
}

// listInvalidPositions returns the positions of wrongly signed transactions in the concatenation of segments.
func listInvalidPositions(segments []*segment) []int {
	var positions []int
	offset := 0
	for _, part := range segments {
		for _, index := range part.invalidIndexes {
			positions = append(positions, offset+index)
		}
		offset += len(part.transactions)
	}
	return positions
}

// selectTransactions concatenates segments without the excluded positions.
func selectTransactions(segments []*segment, excluded wire.Bitmap) protocol.Transactions {
	var selected protocol.Transactions
	position := 0
	for _, part := range segments {
		selected = slices.Grow(selected, len(part.transactions))
		for _, transaction := range part.transactions {
			if !excluded.Contains(position) {
				selected = append(selected, transaction)
			}
			position++
		}
	}
	return selected
}
