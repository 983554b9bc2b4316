// Package segments is the data plane of the protocol versions before lanes. A Forwarder sends
// pending transactions to the next proposer. That node's Builder collects them and streams
// them as erasure-coded segments, which each validator's Receiver relays and verifies.
package segments

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

// Limits is the read-only part of *flowcontrol.Controller. Its results are in units.
type Limits interface {
	GetBlockLimit(height uint64, streamingTime time.Duration) int
	GetForwardLimit() int
	GetFloodThreshold() int
	GetVerificationWindow() int
	IsOverloaded() bool
	IsLinkLimited() bool
	CanRequestCredit() bool
}

// Schedule is the part of *pacemaker.Pacemaker that this package reads.
type Schedule interface {
	dissemination.Proposers
	CanStreamNextBlock(isLarge bool) bool
}

// Config holds the dependencies of the components of this package.
type Config struct {
	dissemination.Config
	Schedule Schedule
	// Assembler is only read.
	Assembler *dissemination.Assembler
	// ServeSegment is that of *catchup.Server.
	ServeSegment func(now time.Duration, requester protocol.PublicKey, collector *broadcast.Collector) effect.List
	// Limits is set by NewPlane.
	Limits Limits
}
