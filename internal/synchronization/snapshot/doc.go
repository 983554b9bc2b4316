// Package snapshot transfers the state of one height, and the blocks that it
// depends on, between nodes. It runs outside the replica's event loop.
//
// A Client trusts no peer. It derives the validator set of every height from
// certified transitions, compares them across peers, has several peers retain
// the state of one certified height, and verifies each chunk and each record
// against that header. docs/synchronization.md is the operator's manual.
package snapshot

import (
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Sender sends messages to peers. Send never blocks, may lose the message and is
// safe for concurrent use.
type Sender interface {
	Send(message wire.Message, recipients ...protocol.PublicKey)
}
