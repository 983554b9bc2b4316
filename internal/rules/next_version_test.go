package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/conformance"
	"nerova.example/ledger/internal/release"
	"nerova.example/ledger/internal/rules"
	v1 "nerova.example/ledger/internal/rules/v1"
	v3 "nerova.example/ledger/internal/rules/v3"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const resultTooEarly protocol.ResultCode = 200

// datedTransfer is the format of a test-only version 4: a transfer that fails
// in a block before notBeforeMs.
type datedTransfer struct {
	protocol.Transfer
	notBeforeMs uint64
}

func (datedTransfer) Format() protocol.Format {
	return protocol.Format{Version: 4, Kind: protocol.KindTransfer}
}

func (t datedTransfer) EncodeTo(w *codec.Writer) {
	t.Transfer.EncodeTo(w)
	w.Uint64(t.notBeforeMs)
}

func readDatedTransfer(r *codec.Reader) datedTransfer {
	return datedTransfer{Transfer: protocol.ReadTransfer(r), notBeforeMs: r.Uint64()}
}

type datedInstruction struct {
	rules.Instruction
	notBeforeMs uint64
}

func newDatedInstruction(transaction *protocol.Transaction, operation datedTransfer) rules.Instruction {
	return datedInstruction{Instruction: v1.NewTransfer(transaction, operation.Transfer), notBeforeMs: operation.notBeforeMs}
}

func (i datedInstruction) Apply(context *rules.Context) protocol.ResultCode {
	if context.TimeMs < i.notBeforeMs {
		return resultTooEarly
	}
	return i.Instruction.Apply(context)
}

func TestNewVersionNeedsOnlyItsDefinition(t *testing.T) {
	definition := v3.Define()
	definition.Version, definition.Vectors = 4, nil
	definition.SetOperation(datedTransfer{}.Format(), v1.NewDecoder(readDatedTransfer, newDatedInstruction))
	registry := rules.NewRegistry(append(release.ListDefinitions()[:3], definition)...)

	chain, key := newChain(t, 3, 1), conformance.DeriveAccountKey(0)
	early := chain.SignOperation(datedTransfer{Transfer: newTransfer(1, 5), notBeforeMs: 1 << 63}, key)
	due := chain.SignOperation(datedTransfer{Transfer: newTransfer(1, 5)}, key)
	requireRefusal(t, protocol.RefusalFeatureNotActive, registry.Check(chain.System, due))
	requireSameExecution(t, []*rules.Registry{chain.Registry, registry}, chain, due)

	activateVersion(t, chain, registry.Supported()[3])
	chain.Registry = registry
	results := commitBlock(t, chain, early, due).Results
	require.Equal(t, resultTooEarly, results[0].Code)
	require.Equal(t, protocol.ResultSucceeded, results[1].Code)
}
