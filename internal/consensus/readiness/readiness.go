// Package readiness signals which protocol versions a validator supports, and
// decides when a proposer confirms an upgrade and a voter accepts that.
package readiness

import (
	"slices"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/votingkey"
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
	// IsSpaceLow, unless it is nil, gives the flag of the signal. It must not block.
	IsSpaceLow func() bool

	key      votingkey.Key
	nonce    uint64
	versions []protocol.VersionDigest
	pool     *mempool.Pool
	signalID protocol.TransactionID
	slip     *nodeinfo.Slip
	// unsignedHeight is the height during which the last signal was requested, until it is signed.
	unsignedHeight uint64
}

// NewSignaler returns a Signaler that submits its transactions to pool.
func NewSignaler(key votingkey.Key, nonce uint64, versions []protocol.VersionDigest, pool *mempool.Pool) *Signaler {
	return &Signaler{key: key, nonce: nonce, versions: versions, pool: pool}
}

// SetVersions replaces the versions of NewSignaler.
func (s *Signaler) SetVersions(versions []protocol.VersionDigest) { s.versions = versions }

// Advance submits a signal if the one committed at head is outdated and none is pending.
func (s *Signaler) Advance(head *chain.Head) effect.List {
	committed, exists := head.System.FindSignal(s.key.PublicKey())
	isSpaceLow := s.IsSpaceLow != nil && s.IsSpaceLow() && head.System.Version >= protocol.Signal{IsSpaceLow: true}.Format().Version
	isCommitted := slices.Equal(committed.Versions, s.versions) && committed.IsSpaceLow == isSpaceLow
	hasNothingToSignal := !exists && !isSpaceLow && s.versions[len(s.versions)-1].Version <= head.System.Version
	if hasNothingToSignal || isCommitted || s.pool.Contains(s.signalID) || s.unsignedHeight > head.Header.Height {
		return nil
	}
	// The local clock is not used: an expiry far ahead would keep the signal pending, and so prevent the next one.
	expiryMs := head.Header.TimeMs + signalValidityMs
	signal := protocol.Signal{Counter: committed.Counter + 1, Versions: s.versions, IsSpaceLow: isSpaceLow}
	s.unsignedHeight = head.Header.Height + 1
	return effect.SignTransaction(s.key, protocol.NewBody(head.System.Genesis, expiryMs, s.nonce, signal, s.key.PublicKey()), func(transaction *protocol.Transaction) {
		if s.unsignedHeight = 0; s.pool.Add(transaction, nil) == nil {
			s.signalID = transaction.ID()
		}
	})
}
