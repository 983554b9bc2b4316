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

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// frozenDigests is append-only: networks have committed these values. A version
// is added when its release is cut.
var frozenDigests = map[protocol.Version]string{
	1: "5c9fe75695c99172a84ad37037ad6514c1185a451a56676042c43872939cec88",
	2: "c651b4669a5b0fdf6e5c6f346610fe192798af57e5414faa493063f8c1185dd3",
	3: "c7957933c37084a7b3de280e6beb4f25b81ed3a3ac95062aacfccc344fbbd4dc",
	4: "4e02b92d494277ef59e7a03470624fb2300b3473de06c2c0b43ef43d96945df6",
	5: "f1ec953d4245d3cb96fbac81a4e2513e0ab83c220e2e67eeff8bae4f7896326c",
	6: "58080f7ff1e3634f6118336eb90ce8ea21a986cfcdccb0ddf08abf380abed003",
}

func TestRulesDigestsAreFrozenInEveryRelease(t *testing.T) {
	require.GreaterOrEqual(t, release.LastFrozenVersion, release.Number-1)
	require.Len(t, frozenDigests, release.LastFrozenVersion)
	for index := range release.Number {
		versions := rules.NewRegistry(release.ListDefinitions()[:index+1]...).Supported()
		for _, supported := range versions[:min(len(versions), len(frozenDigests))] {
			require.Equal(t, frozenDigests[supported.Version], supported.Digest.String(), "version %d in release %d", supported.Version, index+1)
		}
	}
}

func TestVectorFilesAreFrozen(t *testing.T) {
	repository := os.DirFS("../../..")
	var actualLines []string
	for _, pattern := range []string{fmt.Sprintf("internal/ledger/rules/v[1-%d]/*.json", len(frozenDigests)), "protocol/testdata/vectors/*"} {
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
	formatVersions := map[protocol.Version]bool{}
	for _, operation := range release.ListDefinitions()[release.Number-1].Operations {
		formatVersions[operation.Format.Version] = true
	}
	require.Equal(t, formatVersions, succeededVersions)
	require.Subset(t, codes, []protocol.ResultCode{
		protocol.ResultInsufficientFunds, protocol.ResultOverflow, protocol.ResultUnknownAsset, protocol.ResultUnauthorized,
		protocol.ResultKeyConsumed, protocol.ResultKeyCanceled, protocol.ResultNotMigrated, protocol.ResultMigrated,
	})
}
