package snapshot

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestArchiveCompletesASnapshotFromUnarchivedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, archive := newSource(t, longHistory, 0), newReceiver(t, 0)
		archive.settings.AllowSnapshots = false
		require.NoError(t, from.generator.ExtendTo(t.Context(), 1))
		require.NoError(t, archive.synchronize(t, from, keepReply))
		require.NoError(t, from.generator.ExtendTo(t.Context(), longHistory))
		require.NoError(t, from.Log().Prune(5, unarchivedDirectory))
		require.EqualValues(t, 5, from.Log().EarliestHeight())

		require.NoError(t, archive.synchronize(t, from, keepReply))
		require.EqualValues(t, 1, archive.requireEqualHead(t, from).Log().EarliestHeight())
	})
}
