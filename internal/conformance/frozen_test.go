package conformance

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/release"
	"nerova.example/ledger/internal/rules"
	"nerova.example/ledger/protocol"
)

// frozenDigests is append-only: networks have committed these values.
var frozenDigests = map[protocol.Version]string{
	1: "cd1d3e0bbf9ecde0a331ef63d1fcef34e91b7c69a611e58585a173d0d2363c0a",
	2: "08009b942d21b5c9d325d63aa68ec124135e16693eb2b7239b5b5c672154b8bc",
	3: "b9f6b564ccea55686a2b35db2f5a4131e44c88fa8dd431a5d665af0984803a6f",
}

func TestRulesDigestsAreFrozenInEveryRelease(t *testing.T) {
	for index := range release.Number {
		for _, supported := range rules.NewRegistry(release.ListDefinitions()[:index+1]...).Supported() {
			require.Equal(t, frozenDigests[supported.Version], supported.Digest.String(), "version %d in release %d", supported.Version, index+1)
		}
	}
}

func TestVectorFilesAreFrozen(t *testing.T) {
	repository := os.DirFS("../..")
	var actualLines []string
	for _, pattern := range []string{"internal/rules/v*/vectors.json", "protocol/testdata/vectors/*"} {
		paths, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		for _, path := range paths {
			data, err := fs.ReadFile(repository, path)
			require.NoError(t, err)
			actualLines = append(actualLines, fmt.Sprintf("%x  %s\n", sha256.Sum256(data), path))
		}
	}
	manifest, err := os.ReadFile("testdata/frozen.sha256")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Collect(strings.Lines(string(manifest))), actualLines,
		"a vector file is never edited or deleted: add a new file and append its hash to testdata/frozen.sha256")
}

// The comparison of releases is only as good as the chain that they execute.
func TestGeneratedChainCoversEveryVersionAndFailure(t *testing.T) {
	registry := release.NewRegistry()
	chain, err := GenerateChain(registry, Options{Seed: 1, LastVersion: protocol.Version(release.Number), BlocksPerVersion: 5, TransactionsPerBlock: 200})
	require.NoError(t, err)
	require.EqualValues(t, release.Number, chain.Header.Version)
	outcomes, err := registry.ExecuteVectors(&chain.Vectors)
	require.NoError(t, err)

	var codes []protocol.ResultCode
	succeededVersions := map[protocol.Version]bool{}
	for blockIndex, outcome := range outcomes {
		for index, result := range outcome.Results {
			code := protocol.ResultCode(result[protocol.TransactionIDSize])
			if codes = append(codes, code); code == protocol.ResultSucceeded {
				succeededVersions[protocol.PeekVersion(chain.Vectors.Blocks[blockIndex].Transactions[index])] = true
			}
		}
	}
	require.Len(t, succeededVersions, release.Number)
	require.Subset(t, codes, []protocol.ResultCode{
		protocol.ResultInsufficientFunds, protocol.ResultOverflow, protocol.ResultUnknownAsset, protocol.ResultUnauthorized,
	})
}
