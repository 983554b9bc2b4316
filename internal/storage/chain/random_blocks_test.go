package chain

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

var chainSeedCount = flag.Uint64("chain-seeds", 4, "number of seeds of TestRandomBlocksMatchPlainExecution")

const randomAccountCount, randomValidatorCount = 70, 6

// blockGenerator draws transactions that depend on each other, on the system state and on the block time.
type blockGenerator struct {
	*rand.Rand
	*conformance.Chain
	validatorKeys, accountKeys []*protocol.PrivateKey
	uncommittedParent          *Executed
}

func drawElement[T any](g *blockGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawAccountKey favors the issuers, whose indexes are lowest.
func (g *blockGenerator) drawAccountKey() *protocol.PrivateKey {
	return g.accountKeys[g.IntN(drawElement(g, 2, 4, randomAccountCount))]
}

func (g *blockGenerator) drawValidator() protocol.PublicKey {
	return drawElement(g, g.validatorKeys...).PublicKey()
}

func (g *blockGenerator) drawTransfer() protocol.Transfer {
	return protocol.Transfer{
		To: g.drawAccountKey().PublicKey().Address(), Asset: protocol.AssetID(g.IntN(conformance.AssetCount)), Amount: protocol.NewAmount(1 + g.Uint64N(300)),
	}
}

func (g *blockGenerator) drawProposal() *protocol.Proposal {
	if len(g.System.Proposals) == 0 {
		return &protocol.Proposal{Actions: []protocol.Action{nil}}
	}
	return g.System.Proposals[g.IntN(min(3, len(g.System.Proposals)))]
}

func (g *blockGenerator) drawGovernance() protocol.Operation {
	switch g.IntN(12) {
	case 0:
		return protocol.Withdraw{ProposalID: g.drawProposal().ID}
	case 1, 2:
		return protocol.Propose{Actions: []protocol.Action{drawElement[protocol.Action](g,
			protocol.SetPower{PublicKey: g.drawValidator(), Power: 1 + g.Uint64N(9)},
			protocol.RotateKey{OldKey: g.drawValidator(), NewKey: g.drawValidator()},
			protocol.RotateKey{OldKey: g.drawValidator(), NewKey: g.drawValidator()},
			protocol.AuthorizeBurn{Holder: g.drawTransfer().To, Amount: protocol.NewAmount(1)},
		)}}
	}
	return protocol.Approve{ProposalID: g.drawProposal().ID}
}

// drawOperation lets the last account's key replace the signers of any other account.
func (g *blockGenerator) drawOperation() (protocol.Operation, *protocol.PrivateKey) {
	key, validatorKey, delegateKey := g.drawAccountKey(), drawElement(g, g.validatorKeys...), g.accountKeys[randomAccountCount-1]
	transfer := g.drawTransfer()
	var operation protocol.Operation = transfer
	switch g.IntN(14) {
	case 0, 1:
		return g.drawGovernance(), validatorKey
	case 2, 3:
		return account.NewDelegatedGovernance(validatorKey.PublicKey(), g.drawGovernance()), delegateKey
	case 4, 5, 6:
		height := g.Header.Height + 1 - min(g.Header.Height, g.Uint64N(3))
		return protocol.ProposerReport{Height: height, Proposer: g.validatorKeys[height%randomValidatorCount].PublicKey()}, validatorKey
	case 7:
		return protocol.Signal{Counter: g.Header.Height, Versions: g.Registry.Supported()[:4+min(g.Header.Height/30, 1)]}, validatorKey
	case 8:
		key = drawElement(g, key, validatorKey)
		operation = account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{drawElement(g, key, delegateKey).PublicKey()}}}
	case 9:
		operation = drawElement[protocol.Operation](g, protocol.Mint(transfer), account.Pause{Asset: transfer.Asset, IsPaused: g.IntN(4) == 0},
			account.Freeze{Holder: transfer.To, Asset: transfer.Asset, IsFrozen: g.IntN(2) == 0})
	case 10:
		proposal := g.drawProposal()
		if burn, isBurn := proposal.Actions[0].(protocol.AuthorizeBurn); isBurn {
			operation = account.BurnFrozen{ProposalID: proposal.ID, AuthorizeBurn: burn}
		}
	}
	if g.IntN(2) == 0 {
		return account.NewDelegated(key.PublicKey().Address(), operation), delegateKey
	}
	return operation, key
}

// drawInput at times puts the block time beside the expiry of a proposal.
func (g *blockGenerator) drawInput(t *testing.T) rules.Input {
	input := g.NewInput()
	if due, isDue := g.System.FindDueUpgrade(g.Header.Height + 1); isDue {
		input.NextVersion = due.Version
	}
	if expiryMs := g.drawProposal().ExpiryMs; expiryMs > input.TimeMs && g.IntN(12) == 0 {
		input.TimeMs = expiryMs + g.Uint64N(2)
	}
	for range g.IntN(drawElement(g, 60, 60, 60, 60, 60, 60, 60, 2*minConcurrentCount)) {
		operation, key := g.drawOperation()
		body := g.NewBody(operation, key)
		if body.ExpiryMs = input.TimeMs + protocol.MaxValidityMs/2; g.IntN(50) == 0 {
			body.ExpiryMs = input.TimeMs + drawElement[uint64](g, 0, protocol.MaxValidityMs)
		}
		transaction, err := body.Sign(key)
		require.NoError(t, err)
		if body.Format.Version <= g.System.Version {
			input.Transactions = append(input.Transactions, transaction)
		}
	}
	return input
}

// executeSegments executes ahead a list that may have a transaction more or less than input, at a time that may differ.
// It commits uncommittedParent before, between or after the segments.
func (g *blockGenerator) executeSegments(f *fixture, input rules.Input, committed protocol.Transactions) {
	expected, timeMs := slices.Clone(input.Transactions), input.TimeMs-1+g.Uint64N(3)
	if index := g.IntN(4*len(expected) + 1); index < len(expected) {
		expected = slices.Replace(expected, index, index+g.IntN(2), drawElement(g, nil, committed, input.Transactions[:1])...)
	}
	for isFirst := true; len(expected) > 0 && g.IntN(8) > 0; isFirst = false {
		count := g.IntN(len(expected) + 1)
		if g.uncommittedParent != nil && g.IntN(4) > 0 {
			f.ExecuteAhead(g.uncommittedParent.NewPendingHead(), timeMs, expected[:count], isFirst)
		} else {
			g.commitParent(f)
			f.ExecuteAhead(f.Head(), timeMs, expected[:count], isFirst)
		}
		expected = expected[count:]
	}
	g.commitParent(f)
}

func (g *blockGenerator) commitParent(f *fixture) {
	if g.uncommittedParent == nil {
		return
	}
	f.commitExecuted(g.uncommittedParent)
	g.uncommittedParent = nil
	switch g.IntN(12) {
	case 0:
		require.NoError(f.t, f.reopenAfterPowerLoss(release.NewRegistry()))
	case 1, 2:
		require.NoError(f.t, f.store.WriteSavepoint())
	}
	require.Equal(f.t, g.System.ListEntries(), f.Head().System.ListEntries())
}

// offerRepeatedTransactions requires ErrInvalidBlock, because any other error stops a validator.
func (g *blockGenerator) offerRepeatedTransactions(f *fixture, input rules.Input, committed protocol.Transactions) {
	if repeated := drawElement(g, nil, committed, input.Transactions); len(repeated) > 0 {
		input.Transactions = slices.Concat(input.Transactions, repeated[g.IntN(len(repeated)):])
		g.executeSegments(f, input, committed)
		_, err := f.Execute(f.Head(), input)
		require.ErrorIs(f.t, err, rules.ErrInvalidBlock)
	}
}

// The reference executes each block whole on an in-memory state. The chain activates version 5 after height 30.
func TestRandomBlocksMatchPlainExecution(t *testing.T) {
	for seed := range *chainSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomBlocks(t, seed)
		})
	}
}

func checkRandomBlocks(t *testing.T, seed uint64) {
	reference, err := conformance.NewChain(release.NewRegistry(), 4, []uint64{4, 3, 2, 1}, randomAccountCount)
	require.NoError(t, err)
	f, g := newFixtureFromReference(t, reference), &blockGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), Chain: reference}
	for index := range randomAccountCount {
		g.accountKeys = append(g.accountKeys, conformance.DeriveAccountKey(index))
	}
	for index := range randomValidatorCount {
		g.validatorKeys = append(g.validatorKeys, conformance.DeriveValidatorKey(index))
	}
	var committed protocol.Transactions
	earlyCount := 0
	for range 80 {
		input := g.drawInput(t)
		g.offerRepeatedTransactions(f, input, committed)
		g.executeSegments(f, input, committed)
		_, err := reference.AppendBlock("", input)
		require.NoError(t, err)
		executed := f.validateBlock(&protocol.Block{Header: reference.Header, Transactions: input.Transactions})
		require.Nil(t, executed.Violation)
		g.uncommittedParent, committed, earlyCount = executed, input.Transactions, earlyCount+executed.EarlyCount
	}
	require.Positive(t, earlyCount)
	require.EqualValues(t, 5, reference.System.Version)
}
