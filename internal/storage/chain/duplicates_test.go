package chain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// The rules assume distinct IDs: a repeated proposal writes its state key twice. Any
// error other than ErrInvalidBlock stops the validator.
func TestRepeatedProposalIsAnInvalidBlock(t *testing.T) {
	reference, err := conformance.NewChain(release.NewRegistry(), 4, []uint64{1, 1}, 2)
	require.NoError(t, err)
	f, key := newFixtureFromReference(t, reference), conformance.DeriveValidatorKey(0)
	propose := reference.SignOperation(protocol.Propose{Actions: []protocol.Action{protocol.SetPower{PublicKey: key.PublicKey(), Power: 2}}}, key)
	transfers := f.signTransfers(slices.Repeat([]uint64{1}, minConcurrentCount)...)
	requireInvalid := func(expectedText string, start ...*protocol.Transaction) {
		for _, transactions := range []protocol.Transactions{start, slices.Concat(start, transfers)} {
			for earlyCount := range len(start) + 1 {
				f.executeAhead(transactions[:earlyCount])
				_, err := f.Execute(f.Head(), reference.NewInput(transactions...))
				require.ErrorIs(t, err, rules.ErrInvalidBlock)
				require.ErrorContains(t, err, expectedText)
			}
		}
	}
	requireInvalid("occurs twice", propose, propose)
	f.commitBlock(propose)
	requireInvalid("already committed", propose)
}
