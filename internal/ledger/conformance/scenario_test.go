package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conservation"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// scenarioPart is a section of the vectors of every version from firstVersion on.
type scenarioPart struct {
	firstVersion protocol.Version
	name         string
	run          func(*scenario)
}

// The order of scenarioParts is part of the frozen vectors. To change a result,
// it repeats the name of the part that it replaces.
var scenarioParts = []scenarioPart{
	{6, "conversion to block time", runConversion},
	// These parts need the validators and the balances of the genesis.
	{6, "regions", runRegions},
	{6, "limits of regions", runRegionLimits},
	{6, "closed proposals", runClosedProposals},
	{6, "migration", runMigration},
	{6, "payment records", runPaymentRecords},
	{6, "recorded settlements", runRecordedSettlements},
	{6, "limits of records", runRecordLimits},
	{6, "delegate marks", runDelegateMarks},
	{6, "holds", runHolds},
	{6, "hold authority", runHoldAuthority},
	{6, "restricted holds", runRestrictedHolds},
	{6, "returns", runReturns},
	{6, "limits of holds", runHoldLimits},
	{6, "dated holds", runDatedHolds},
	{6, "dated records", runDatedRecords},
	{6, "invalid record operations", runInvalidRecordOperations},
	{5, "settlement count", runSettlementCount},
	{5, "frozen burns", runFrozenBurns},
	{5, "invalid frozen burns", runInvalidFrozenBurns},
	{5, "governance accounts", runGovernanceAccounts},
	{4, "replaced signers", runReplacedSigners},
	{4, "invalid account operations", runInvalidAccountOperations},
	{4, "freezes", runFreezes},
	{4, "pauses", runPauses},
	{4, "replaced signers of an issuer", runReplacedIssuerSigners},
	{4, "issuer replacement", runIssuerReplacement},
	{4, "governance keys", runGovernanceKeys},

	{1, "transfers", runTransfers},
	{1, "issuance", runIssuance},
	{1, "invalid transactions", runInvalidTransactions},
	{1, "invalid headers", runInvalidHeaders},
	{2, "references", runReferences},
	{2, "cumulative debits", runCumulativeDebits},
	{3, "settlements", runSettlements},
	{3, "invalid settlements", runInvalidSettlements},
	{1, "invalid proposals", runInvalidProposals},
	{1, "proposal lifecycle", runProposalLifecycle},
	{1, "validator changes", runValidatorChanges},
	{1, "single validator quorum", runSingleValidatorQuorum},
	{4, "idempotency keys", runIdempotencyKeys},
	{4, "cancellation", runCancellation},
	{4, "keyed issuance and settlements", runKeyedIssuanceAndSettlements},
	{4, "invalid keyed payments", runInvalidKeyedPayments},
	{6, "recorded issuance", runRecordedIssuance},
	{4, "parameter updates", runParameterUpdates},
	{4, "rescheduling", runRescheduling},
	{4, "asset table", runAssetTable},
	{4, "proposer reports", runProposerReports},
	{6, "rescheduling", runTimedRescheduling},
	{6, "proposer reports", runTimedProposerReports},
	{6, "limits of suspensions", runSuspensionLimits},
	{6, "low disk space", runLowSpaceSignals},
}

func selectScenarioParts(version protocol.Version) (selected []scenarioPart) {
	for _, part := range scenarioParts {
		if part.firstVersion > version {
			continue
		}
		if index := slices.IndexFunc(selected, func(other scenarioPart) bool { return other.name == part.name }); index >= 0 {
			selected[index] = part
		} else {
			selected = append(selected, part)
		}
	}
	// No block of version can follow the confirmation of its successor.
	if version >= rules.FirstBlockTimeVersion {
		return append(selected, scenarioPart{6, "activation", runTimedActivation})
	}
	return append(selected, scenarioPart{1, "activation", runActivation})
}

// TestScenarioMatchesVectors checks each version's rules against results stated
// in the scenario, then against the frozen bytes. It records the vectors of a
// version whose vectors.json is empty, and never overwrites any others.
func TestScenarioMatchesVectors(t *testing.T) {
	// The recorded state cannot contain the digest that depends on it.
	unrecorded := release.ListDefinitions()
	for index := range unrecorded {
		unrecorded[index].Vectors = nil
	}
	for _, definition := range release.ListDefinitions() {
		t.Run(fmt.Sprintf("version %d", definition.Version), func(t *testing.T) {
			actual := recordScenario(t, rules.NewRegistry(unrecorded...), definition.Version)
			if len(definition.Vectors) == 0 {
				require.NoError(t, os.WriteFile(fmt.Sprintf("../rules/v%d/vectors.json", definition.Version), actual, 0o600))
				t.Fatal("recorded new vectors: add them to testdata/frozen.sha256 and pin their rules digest")
			}
			require.Equal(t, string(definition.Vectors), string(actual))
		})
	}
}

func recordScenario(t *testing.T, registry *rules.Registry, version protocol.Version) []byte {
	// With total power 12, a quorum is 9 and the readiness threshold is 10.
	// The 40 accounts make the state larger than one trie leaf.
	chain, err := NewChain(registry, version, []uint64{5, 3, 1, 1, 2}, 40)
	require.NoError(t, err)
	chain.removePaymentPolicy(t)
	if version == rules.FirstBlockTimeVersion {
		chain.prependVersion5(t)
	}
	for _, part := range selectScenarioParts(version) {
		part.run(&scenario{Chain: chain, t: t})
	}
	outcomes, err := registry.ExecuteVectors(&chain.Vectors)
	require.NoError(t, err)
	require.Equal(t, chain.Header.ComputeHash(), outcomes[len(outcomes)-1].BlockHash)
	for index := range outcomes {
		chain.Vectors.Blocks[index].Expected = &outcomes[index]
	}
	encoded, err := json.MarshalIndent(chain.Vectors, "", " ")
	require.NoError(t, err)
	return append(encoded, '\n')
}

// scenario collects the transactions of a block with their expected results.
type scenario struct {
	*Chain
	t             *testing.T
	pending       protocol.Transactions
	expectedCodes []string
}

func (s *scenario) addTransaction(expected protocol.ResultCode, operation protocol.Operation, keys ...*protocol.PrivateKey) protocol.TransactionID {
	transaction := s.SignOperation(operation, keys...)
	s.pending, s.expectedCodes = append(s.pending, transaction), append(s.expectedCodes, expected.String())
	return transaction.ID()
}

func (s *scenario) commitBlock(name string, modifiers ...func(*rules.Input)) {
	s.t.Helper()
	input := s.NewInput(s.pending...)
	for _, modify := range modifiers {
		modify(&input)
	}
	s.requireConservation(input)
	execution, err := s.AppendBlock(name, input)
	require.NoError(s.t, err, name)
	var actualCodes []string
	for _, result := range execution.Results {
		actualCodes = append(actualCodes, result.Code.String())
	}
	require.Equal(s.t, s.expectedCodes, actualCodes, name)
	s.pending, s.expectedCodes = nil, nil

	loaded, err := rules.LoadSystem(s.System.Genesis, s.State)
	require.NoError(s.t, err, name)
	require.Equal(s.t, s.System.ListEntries(), loaded.ListEntries(), name)
}

// requireConservation fails if validators would withhold their votes for the block.
func (s *scenario) requireConservation(input rules.Input) {
	s.t.Helper()
	auditor := conservation.NewAuditor(s.State, input.Transactions, 0)
	execution, err := s.Registry.Execute(s.System, auditor, input)
	require.NoError(s.t, err)
	require.Nil(s.t, auditor.CheckChanges(s.System, &execution.Changes))
}

// requireInvalidBlock returns the refusal code if a transaction is the cause.
func (s *scenario) requireInvalidBlock(name string, modify func(*rules.Input)) protocol.RefusalCode {
	s.t.Helper()
	input := s.NewInput()
	modify(&input)
	_, err := s.AppendBlock(name, input)
	require.ErrorIs(s.t, err, rules.ErrInvalidBlock, name)
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return refusal.Code
	}
	return ""
}

// requireRefusal offers a block whose only transaction has body, signed by keys.
func (s *scenario) requireRefusal(name string, expected protocol.RefusalCode, body protocol.Body, keys ...*protocol.PrivateKey) {
	s.t.Helper()
	transaction, err := body.Sign(keys...)
	require.NoError(s.t, err, name)
	actual := s.requireInvalidBlock(name, func(input *rules.Input) { input.Transactions = protocol.Transactions{transaction} })
	require.Equal(s.t, expected, actual, name)
}

func (s *scenario) requireMalformed(name string, operation protocol.Operation, keys ...*protocol.PrivateKey) {
	s.t.Helper()
	s.requireRefusal(name, protocol.RefusalMalformed, s.NewBody(operation, keys...), keys...)
}

// readWords returns the state value at key as 128-bit integers.
func (s *scenario) readWords(key protocol.Hash) (words []protocol.Amount) {
	values, err := s.State.GetMany([]protocol.Hash{key})
	require.NoError(s.t, err)
	for r := codec.NewReader(values[0]); r.Len() > 0; {
		words = append(words, protocol.ReadAmount(r))
	}
	return words
}

func (s *scenario) readBalance(accountIndex int, asset protocol.AssetID) []protocol.Amount {
	return s.readWords(protocol.ComputeBalanceKey(DeriveAddress(accountIndex), asset))
}

func (s *scenario) requireBalance(accountIndex int, asset protocol.AssetID, expected uint64) {
	s.t.Helper()
	require.Equal(s.t, protocol.NewAmount(expected), s.readBalance(accountIndex, asset)[0])
}
