// Package lanes moves transactions from the node that admitted them to every validator,
// independently of heights and rounds. An origin forwards them to the owner of a lane, which
// cuts signed, hash-chained batches. Each batch reaches a region through one relay, and
// a validator pulls what does not arrive. A proposal names ranges of lanes, so a
// failed round sends no transaction again.
//
// Lanes affect only speed: a block is still a list of transactions that must match its header.
// A Plane takes events and the time, and returns effects. It performs no I/O.
// Amounts are in the units of flowcontrol.CountUnits, and journal/lanes.md has the measurements behind the constants.
package lanes

import (
	"fmt"
	"log/slog"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

const (
	// FlushInterval separates an origin's messages to one owner, and an owner's batches while they are not full.
	FlushInterval = 25 * time.Millisecond
	// BusyFlushInterval separates an origin's messages while Status.HasSmallForwards holds.
	BusyFlushInterval = 3 * FlushInterval
)

// Peers describes the other validators.
type Peers interface {
	// IsLive reports whether the validator has voted recently, and is neither about to stop nor suspended.
	IsLive(key protocol.PublicKey) bool
	// IsLagging reports whether the validator is slow or has just caught up, while so many have failed that this matters.
	IsLagging(key protocol.PublicKey) bool
	GetRoundTrip(key protocol.PublicKey) time.Duration
}

// Verifier checks signatures. FindInvalid is that of *sigverify.Verifier, and runs off the event loop.
type Verifier interface {
	FindInvalid(transactions protocol.Transactions, hints []sigverify.Hints) []int
	VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool
}

// Config holds the dependencies of a Plane.
type Config struct {
	// Key signs batches, off the event loop.
	Key     votingkey.Key
	Genesis protocol.Hash
	// Nonce names the lanes of this Plane. It must differ from that of the key's earlier ones.
	Nonce      uint32
	Peers      Peers
	Verifier   Verifier
	Statistics *Statistics
	Logger     *slog.Logger
}

func assertInvariant(holds bool, format string, arguments ...any) {
	if !holds {
		panic("lanes: " + fmt.Sprintf(format, arguments...))
	}
}
