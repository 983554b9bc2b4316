package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/settlement"
)

// This file has the derived values of docs/specification/payment-records.md.

const contentsDomain = 34

type contentsDigest [24]byte

// parties are the addresses that take part in an account's operation.
type parties struct {
	// accounts has the debited addresses of a settlement in order of first appearance, or else the transaction's account.
	accounts    []protocol.Address
	signers     []protocol.Address
	isDelegated bool
}

func listAccounts(sender protocol.Address, postings []posting) []protocol.Address {
	accounts := []protocol.Address{sender}
	for _, entry := range postings {
		if entry.payer != nil && !slices.Contains(accounts, *entry.payer) {
			accounts = append(accounts, *entry.payer)
		}
	}
	return accounts
}

func (p parties) findOwner() protocol.Address {
	return slices.MinFunc(p.accounts, func(a, b protocol.Address) int { return bytes.Compare(a[:], b[:]) })
}

// listDelegates may repeat an address.
func (p parties) listDelegates() []protocol.Address {
	return slices.DeleteFunc(slices.Clone(p.signers), func(signer protocol.Address) bool { return slices.Contains(p.accounts, signer) })
}

func (p parties) locateRecord(key protocol.IdempotencyKey) locator {
	stateKey := locateKey(p.findOwner(), key).stateKey
	return locator(stateKey[:])
}

func isSettlement(operation protocol.Operation) bool {
	return operation.Format().Kind == settlement.Kind
}

func hashToKey(input []byte) protocol.IdempotencyKey {
	hash := sha256.Sum256(input)
	return protocol.IdempotencyKey{Series: protocol.Series(hash[:])}
}

func deriveKey(details record.Details) protocol.IdempotencyKey {
	if details.ID == "" {
		return details.Key
	}
	return hashToKey([]byte("nerova-payment-id-2" + strings.ToLower(details.ID)))
}

func deriveRelease4Key(payment record.Payment) protocol.IdempotencyKey {
	input := appendSized([]byte("nerova-payment-id-1"), []byte(payment.ID))
	input = appendSized(append(input, byte(payment.Format().Kind)), codec.Encode(payment.Operation))
	return hashToKey(appendSized(input, []byte(payment.Reference)))
}

func appendSized(output, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(output, uint32(len(data))), data...)
}

func computeContentsDigest(owner protocol.Address, payment record.Payment) contentsDigest {
	const legCountSize, legSize = 4, 2*protocol.HashSize + 4 + protocol.AmountSize
	payload := codec.Encode(payment.Operation)
	if isSettlement(payment.Operation) {
		legs := slices.SortedFunc(slices.Chunk(payload[legCountSize:], legSize), bytes.Compare)
		payload = slices.Concat(payload[:legCountSize], slices.Concat(legs...))
	}
	hash := sha256.Sum256(slices.Concat(
		[]byte{contentsDomain}, owner[:], []byte{byte(payment.Format().Kind), byte(len(payment.ID))}, []byte(payment.ID),
		[]byte{byte(len(payment.Reference))}, []byte(payment.Reference), payment.MessageDigest[:], payload,
	))
	return contentsDigest(hash[:])
}
