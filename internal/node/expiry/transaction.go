package expiry

import (
	"encoding/binary"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

const (
	// maxLeadMs exceeds the longest block interval, so that a transaction is valid when it is submitted for the first block after the deadline.
	maxLeadMs = 15_000
	// Validators that first saw an overdue hold within the same expiryStepMs give its transaction the same expiry.
	expiryStepMs = 60_000
	// maxReuseMs ends the use of a transaction well before it expires.
	maxReuseMs = 3 * expiryStepMs
	// countedNonceCount covers the blocks that come earlier than predicted.
	countedNonceCount = 4
)

// getSigningKey returns a key that everyone knows. An expiry needs no authority, only the envelope needs a signature. One key makes
// the transactions of all validators identical, and spares the signer of the voting key a request for each hold. No node admits a client's expiry.
var getSigningKey = sync.OnceValue(func() *protocol.PrivateKey {
	return protocol.NewKeyFromSeed([32]byte([]byte("nerova public key for expiry 006")))
})

// signExpiry takes the first nonce whose ID no block has. A faulty validator can use up the counted
// ones before the deadline, but not the last, which nobody knows before the block of s.
func (s *State) signExpiry(payer protocol.Address, recordValue []byte, firstSeenMs uint64) (*protocol.Transaction, error) {
	stored, err := record.Decode(recordValue)
	if err != nil {
		return nil, err
	}
	held, err := hold.DecodeContents(payer, stored.HoldContents)
	if err != nil {
		return nil, err
	}
	overdueMs, key := firstSeenMs-min(firstSeenMs, held.DeadlineMs), getSigningKey()
	expiryMs := held.DeadlineMs + overdueMs/expiryStepMs*expiryStepMs + protocol.MaxValidityMs - maxLeadMs
	buildBody := func(nonce uint64) protocol.Body {
		return protocol.NewBody(s.Genesis, expiryMs, nonce, hold.Expire{Hold: held}, key.PublicKey())
	}
	for nonce := range uint64(countedNonceCount) {
		body := buildBody(nonce)
		if isExecuted, err := s.IsExecuted(body.ComputeID()); err != nil {
			return nil, err
		} else if !isExecuted {
			return body.Sign(key)
		}
	}
	return buildBody(binary.BigEndian.Uint64(s.BlockHash[:])).Sign(key)
}
