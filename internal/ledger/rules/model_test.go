package rules_test

import (
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/settlement"
)

// unissuedIndex is a fictitious account with all of asset 0 that can still be
// minted, which makes a mint or a burn a payment like any other.
const unissuedIndex = -1

type modelLeg struct {
	senderIndex, recipientIndex int
	amount                      protocol.Amount
}

// ledgerModel holds the balances of asset 0 as unbounded integers.
type ledgerModel map[int]*big.Int

func (m ledgerModel) applyLegs(legs []modelLeg) protocol.ResultCode {
	after := maps.Clone(m)
	for _, leg := range legs {
		after[leg.senderIndex] = new(big.Int).Sub(after[leg.senderIndex], leg.amount.BigInt())
		if len(legs) == 1 && after[leg.senderIndex].Sign() < 0 {
			break // Only a settlement nets.
		}
		after[leg.recipientIndex] = new(big.Int).Add(after[leg.recipientIndex], leg.amount.BigInt())
	}
	if after[unissuedIndex].Sign() < 0 {
		return protocol.ResultOverflow
	}
	if slices.ContainsFunc(legs, func(leg modelLeg) bool { return after[leg.senderIndex].Sign() < 0 }) {
		return protocol.ResultInsufficientFunds
	}
	maps.Copy(m, after)
	return protocol.ResultSucceeded
}

func drawModelLeg(t *rapid.T) modelLeg {
	amount := protocol.NewAmount(rapid.Uint64Range(1, 2*fundedAccountCount*conformance.OpeningBalance).Draw(t, "amount"))
	if rapid.IntRange(0, 3).Draw(t, "magnitude") == 3 {
		amount, _ = protocol.Amount{}.Sub(amount)
	}
	accounts := rapid.IntRange(0, fundedAccountCount)
	return modelLeg{senderIndex: accounts.Draw(t, "sender"), recipientIndex: accounts.Draw(t, "recipient"), amount: amount}
}

func drawPayment(t *rapid.T, chain *conformance.Chain) (*protocol.Transaction, []modelLeg) {
	leg, issuer := drawModelLeg(t), conformance.DeriveAccountKey(0)
	transfer := protocol.Transfer{To: conformance.DeriveAddress(leg.recipientIndex), Amount: leg.amount}
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case kind == 4:
		return chain.SignOperation(protocol.Burn{Amount: leg.amount}, issuer), []modelLeg{{0, unissuedIndex, leg.amount}}
	case kind == 3:
		return chain.SignOperation(protocol.Mint(transfer), issuer), []modelLeg{{unissuedIndex, leg.recipientIndex, leg.amount}}
	case kind > 0 && chain.System.Version >= 3:
		legs := rapid.SliceOfN(rapid.Custom(drawModelLeg), settlement.MinLegs, settlement.MaxLegs).Draw(t, "legs")
		return signSettlement(chain, legs), legs
	default:
		return chain.SignOperation(transfer, conformance.DeriveAccountKey(leg.senderIndex)), []modelLeg{leg}
	}
}

func signSettlement(chain *conformance.Chain, legs []modelLeg) *protocol.Transaction {
	var operation settlement.Settlement
	var keys []*protocol.PrivateKey
	for _, leg := range legs {
		key := conformance.DeriveAccountKey(leg.senderIndex)
		operation.Legs = append(operation.Legs, settlement.Leg{From: key.PublicKey().Address(), To: conformance.DeriveAddress(leg.recipientIndex), Amount: leg.amount})
		if len(operation.ListSigners()) > len(keys) {
			keys = append(keys, key)
		}
	}
	return chain.SignOperation(operation, keys...)
}

func readModel(t require.TestingT, chain *conformance.Chain) ledgerModel {
	readAmount := func(key protocol.Hash) *big.Int {
		values, err := chain.State.GetMany([]protocol.Hash{key})
		require.NoError(t, err)
		return new(big.Int).SetBytes(values[0][:min(len(values[0]), protocol.AmountSize)])
	}
	model := ledgerModel{unissuedIndex: new(big.Int).Sub(protocol.MaxAmount().BigInt(), readAmount(protocol.ComputeSupplyKey(0)))}
	for index := range fundedAccountCount + 1 {
		model[index] = readAmount(protocol.ComputeBalanceKey(conformance.DeriveAddress(index), 0))
	}
	return model
}

func TestPaymentsMatchUnboundedIntegerModel(t *testing.T) {
	chains := []*conformance.Chain{newChain(t, 3, 1), newChain(t, 2, 1), newChain(t, 1, 1)}
	rapid.Check(t, func(t *rapid.T) {
		chain := new(*chains[rapid.IntRange(0, len(chains)-1).Draw(t, "chain")])
		model := readModel(t, chain)
		for range 3 {
			var transactions protocol.Transactions
			var expectedCodes []protocol.ResultCode
			for range 6 {
				transaction, legs := drawPayment(t, chain)
				transactions, expectedCodes = append(transactions, transaction), append(expectedCodes, model.applyLegs(legs))
			}
			execution := commitBlock(t, chain, transactions...)
			for index, expected := range expectedCodes {
				require.Equal(t, expected, execution.Results[index].Code, "transaction %d", index)
				require.Equal(t, expected == protocol.ResultSucceeded, len(execution.GetStateChanges(index)) > 0)
			}
			for index, actual := range readModel(t, chain) {
				require.Equal(t, model[index].String(), actual.String(), "account %d", index)
			}
		}
	})
}
