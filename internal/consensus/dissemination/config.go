// Package dissemination moves transactions from the node that admitted them into a
// block at every validator. A Forwarder sends them to the next proposer. That
// node's Builder collects them and streams them as erasure-coded segments. Each
// validator's Assembler verifies the segments and joins them into the proposed block.
package dissemination

import (
	"log/slog"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Limits is the read-only part of *flowcontrol.Controller. Its results are in units.
type Limits interface {
	GetCapacity() int
	GetBlockLimit(height uint64, streamingTime time.Duration) int
	GetForwardLimit() int
	GetFloodThreshold() int
	GetVerificationWindow() int
	IsOverloaded() bool
	IsLinkLimited() bool
	CanRequestCredit() bool
}

// Config holds the dependencies of the components of this package.
type Config struct {
	Key     *protocol.PrivateKey
	Genesis protocol.Hash
	// Chain is only read: for its rules, and for the transactions that it has executed.
	Chain    *chain.Chain
	Verifier *sigverify.Verifier
	Limits   Limits
	Logger   *slog.Logger
}
