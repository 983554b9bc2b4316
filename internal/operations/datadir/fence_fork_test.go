package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func TestRefusedOverrideLeadsToTheForkRunbook(t *testing.T) {
	const runbookPath = "docs/runbooks/divergence.md"
	home := createPrunedNode(t).createEmptyHome(t)
	opened, _, err := openNodeRecord(home)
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

// readOnlyPathFS refuses to open path for writing, also for root.
type readOnlyPathFS struct {
	vfs.FS
	path string
}

func (fs readOnlyPathFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if path == fs.path && mode != vfs.ReadOnly {
		return nil, os.ErrPermission
	}
	return fs.FS.Open(path, mode)
}

func TestRefusedAbandonmentKeepsTheBodies(t *testing.T) {
	home := createPrunedNode(t).createEmptyHome(t)
	opened, _, err := openNodeRecord(home)
	require.NoError(t, err)
	vote := protocol.Ballot{Version: 1, Height: 30, Type: protocol.VotePrevote, BlockHash: protocol.Hash{1}}
	_, err = opened.Execute(signer.Request{Fence: new(uint64(0)), Ballots: []protocol.Ballot{vote}})
	bodyPath, markPath := filepath.Join(config.SignerDirectory(home), "body-0"), config.Default().SigningMarkPath(home)
	require.NoError(t, errors.Join(err, opened.Close(), os.WriteFile(bodyPath, nil, 0o600)))
	key, document, err := LoadIdentity(home)
	require.NoError(t, err)
	opened, err = signer.Open(readOnlyPathFS{vfs.OS, markPath}, config.SignerDirectory(home), markPath, key, document.Hash())
	require.NoError(t, err)

	require.ErrorIs(t, abandonBlocks(opened, home, 0), os.ErrPermission)

	require.NoError(t, opened.Close())
	require.FileExists(t, bodyPath)
}
