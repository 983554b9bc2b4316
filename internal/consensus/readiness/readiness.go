// Package readiness signals which protocol versions a validator supports, and
// decides when a proposer confirms an upgrade and a voter accepts that.
package readiness

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// signalValidityMs is the lifetime of a readiness transaction, after which a new one is sent.
const signalValidityMs = 60_000

// ListVersions returns the supported versions that the operator does not hold back
// with maxVersion. Zero holds back none, and activeVersion is never held back.
func ListVersions(supported []protocol.VersionDigest, maxVersion, activeVersion protocol.Version) []protocol.VersionDigest {
	return slices.DeleteFunc(slices.Clone(supported), func(entry protocol.VersionDigest) bool {
		return maxVersion != 0 && entry.Version > max(maxVersion, activeVersion)
	})
}

// Signaler keeps a validator's committed readiness equal to what the running
// process supports, so a downgrade withdraws the signal.
type Signaler struct {
	key      *protocol.PrivateKey
	nonce    uint64
	versions []protocol.VersionDigest
	pool     *mempool.Pool
	signalID protocol.TransactionID
}

// NewSignaler returns a Signaler that submits its transactions to pool.
func NewSignaler(key *protocol.PrivateKey, nonce uint64, versions []protocol.VersionDigest, pool *mempool.Pool) *Signaler {
	return &Signaler{key: key, nonce: nonce, versions: versions, pool: pool}
}

// Advance submits a signal if the one committed at head is outdated and none is pending.
func (s *Signaler) Advance(head *chain.Head) {
	committed, exists := head.System.FindSignal(s.key.PublicKey())
	hasNothingToSignal := !exists && s.versions[len(s.versions)-1].Version <= head.System.Version
	if hasNothingToSignal || slices.Equal(committed.Versions, s.versions) || s.pool.Contains(s.signalID) {
		return
	}
	// The local clock is not used: an expiry far ahead would keep the signal pending, and so prevent the next one.
	expiryMs := head.Header.TimeMs + signalValidityMs
	signal := protocol.Signal{Counter: committed.Counter + 1, Versions: s.versions}
	transaction, err := protocol.NewBody(head.System.Genesis, expiryMs, s.nonce, signal, s.key.PublicKey()).Sign(s.key)
	if err != nil {
		panic(fmt.Sprintf("readiness: own signal is malformed: %v", err))
	}
	if s.pool.Add(transaction, nil) == nil {
		s.signalID = transaction.ID()
	}
}
