// Package lanes moves transactions from the node that admitted them to every validator,
// independently of heights and rounds. An origin forwards them to the owner of a lane, which
// cuts signed, hash-chained batches. Each batch reaches a region through one relay, and
// a validator pulls what does not arrive. A proposal names ranges of lanes, so a
// failed round sends no transaction again.
//
// Lanes affect only speed: a block is still a list of transactions that must match its header.
// A Plane takes events and the time, and returns effects. It performs no I/O.
package lanes

import (
	"fmt"
	"log/slog"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/protocol"
)

// Peers describes the other validators.
type Peers interface {
	// IsLive reports whether the validator is connected and has voted recently.
	IsLive(key protocol.PublicKey) bool
	GetRoundTrip(key protocol.PublicKey) time.Duration
}

// Verifier checks signatures. FindInvalid is that of *sigverify.Verifier, and runs off the event loop.
type Verifier interface {
	FindInvalid(transactions protocol.Transactions, hints []sigverify.Hints) []int
	VerifyAsValidator(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool
}

// Config holds the dependencies of a Plane.
type Config struct {
	Parameters
	Key      *protocol.PrivateKey
	Genesis  protocol.Hash
	Peers    Peers
	Verifier Verifier
	Logger   *slog.Logger
	// IsSystem selects the transactions that precede payments and are never refused for overload.
	IsSystem func(*protocol.Transaction) bool
	// FirstOwnTerm is the first term in which this process may cut batches. An earlier
	// process may have signed batches of earlier terms, which this one would contradict.
	FirstOwnTerm uint64
}

// Parameters holds the tuned values. journal/lanes.md has the measurements.
type Parameters struct {
	BlockInterval time.Duration
	// ForwardInterval separates an origin's messages to one owner.
	ForwardInterval time.Duration
	// An owner cuts a batch once BatchUnits wait, or BatchInterval after its previous one.
	BatchInterval time.Duration
	BatchUnits    int
	// Format is a packed one, with or without hints.
	Format broadcast.Format
	// RepairDelay is the least time for which a batch is missing before it is requested.
	RepairDelay time.Duration
	// SpillDelay is the queueing at an owner from which on an origin prefers other lanes.
	SpillDelay time.Duration
	// EchoTimeout plus a round trip is how long an origin waits to see its transactions in a batch.
	EchoTimeout time.Duration
	// The windows hold what commits in BlockInterval plus WindowSlack, at no less than MinRate units a second.
	WindowSlack time.Duration
	MinRate     int
	// PacingGain is an owner's highest rate, as a multiple of its share of the committed rate.
	// It falls by one for each PacingDelay for which batches are queued, unless that is zero.
	PacingGain  float64
	PacingDelay time.Duration
	// MaxBacklog is the time in which an origin must be able to drain what it has accepted.
	MaxBacklog time.Duration
}

// NewParameters returns the defaults for a network with blockInterval.
func NewParameters(blockInterval time.Duration) Parameters {
	return Parameters{
		BlockInterval: blockInterval, ForwardInterval: 25 * time.Millisecond,
		BatchInterval: 25 * time.Millisecond, BatchUnits: 64, Format: broadcast.FormatPacked,
		SpillDelay: 60 * time.Millisecond, RepairDelay: 60 * time.Millisecond, EchoTimeout: 350 * time.Millisecond,
		WindowSlack: 700 * time.Millisecond, MinRate: 15_000,
		PacingGain: 1.5, PacingDelay: 150 * time.Millisecond, MaxBacklog: time.Second,
	}
}

func assertInvariant(holds bool, format string, arguments ...any) {
	if !holds {
		panic("lanes: " + fmt.Sprintf(format, arguments...))
	}
}
