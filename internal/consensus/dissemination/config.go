// Package dissemination holds what does not depend on how transactions travel. A DataPlane
// delivers them to every validator. The Assembler plans this node's blocks, and joins what the
// plane has delivered into the blocks that others propose. A FollowerLink carries a follower's transactions to a validator.
package dissemination

import (
	"log/slog"

	"nerova.example/ledger/internal/consensus/mempool"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Config holds the dependencies of the components of this package, and of each DataPlane.
type Config struct {
	Key     votingkey.Key
	Genesis protocol.Hash
	// Chain is only read: for its rules, and for the transactions that it has executed.
	Chain    *chain.Chain
	Pool     *mempool.Pool
	Verifier *sigverify.Verifier
	Logger   *slog.Logger
}
