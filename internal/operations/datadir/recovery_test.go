package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/synchronization/recovery"
)

func FuzzLoadSnapshotRequest(f *testing.F) {
	for _, seed := range []string{`{"reason":"damaged state","height":7}`, `{"height":-1}`, `null`, ``} {
		f.Add([]byte(seed))
	}
	home := f.TempDir()
	require.NoError(f, os.MkdirAll(config.DataDirectory(home), 0o700))
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(config.SnapshotRequestPath(home), content, 0o600))
		expected, err := LoadSnapshotRequest(home)
		require.NoError(t, err)
		require.NotNil(t, expected, "a damaged request must still keep the node from its incomplete state")
		require.NoError(t, SaveSnapshotRequest(home, *expected))
		actual, err := LoadSnapshotRequest(home)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestRepairKeepsOnlyAnUnchangedAndUndamagedState(t *testing.T) {
	for _, earlier := range []*recovery.Request{nil, {Cause: recovery.CauseStateDamaged}, {Cause: recovery.CauseRepair, Height: new(uint64(7))}} {
		home := t.TempDir()
		require.NoError(t, os.WriteFile(config.GenesisPath(home), nil, 0o600))
		require.NoError(t, os.MkdirAll(config.DataDirectory(home), 0o700))
		if earlier != nil {
			require.NoError(t, SaveSnapshotRequest(home, *earlier))
		}
		require.NoError(t, RequestRepair(home))
		request, err := LoadSnapshotRequest(home)
		require.NoError(t, err)
		require.Equal(t, earlier == nil, request.GetCondition() == recovery.Intact, earlier)
	}
}
