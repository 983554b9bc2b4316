package snapshot

import (
	"cmp"
	"fmt"
	"math"

	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/protocol"
)

// NewGenesisChain returns a chain without transitions. Every chain of this package starts with genesis.
func NewGenesisChain(genesis protocol.Checkpoint) protocol.TransitionChain {
	return protocol.NewTransitionChain(genesis.Header.ComputeHash(), genesis)
}

// LoadTransitions returns the transitions of log, or with an error those before the first that is
// missing or damaged. It verifies only the certificates that verified lacks.
func LoadTransitions(verified protocol.TransitionChain, log *blocklog.Log) (protocol.TransitionChain, error) {
	// In this order, the transitions cover the header.
	last, lastErr := log.ReadHeader(log.Height())
	transitions, readErr := log.ReadTransitions(0, math.MaxInt)
	loaded, err := NewGenesisChain(verified.FindGoverning(0)).AppendTransitions(transitions, verified)
	if governing := loaded.FindGoverning(last.Header.Height + 1).Header; err == nil && lastErr == nil &&
		(governing.NextValidatorsHash != last.Header.NextValidatorsHash || governing.NextVersion != last.Header.NextVersion) {
		err = fmt.Errorf("block %d names another validator set or protocol version", last.Header.Height)
	}
	if err != nil {
		err = fmt.Errorf("%w: the transition after height %d is missing or invalid: %w", blocklog.ErrCorrupt, loaded.GetLatest().Header.Height, err)
	}
	return loaded, cmp.Or(readErr, err)
}

func isSameBlock(a, b protocol.Header) bool { return a.ComputeHash() == b.ComputeHash() }
