package releases_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// seedsPerChain is the number of seeds of each base chain that run without -fuzz.
const seedsPerChain = 4

// FuzzReleasesAgree requires that every release binary gives each block the same
// rejection code, or the same hash, state root and vote signature.
func FuzzReleasesAgree(f *testing.F) {
	prepareReleases(f)
	corpus := loadCorpus(f)
	for seed := range seedsPerChain * len(corpus.chains) {
		f.Add(uint64(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		requireReleasesAgree(t, corpus.generateChain(seed))
	})
}

func TestReleasesAgreeOnBoundaryBytes(t *testing.T) {
	prepareReleases(t)
	for _, definition := range release.ListDefinitions()[:release.Number-1] {
		t.Run(fmt.Sprintf("version %d", definition.Version), func(t *testing.T) {
			t.Parallel()
			requireReleasesAgree(t, generateBoundaryChain(decodeVectors(t, definition)))
		})
	}
}

func requireReleasesAgree(t *testing.T, chain rules.Vectors) {
	encoded, err := json.Marshal(chain)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "chain.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))

	output, err := runVectors(t, release.Number, "--input", path)
	require.NoError(t, err)
	expected := slices.Collect(strings.Lines(output))
	require.Len(t, expected, len(chain.Blocks))
	for releaseNumber := 1; releaseNumber < release.Number; releaseNumber++ {
		requireSameOutcomes(t, releaseNumber, path, chain, expected)
	}
}

func requireSameOutcomes(t *testing.T, releaseNumber int, path string, chain rules.Vectors, expected []string) {
	output, err := runVectors(t, releaseNumber, "--input", path)
	actual := slices.Collect(strings.Lines(output))
	genesis := protocol.ReadHeader(codec.NewReader(chain.GenesisHeader))
	// A chain that begins with a transition has the state of the earlier version, which a still earlier release cannot decode.
	if genesis.Version != genesis.NextVersion && releaseNumber < int(genesis.Version) {
		require.Error(t, err)
		require.Empty(t, actual)
		return
	}
	version := genesis.NextVersion
	for index, line := range actual {
		require.Equal(t, expected[index], line, "release %d differs from release %d on %x", releaseNumber, release.Number, chain.Blocks[index].Transactions)
		if !strings.Contains(line, "rejection=") {
			version = chain.Blocks[index].NextVersion
		}
	}
	if len(actual) == len(expected) {
		require.NoError(t, err)
		return
	}
	require.ErrorContains(t, err, fmt.Sprintf("requires protocol version %d", version))
	require.Greater(t, int(version), releaseNumber, "a release stops only at a version that it lacks")
}

// Mutants that were all malformed would agree without reaching execution.
func TestMutantsReachEveryKindOfOutcome(t *testing.T) {
	if testing.Short() {
		t.Skip("executes every seed of FuzzReleasesAgree")
	}
	t.Parallel()
	corpus, counts := loadCorpus(t), map[string]int{}
	for seed := range seedsPerChain * len(corpus.chains) {
		chain := corpus.generateChain(uint64(seed))
		outcomes, err := release.NewRegistry().ExecuteVectors(&chain)
		require.NoError(t, err)
		for _, outcome := range outcomes[len(outcomes)-mutantBlockCount:] {
			counts[outcome.Rejection]++
			for _, result := range outcome.Results {
				counts[protocol.ResultCode(result[protocol.TransactionIDSize]).String()]++
			}
		}
	}
	t.Log(counts)
	for _, name := range []string{
		"malformed", "feature_not_active", "wrong_network", "expired", "expiry_too_far", "invalid_block",
		"succeeded", "insufficient_funds", "overflow", "unknown_asset", "unauthorized", "stale_signal",
		"unknown_proposal", "too_many_proposals", "invalid_validator_set", "invalid_asset", "invalid_parameters",
	} {
		require.NotZero(t, counts[name], name)
	}
}
