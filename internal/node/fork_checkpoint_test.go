package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestNodeServesNoBlockAfterAForkUntilItHoldsTheCheckpoint(t *testing.T) {
	t.Parallel()
	n := startTestNode(t)
	require.NoError(t, n.WaitForHeight(t.Context(), 1))
	mint, expiredID := n.signMint(time.Minute), n.signMint(-time.Minute).ID()
	height := n.requireSuccess(n.submitBytes(mint.Bytes()))
	require.NoError(t, n.WaitForHeight(t.Context(), height))
	stored, err := n.ReadHeader(height)
	require.NoError(t, err)
	n.stop()

	for name, checkpoint := range map[string]struct {
		height   uint64
		hash     protocol.Hash
		isServed bool
	}{
		"above the log":    {height + 1_000_000, protocol.Hash{1}, false},
		"of another chain": {height, protocol.Hash{1}, false},
		"in the log":       {height, stored.Header.ComputeHash(), true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := &n.options.Config.Sync
			settings.CheckpointHeight, settings.CheckpointBlockHash = checkpoint.height, &checkpoint.hash
			settings.CheckpointCommonHeight, settings.CheckpointValidatorsHash = height-1, stored.Header.ValidatorsHash
			opened, err := Open(n.options)
			require.NoError(t, err)
			defer opened.Close()

			require.Equal(t, checkpoint.isServed, opened.FindTransaction(mint.ID()).Receipt != nil)
			expectedCode := protocol.RefusalUnavailable
			if checkpoint.isServed {
				expectedCode = protocol.RefusalExpired
			}
			require.Equal(t, expectedCode, opened.FindTransaction(expiredID).Refusal.Code)
			_, headerErr := opened.ReadHeader(height)
			_, blockErr := opened.ReadEncodedBlock(height)
			_, resultsErr := opened.ReadResults(height)
			_, recordErr := opened.ReadRecord(height)
			for _, err := range []error{headerErr, blockErr, resultsErr, recordErr} {
				refusal, isRefused := errors.AsType[*protocol.Refusal](err)
				require.Equal(t, checkpoint.isServed, err == nil)
				require.Equal(t, !checkpoint.isServed, isRefused && refusal.Code == protocol.RefusalUnavailable)
			}
			_, err = opened.ReadRecord(height - 1)
			require.NoError(t, err, "both chains share this block")
		})
	}
}
