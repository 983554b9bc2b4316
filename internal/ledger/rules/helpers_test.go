package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

const fundedAccountCount = 4

func newChain(t require.TestingT, version protocol.Version, powers ...uint64) *conformance.Chain {
	chain, err := conformance.NewChain(release.NewRegistry(), version, powers, fundedAccountCount)
	require.NoError(t, err)
	return chain
}

// newReleaseRegistries returns the registry of release N at index N-1.
func newReleaseRegistries() (registries []*rules.Registry) {
	for index := range release.Number {
		registries = append(registries, rules.NewRegistry(release.ListDefinitions()[:index+1]...))
	}
	return registries
}

func commitBlock(t require.TestingT, chain *conformance.Chain, transactions ...*protocol.Transaction) *rules.Execution {
	execution, err := chain.AppendBlock("", chain.NewInput(transactions...))
	require.NoError(t, err)
	return execution
}

func newTransfer(recipientIndex int, amount uint64) protocol.Transfer {
	return protocol.Transfer{To: conformance.DeriveAddress(recipientIndex), Amount: protocol.NewAmount(amount)}
}

func signTransfer(chain *conformance.Chain, senderIndex, recipientIndex int, amount uint64) *protocol.Transaction {
	return chain.SignOperation(newTransfer(recipientIndex, amount), conformance.DeriveAccountKey(senderIndex))
}

func signSignal(chain *conformance.Chain, validatorIndex int, versions ...protocol.VersionDigest) *protocol.Transaction {
	return chain.SignOperation(protocol.Signal{Counter: chain.Header.Height, Versions: versions}, conformance.DeriveValidatorKey(validatorIndex))
}

func signPropose(chain *conformance.Chain, validatorIndex int, actions ...protocol.Action) *protocol.Transaction {
	return chain.SignOperation(protocol.Propose{Actions: actions}, conformance.DeriveValidatorKey(validatorIndex))
}

func derivePublicKey(validatorIndex int) protocol.PublicKey {
	return conformance.DeriveValidatorKey(validatorIndex).PublicKey()
}

// activateVersion requires that validator 0 alone meets the readiness threshold.
func activateVersion(t *testing.T, chain *conformance.Chain, target protocol.VersionDigest) {
	t.Helper()
	commitBlock(t, chain, signSignal(chain, 0, target))
	for range conformance.ActivationDelay - 1 {
		commitBlock(t, chain)
	}
	input := chain.NewInput()
	input.NextVersion = target.Version
	_, err := chain.AppendBlock("", input)
	require.NoError(t, err)
}

func requireRefusal(t *testing.T, expected protocol.RefusalCode, err error) {
	t.Helper()
	var refusal *protocol.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, refusal.Message)
}
