package rules_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

func newSwap(firstIndex, secondIndex int) settlement.Settlement {
	first, second, amount := conformance.DeriveAddress(firstIndex), conformance.DeriveAddress(secondIndex), protocol.NewAmount(1)
	return settlement.Settlement{Legs: []settlement.Leg{{From: first, To: second, Amount: amount}, {From: second, To: first, Amount: amount}}}
}

func TestEveryReleaseRejectsOneInactiveFormatAmong3000(t *testing.T) {
	chain, key := newChain(t, 1, 1), conformance.DeriveAccountKey(0)
	transfer, input := newTransfer(1, 1), chain.NewInput()
	for range 3000 {
		input.Transactions = append(input.Transactions, chain.SignOperation(transfer, key))
	}
	inactive := chain.SignOperation(reference.Transfer{Transfer: transfer, Reference: "INV-1"}, key)
	input.Transactions[1700] = inactive
	for _, registry := range newReleaseRegistries() {
		_, err := registry.Decode(chain.System, inactive.Bytes())
		requireRefusal(t, protocol.RefusalFeatureNotActive, err)
		require.Empty(t, registry.AppendKeys(nil, chain.System, inactive))

		_, err = registry.Execute(chain.System, chain.State, input)
		require.ErrorIs(t, err, rules.ErrInvalidBlock)
		require.ErrorContains(t, err, "transaction 1700: feature_not_active")
	}
}

func TestDecodeAppliesVersionGateBeforeEnvelope(t *testing.T) {
	chain := newChain(t, 1, 1)
	padding := make([]byte, protocol.MaxTransactionSize)
	for _, testCase := range []struct {
		encoded  []byte
		expected protocol.RefusalCode
	}{
		{nil, protocol.RefusalMalformed},
		{[]byte{0, 1, 0xFF}, protocol.RefusalMalformed},
		{[]byte{0, 2, 0xFF}, protocol.RefusalFeatureNotActive},
		{append([]byte{0, 1}, padding...), protocol.RefusalOversized},
		{append([]byte{0, 9}, padding...), protocol.RefusalFeatureNotActive},
	} {
		_, err := chain.Registry.Decode(chain.System, testCase.encoded)
		requireRefusal(t, testCase.expected, err)
	}
}

func TestAdmit(t *testing.T) {
	chain := newChain(t, 3, 1)
	issuer, unknown := conformance.DeriveAccountKey(0), conformance.DeriveAccountKey(9)
	testCases := []struct {
		transaction *protocol.Transaction
		expected    protocol.RefusalCode
	}{
		{signTransfer(chain, 0, 0, 5000), ""},
		{signTransfer(chain, 9, 0, 1), protocol.RefusalUnknownSender},
		{signTransfer(chain, 0, 1, 0), protocol.RefusalMalformed},
		{signTransfer(chain, 0, 9, 1), ""},
		{chain.SignOperation(protocol.Transfer{Asset: 2, Amount: protocol.MaxAmount()}, unknown), protocol.RefusalUnknownAsset},
		{chain.SignOperation(protocol.Burn{Asset: 2, Amount: protocol.MaxAmount()}, issuer), protocol.RefusalUnknownAsset},
		{chain.SignOperation(protocol.Mint(newTransfer(9, 1)), issuer), ""},
		{chain.SignOperation(protocol.Mint(newTransfer(0, 1)), unknown), protocol.RefusalUnknownSender},
		{signSignal(chain, 0), ""},
		{signSignal(chain, 1), protocol.RefusalUnknownSender},
		{chain.SignOperation(newSwap(9, 0), unknown, issuer), ""},
		{chain.SignOperation(newSwap(9, 9), unknown), protocol.RefusalUnknownSender},
	}
	var transactions protocol.Transactions
	for _, testCase := range testCases {
		transactions = append(transactions, testCase.transaction)
	}
	admissions, err := chain.Registry.Admit(chain.System, chain.State, transactions)
	require.NoError(t, err)
	for index, testCase := range testCases {
		if testCase.expected == "" {
			require.Nil(t, admissions[index].Refusal, "transaction %d", index)
		} else {
			require.ErrorContains(t, admissions[index].Refusal, string(testCase.expected), "transaction %d", index)
		}
		require.Equal(t, testCase.transaction.Format().Kind == protocol.KindSignal, rules.IsSystemTransaction(testCase.transaction))
	}
}

// FuzzReleasesAgree requires that every release that supports the active version
// accepts, refuses and executes a payload identically, and that Check predicts
// whether a block may include it.
func FuzzReleasesAgree(f *testing.F) {
	for index, operation := range []protocol.Operation{
		newTransfer(1, 5), protocol.Mint(newTransfer(1, 5)), protocol.Burn{Amount: protocol.NewAmount(5)},
		reference.Transfer{Transfer: newTransfer(1, 5), Reference: "r"}, newSwap(0, 0),
		protocol.Signal{Versions: []protocol.VersionDigest{{Version: 2}}}, protocol.Approve{}, protocol.Withdraw{},
		protocol.Propose{Actions: []protocol.Action{
			newAddValidator(1), protocol.SetPower{PublicKey: derivePublicKey(0), Power: 2},
			protocol.RotateKey{OldKey: derivePublicKey(1), NewKey: derivePublicKey(2)}, protocol.RemoveValidator{PublicKey: derivePublicKey(0)},
			protocol.AddAsset{Asset: protocol.Asset{Code: "EUR"}}, protocol.SetParameters{Parameters: protocol.NewDefaultParameters("fuzz")},
		}},
	} {
		f.Add(uint16(operation.Format().Version), uint8(operation.Format().Kind), index >= 5, codec.Encode(operation))
	}
	registries := newReleaseRegistries()
	var chains []*conformance.Chain
	for index := range registries {
		chains = append(chains, newChain(f, protocol.Version(index+1), 1))
	}
	f.Fuzz(func(t *testing.T, version uint16, kind uint8, isValidator bool, payload []byte) {
		key := conformance.DeriveAccountKey(0)
		if isValidator {
			key = conformance.DeriveValidatorKey(0)
		}
		for index, chain := range chains {
			body := chain.NewBody(protocol.Approve{}, key)
			body.Format, body.Payload = protocol.Format{Version: protocol.Version(version), Kind: protocol.Kind(kind)}, payload
			if transaction, err := body.AttachSignatures(protocol.Signature{}); err == nil {
				requireSameExecution(t, registries[index:], chain, transaction)
			}
		}
	})
}

func requireSameExecution(t *testing.T, registries []*rules.Registry, chain *conformance.Chain, transaction *protocol.Transaction) {
	t.Helper()
	var outcomes []string
	for _, registry := range registries {
		execution, err := registry.Execute(chain.System, chain.State, chain.NewInput(transaction))
		if refusal := registry.Check(chain.System, transaction); refusal != nil {
			require.ErrorIs(t, err, rules.ErrInvalidBlock)
			outcomes = append(outcomes, refusal.Error())
			continue
		}
		require.NoError(t, err)
		execution.Header.StateRoot = chain.State.ApplyWrites(execution.Writes).ComputeRoot()
		outcomes = append(outcomes, execution.Header.ComputeHash().String())
	}
	require.Len(t, slices.Compact(outcomes), 1)
}
