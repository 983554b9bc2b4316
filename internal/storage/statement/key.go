package statement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// positionKey is an address, a height and a transaction index.
type positionKey [protocol.HashSize + 8 + 4]byte

func encodeKey(address protocol.Address, height uint64, index uint32) (key positionKey) {
	copy(key[:], address[:])
	binary.BigEndian.PutUint64(key[protocol.HashSize:], height)
	binary.BigEndian.PutUint32(key[protocol.HashSize+8:], index)
	return key
}

func decodeKey(key positionKey) (height uint64, index uint32) {
	return binary.BigEndian.Uint64(key[protocol.HashSize:]), binary.BigEndian.Uint32(key[protocol.HashSize+8:])
}

// listKeys returns the distinct keys of a block in order.
func listKeys(height uint64, transactions protocol.Transactions) ([]positionKey, error) {
	keys := make([]positionKey, 0, 2*len(transactions))
	for index, transaction := range transactions {
		decoded, err := payment.Decode(transaction.Body())
		if err != nil {
			return nil, fmt.Errorf("transaction %s: %w", transaction.ID(), err)
		}
		if decoded.Hold != nil {
			for _, party := range decoded.Hold.ListParties() {
				keys = append(keys, encodeKey(party, height, uint32(index)))
			}
		}
		for _, leg := range decoded.Legs {
			for _, address := range [...]*protocol.Address{leg.From, leg.To} {
				if address != nil {
					keys = append(keys, encodeKey(*address, height, uint32(index)))
				}
			}
		}
	}
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys), nil
}

func compareKeys(a, b positionKey) int { return bytes.Compare(a[:], b[:]) }
