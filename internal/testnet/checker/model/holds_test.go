package model

import (
	"crypto/sha256"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// holdChain draws holds for keys[1], which the other keys pay, among the payments of a recordChain.
type holdChain struct {
	*recordChain
	// holds has every drawn hold, whether or not its reservation succeeded.
	holds []hold.Hold
}

func (c *holdChain) drawReserve(t *rapid.T, timeMs uint64) *protocol.Transaction {
	payer := keys[2*rapid.IntRange(0, 1).Draw(t, "payer")]
	operation := hold.Reserve{
		Terms: hold.Terms{
			DeadlineMs: timeMs - 1 + rapid.SampledFrom([]uint64{2, testRetentionMs, 1, 0, testRetentionMs + 1, 301_001, 301_002}).Draw(t, "lifetimeMs"),
			DurationMs: hold.MinDurationMs, Payee: keys[1].PublicKey().Address(), Amount: protocol.NewAmount(rapid.SampledFrom([]uint64{2, 2, 9}).Draw(t, "amount")),
		},
		Details: record.Details{ID: rapid.SampledFrom(paymentIDs).Draw(t, "id"), CreatedMs: c.drawCreationTime(t, timeMs), IsAccountExplicit: true},
	}
	if rapid.Bool().Draw(t, "hasHashLock") {
		operation.HashLock = sha256.Sum256([]byte{1})
	}
	c.holds = append(c.holds, operation.BuildHold(payer.PublicKey().Address()))
	return c.buildTransaction(t, timeMs, operation, payer)
}

func (c *holdChain) drawHoldTransaction(t *rapid.T, timeMs uint64) *protocol.Transaction {
	kind := rapid.SampledFrom([]string{"reserve", "settle", "return", "reserve", "expire", "reject", "other", "return", "freeze", "pause"}).Draw(t, "kind")
	if kind == "reserve" || len(c.holds) == 0 {
		return c.drawReserve(t, timeMs)
	}
	held := c.holds[len(c.holds)-1-rapid.IntRange(0, len(c.holds)-1).Draw(t, "holdAge")]
	amount := protocol.NewAmount(rapid.Uint64Range(1, 2).Draw(t, "amount"))
	switch kind {
	case "settle":
		settle := hold.Settle{Hold: held, Amount: amount}
		if held.HasHashLock() {
			settle.Preimage = []byte{1}
		}
		return c.buildTransaction(t, timeMs, settle, keys[1])
	case "reject":
		return c.buildTransaction(t, timeMs, hold.Reject{Hold: held, Reason: "AC04"}, keys[1])
	case "expire":
		return c.buildTransaction(t, timeMs, hold.Expire{Hold: held}, keys[0])
	case "return":
		return c.buildTransaction(t, timeMs, hold.Return{
			Transfer: protocol.Transfer{To: held.Payer, Amount: protocol.NewAmount(1)}, Original: hold.Original{Amount: amount, Label: held.Label},
			Details: record.Details{ID: rapid.StringMatching("[a-z]").Draw(t, "returnID"), IsAccountExplicit: true},
		}, keys[1])
	case "freeze":
		return c.buildTransaction(t, timeMs, account.Freeze{Holder: held.Payer, IsFrozen: rapid.IntRange(0, 3).Draw(t, "freeze") == 3}, keys[0])
	case "pause":
		return c.buildTransaction(t, timeMs, account.Pause{IsPaused: rapid.IntRange(0, 3).Draw(t, "pause") == 3}, keys[0])
	default:
		return c.drawTransaction(t, timeMs)
	}
}

// requireSupply requires that the available and held amounts sum to the supply, and the held amounts to the reserved holds.
func (c *holdChain) requireSupply(t *rapid.T) {
	readAmount := func(key protocol.Hash) *big.Int {
		values, err := c.state.GetMany([]protocol.Hash{key})
		require.NoError(t, err)
		amount, err := protocol.DecodeBalance(values[0])
		require.NoError(t, err)
		return amount.BigInt()
	}
	var available, held, reserved big.Int
	for _, key := range keys {
		balanceKey := protocol.ComputeBalanceKey(key.PublicKey().Address(), 0)
		available.Add(&available, readAmount(balanceKey))
		held.Add(&held, readAmount(protocol.FindHeldKey(balanceKey)))
	}
	for _, stored := range c.ledger.records {
		if stored.hold != nil && stored.hold.status == holdReserved {
			reserved.Add(&reserved, stored.hold.Amount.BigInt())
		}
	}
	require.Equal(t, reserved.String(), held.String())
	require.Equal(t, readAmount(protocol.ComputeSupplyKey(0)).String(), available.Add(&available, &held).String())
}

func TestModelAgreesWithEarlyExecutionOfHolds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := holdChain{recordChain: newRecordChain(t, rapid.IntRange(0, 3).Draw(t, "origin") == 3)}
		for range 12 {
			input := rules.Input{Parent: chain.parent, NextVersion: record.Version}
			input.TimeMs = chain.parent.TimeMs + rapid.SampledFrom([]uint64{1, 1, testRetentionMs, 2 * testRetentionMs}).Draw(t, "intervalMs")
			for range 8 {
				input.Transactions = append(input.Transactions, chain.drawHoldTransaction(t, input.TimeMs))
			}
			results := chain.executeEarly(t, input, input.TimeMs-rapid.SampledFrom([]uint64{0, 1, testRetentionMs}).Draw(t, "estimateErrorMs"))
			require.Equal(t, chain.executeBlock(t, input.TimeMs, input.Transactions...), results)
			chain.requireSupply(t)
		}
	})
}

func TestHoldsKeepAnEarlyExecutionValidUntilTheirDeadline(t *testing.T) {
	chain := newRecordChain(t, false)
	startMs := chain.parent.TimeMs + 1
	reserve := hold.Reserve{
		Terms:   hold.Terms{DeadlineMs: startMs + 5000, DurationMs: 5000, Payee: keys[1].PublicKey().Address(), Amount: protocol.NewAmount(1)},
		Details: record.Details{ID: "a", CreatedMs: startMs},
	}
	settle := hold.Settle{Hold: reserve.BuildHold(keys[0].PublicKey().Address()), Amount: reserve.Amount}
	system, err := rules.LoadSystem(chain.genesis, chain.state)
	require.NoError(t, err)
	prefix, err := chain.registry.BeginBlock(system, chain.parent, startMs)
	require.NoError(t, err)
	prefix, changes, err := prefix.Extend(rules.UseReader(chain.state), protocol.Transactions{
		chain.buildTransaction(t, startMs+60_000, reserve, keys[0]), chain.buildTransaction(t, startMs+60_000, settle, keys[1]),
	})
	require.NoError(t, err)
	require.NotEmpty(t, changes.GetStateChanges(1))
	require.True(t, prefix.IsValidAt(reserve.DeadlineMs))
	require.False(t, prefix.IsValidAt(reserve.DeadlineMs+1))
}
