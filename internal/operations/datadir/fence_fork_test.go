package datadir

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/storage/signer"
)

func TestRefusedOverrideLeadsToTheForkRunbook(t *testing.T) {
	const runbookPath = "docs/runbooks/divergence.md"
	home := createPrunedNode(t).createEmptyHome(t)
	opened, _, err := openSigner(home)
	require.NoError(t, err)
	_, err = opened.Execute(signer.Request{Fence: new(uint64(30))})
	require.NoError(t, errors.Join(err, opened.Close(), os.RemoveAll(config.SignerDirectory(home))))

	_, err = OverrideFence(home)

	require.ErrorContains(t, err, runbookPath)
	runbook, err := os.ReadFile("../../../" + runbookPath)
	require.NoError(t, err)
	require.Contains(t, string(runbook), "--abandon-blocks-after")
	_, err = AbandonBlocks(home, 0)
	require.NoError(t, err)
}
